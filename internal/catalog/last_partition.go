package catalog

import (
	"context"
	"errors"
	"strconv"
	"strings"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
)

var errKeyFound = errors.New("the listing has a key")

// FindLastPartition returns the highest partition ID that the stored data shows to have existed, and the key that shows
// it. The ID is 0 if the bucket holds no data.
func FindLastPartition(ctx context.Context, store bucket.Bucket) (last model.PartitionID, key string, err error) {
	for _, prefix := range []string{level0Prefix, ledgerPrefix, PartitionMarkerPrefix} {
		err := store.List(ctx, prefix, func(info bucket.ObjectInfo) error {
			text, _, _ := strings.Cut(strings.TrimPrefix(info.Key, prefix), "/")
			if id, err := strconv.ParseUint(text, 10, 32); err == nil && model.PartitionID(id) > last {
				last = model.PartitionID(id)
				key = info.Key
			}
			return nil
		})
		if err != nil {
			return 0, "", err
		}
	}
	if last > 0 {
		return last, key, nil
	}
	// Some partition has published each object of a tenant.
	err = store.List(ctx, tenantPrefix, func(info bucket.ObjectInfo) error {
		key = info.Key
		return errKeyFound
	})
	if errors.Is(err, errKeyFound) {
		return 1, key, nil
	}
	return 0, "", err
}
