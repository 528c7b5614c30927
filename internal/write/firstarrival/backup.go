package firstarrival

import (
	"context"
	"errors"
	"slices"
	"strings"

	"ringlog/internal/bucket"
)

// MaxBackedUpCount is the number of each tenant's arrivals in a backup or a move. A tenant can have one for each push of its
// retention, which would not fit in an inventory.
const MaxBackedUpCount = 10_000

// ListNewestKeys returns the keys of the last MaxBackedUpCount arrivals of each tenant.
func ListNewestKeys(ctx context.Context, store bucket.Bucket) (keys []string, _ error) {
	selectNewest := func(objects []bucket.ObjectInfo) []bucket.ObjectInfo {
		slices.SortStableFunc(objects, func(a, b bucket.ObjectInfo) int { return b.Modified.Compare(a.Modified) })
		return objects[:min(len(objects), MaxBackedUpCount)]
	}
	objectsByTenant := map[string][]bucket.ObjectInfo{}
	if err := store.List(ctx, KeyPrefix, func(info bucket.ObjectInfo) error {
		prefix := info.Key[:strings.LastIndexByte(info.Key, '/')]
		if objectsByTenant[prefix] = append(objectsByTenant[prefix], info); len(objectsByTenant[prefix]) >= 2*MaxBackedUpCount {
			objectsByTenant[prefix] = selectNewest(objectsByTenant[prefix])
		}
		return nil
	}); err != nil {
		return nil, err
	}
	for _, objects := range objectsByTenant {
		for _, info := range selectNewest(objects) {
			keys = append(keys, info.Key)
		}
	}
	slices.Sort(keys)
	return keys, nil
}

// ReadObject reads key for a backup. It accepts an object that has expired since its listing, and a corrupt one, which affects
// only the resends of one push.
func ReadObject(ctx context.Context, store bucket.Bucket, key string) error {
	if _, _, err := store.Get(ctx, key, ""); !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	return nil
}
