package publish

import (
	"context"
	"errors"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// recordMissingObjects names those of unpublished that have failed and are not stored; see catalog/missing_level0.go. It ends at
// the first error of the bucket, and the next attempt to publish them calls it again.
func (p *publication) recordMissingObjects(ctx context.Context, unpublished []model.Level0Object) error {
	missing := catalog.Level0Set{}
	for _, object := range unpublished {
		if !p.failed[object.Partition].Contains(object.ID) {
			continue
		}
		err := p.store.Bucket().ReadRange(ctx, catalog.Level0Key(object.Partition, object.ID), 0, make([]byte, 1))
		if errors.Is(err, bucket.ErrNotFound) {
			missing.AddID(object.Partition, object.ID)
		} else if err != nil {
			break
		}
	}
	for _, source := range missing.ListSources() {
		if err := p.store.RecordMissingLevel0(ctx, source.Partition, source.IDs); err != nil {
			return err
		}
	}
	return nil
}
