package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ringlog/internal/bucket"
	"ringlog/internal/write/firstarrival"
)

// copyPack copies the arrivals of packKey as one object. It omits those that have expired since their listing.
func (c *copier) copyPack(ctx context.Context, packKey string) ([]Entry, error) {
	if c.skipsDocuments {
		return nil, nil
	}
	names, err := firstarrival.ListPackedNames(ctx, c.source, packKey)
	if err != nil {
		return nil, err
	}
	objects := make([]firstarrival.PackedObject, len(names))
	if err := runInParallel(ctx, len(names), func(ctx context.Context, index int) error {
		return c.limiter.runTransfer(ctx, 0, func() error {
			data, _, err := c.source.Get(ctx, firstarrival.FormatPackedKey(packKey, names[index]), "")
			if errors.Is(err, bucket.ErrNotFound) {
				return nil
			}
			objects[index] = firstarrival.PackedObject{Name: names[index], Data: data}
			return err
		})
	}); err != nil {
		return nil, err
	}
	data, err := firstarrival.EncodePack(slices.DeleteFunc(objects, func(object firstarrival.PackedObject) bool { return object.Name == "" }))
	if err != nil {
		return nil, err
	}
	entry, err := c.destination.putObject(ctx, packKey, data)
	return []Entry{entry}, err
}

// unpackArrivals creates those objects of a pack that w.store lacks, and checks that it then has all.
func (w *bucketWriter) unpackArrivals(ctx context.Context, packKey string, data []byte) error {
	missing, err := firstarrival.DecodePack(data)
	if err != nil {
		return fmt.Errorf("object %s: %w", packKey, err)
	}
	for hasUploaded := false; ; hasUploaded = true {
		storedNames, err := firstarrival.ListPackedNames(ctx, w.store, packKey)
		if err != nil {
			return err
		}
		missing = slices.DeleteFunc(missing, func(object firstarrival.PackedObject) bool {
			_, isStored := slices.BinarySearch(storedNames, object.Name)
			return isStored
		})
		if len(missing) == 0 {
			return nil
		} else if hasUploaded {
			return newMissingUploadError(firstarrival.FormatPackedKey(packKey, missing[0].Name))
		}
		if err := runInParallel(ctx, len(missing), func(ctx context.Context, index int) error {
			return w.packLimiter.runTransfer(ctx, 0, func() error {
				w.reporter.addObject(missing[index].Data)
				return createObject(ctx, w.store, firstarrival.FormatPackedKey(packKey, missing[index].Name), missing[index].Data)
			})
		}); err != nil {
			return err
		}
	}
}
