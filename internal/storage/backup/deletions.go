package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/tenant"
)

// readLifecycles reads the deletions of the newest backup in source or, without one, those of the cluster whose bucket that is.
func readLifecycles(ctx context.Context, source bucket.Bucket) (map[string]tenant.Lifecycle, error) {
	inventory, err := readInventory(ctx, source, Newest)
	if err == nil {
		source = inventoryReader{source, inventory}
	} else if !errors.Is(err, errNoBackup) {
		return nil, err
	}
	return tenant.NewRegistry(source).ReadLifecycles(ctx)
}

// inventoryReader gets the objects of a backup by their keys in the cluster's bucket.
type inventoryReader struct {
	bucket.Bucket
	inventory Inventory
}

func (r inventoryReader) Get(ctx context.Context, key string, _ bucket.ETag) ([]byte, bucket.ETag, error) {
	for _, entry := range r.inventory.Objects {
		if entry.Key == key {
			data, err := readStoredObject(ctx, r.Bucket, entry)
			return data, bucket.ETag(entry.SHA256), err
		}
	}
	return nil, "", fmt.Errorf("object %s of backup %d: %w", key, r.inventory.Number, bucket.ErrNotFound)
}

// restoreDeletions prepares the delete requests of a restored bucket. later is nil, or the result of readLifecycles.
func restoreDeletions(ctx context.Context, store bucket.Bucket, later map[string]tenant.Lifecycle) error {
	registry := tenant.NewRegistry(store)
	if later != nil {
		if err := registry.ReapplyLifecycles(ctx, later); err != nil {
			return err
		}
	}
	return registry.RestartDeleteRequests(ctx, time.Now())
}
