package layout

import (
	"context"
	"errors"

	"ringlog/internal/bucket"
)

// DeleteTenant calls DeleteTenant of each area.
func DeleteTenant(ctx context.Context, store bucket.Bucket, tenantID string) (err error) {
	for _, area := range Areas {
		if area.DeleteTenant != nil {
			err = errors.Join(err, area.DeleteTenant(ctx, store, tenantID))
		}
	}
	return err
}

// checkNoDataObjects deletes nothing, because only a commit and a garbage collection may (I7). The empty manifest stays too: a
// missing one would be damage (I10).
func checkNoDataObjects(ctx context.Context, store bucket.Bucket, tenantID string) error {
	return newCatalog(store).CheckNoDataObjects(ctx, tenantID)
}
