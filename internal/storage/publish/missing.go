package publish

import (
	"context"
	"errors"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// recordMissingObjects calls RecordMissing for those of unpublished that have failed. The next attempt to publish them calls it again.
func (p *publication) recordMissingObjects(ctx context.Context, unpublished []model.Level0Object) error {
	failed := catalog.Level0Set{}
	for _, object := range unpublished {
		if p.failed[object.Partition].Contains(object.ID) {
			failed.AddID(object.Partition, object.ID)
		}
	}
	return p.RecordMissing(ctx, failed)
}

// RecordMissing names those of uploaded that are not stored; see catalog/missing_level0.go. It ends at the first error of the bucket.
func (p *Publisher) RecordMissing(ctx context.Context, uploaded catalog.Level0Set) error {
	for _, source := range uploaded.ListSources() {
		var missing model.IDSet
		var failure error
		for id := range source.IDs.All() {
			if err := p.store.Bucket().ReadRange(ctx, catalog.Level0Key(source.Partition, id), 0, make([]byte, 1)); errors.Is(err, bucket.ErrNotFound) {
				missing.Add(id)
			} else if failure = err; err != nil {
				break
			}
		}
		if len(missing) > 0 {
			failure = errors.Join(failure, p.store.RecordMissingLevel0(ctx, source.Partition, missing))
		}
		if failure != nil {
			return failure
		}
	}
	return nil
}
