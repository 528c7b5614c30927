package compact

import (
	"context"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// replaceLaterCopies merges one object of earlier copies (T11) with a checked object that has some of their later copies.
// Each call thus leaves fewer entries that are stored twice.
func (p *tenantCompaction) replaceLaterCopies(ctx context.Context, transaction *catalog.Transaction) (hasMore bool, err error) {
	for earlier, err := range transaction.ScanObjects(ctx, catalog.Filter{TimeRange: p.retained}) {
		if err != nil {
			return false, err
		}
		if !earlier.HasEarlierCopies {
			continue
		}
		objects, err := p.findLaterCopies(ctx, transaction.Manifest, earlier)
		if err != nil {
			return false, err
		}
		if len(objects) > 0 && objects[0].IsJoined {
			// The final merge of its blocks drops the later copies.
			return true, p.splitObjects(ctx, transaction, objects)
		}
		set := mergeSet{tenantCompaction: p, timeRange: p.retained, isLast: true, commitLock: p.environment.NewSemaphore(1)}
		return true, set.replaceRuns(ctx, transaction, merge.GroupSortedRuns(append(objects, earlier)))
	}
	return false, nil
}

// findLaterCopies returns the first checked object that shares an entry with earlier, if there is one.
func (p *tenantCompaction) findLaterCopies(ctx context.Context, manifest *catalog.Manifest, earlier catalog.Object) ([]catalog.Object, error) {
	checked, err := manifest.ListCheckedObjects(ctx, earlier.Section.TimeRange, nil)
	if err != nil {
		return nil, err
	}
	inputs := []merge.Input{merge.NewInput([]catalog.Object{earlier})}
	for index := range checked {
		if !earlier.Overlaps(&checked[index]) {
			continue
		}
		counts, err := merge.CountEntries(ctx, p.store, inputs, model.AllTime, checked[index])
		if err != nil || counts.DistinctEntries < counts.StoredEntries {
			return checked[index : index+1], err
		}
	}
	return nil, nil
}
