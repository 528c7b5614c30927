package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/model"
)

// AdoptUnlistedObjects adds to the tenant's manifest a copy of each stored data object that a later version may have
// listed: those that it does not list, and whose epoch it has not closed. Replaced and uncommitted objects are among them,
// and only add duplicates. It then closes their epochs, so that a second call copies nothing.
//
// It omits an object that copyObject leaves without entries. It skips corrupt objects, and returns their keys.
// It then closes no epoch, so that a call after their repair adopts them.
func (s *Store) AdoptUnlistedObjects(ctx context.Context, tenant string, copyObject ObjectCopier) (corruptKeys []string, err error) {
	manifest, err := s.ReadManifest(ctx, tenant)
	if err != nil {
		return nil, err
	}
	// A copy keeps the writer and the sequence of its source, so the copies of a failed call do not multiply the work.
	unlisted := map[ObjectID][]Object{}
	nextEpoch := manifest.snapshot.Value.Epoch + 1
	err = manifest.ListUnreferenced(ctx, func(id ObjectID, info bucket.ObjectInfo) error {
		if id.Epoch >= manifest.snapshot.Value.MinEpoch && strings.HasSuffix(info.Key, dataSuffix) {
			origin := ObjectID{Writer: id.Writer, Sequence: id.Sequence}
			unlisted[origin] = append(unlisted[origin], Object{ID: id, Section: model.Section{Tenant: tenant}, Size: info.Size})
			nextEpoch = max(nextEpoch, id.Epoch+1)
		}
		return nil
	})
	if err != nil || len(unlisted) == 0 {
		return nil, err
	}
	// The copies get an epoch of their own, which stays open.
	if manifest, err = manifest.raiseEpochs(ctx, nextEpoch, 0); err != nil {
		return nil, err
	}
	transaction := &Transaction{Manifest: manifest}
	origins := slices.SortedFunc(maps.Keys(unlisted), compareObjectIDs)
	copies, corrupt := make([][]Object, len(origins)), make([][]string, len(origins))
	err = s.environment.RunUntilError(ctx, len(origins), maxParallelPageReads, func(ctx context.Context, index int) error {
		target := origins[index]
		target.Epoch = nextEpoch
		for _, object := range unlisted[origins[index]] {
			switch err := copyObject(ctx, &object, target.formatKey(tenant, dataSuffix)); {
			case err == nil && object.Section.EntryCount == 0:
				corrupt[index] = nil
				return nil
			case err == nil:
				object.ID = target
				copies[index], corrupt[index] = []Object{s.resetObject(object)}, nil
				return nil
			case errors.Is(err, block.ErrCorrupt):
				corrupt[index] = append(corrupt[index], object.Key())
			case !errors.Is(err, bucket.ErrNotFound):
				return err
			}
		}
		return nil
	})
	if added := slices.Concat(copies...); err == nil && len(added) > 0 {
		// Garbage collection deletes the replaced pages.
		_, err = transaction.Commit(ctx, Change{Add: added})
	}
	corruptKeys = slices.Concat(corrupt...)
	if err == nil && len(corruptKeys) == 0 {
		_, err = manifest.raiseEpochs(ctx, nextEpoch, nextEpoch)
	}
	return corruptKeys, err
}
