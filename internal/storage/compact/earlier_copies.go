package compact

import (
	"context"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/storage/merge"
)

// mergeStoredCopies merges the objects with HasEarlierCopies and the checked objects that have the same entries.
func (p *tenantCompaction) mergeStoredCopies(ctx context.Context) error {
	defer func() { p.splitDay = nil }()
	for {
		p.splitDay = nil
		if err := p.repeatStep(ctx, p.replaceLaterCopies); err != nil || p.splitDay == nil {
			return err
		}
		// The blocks must be checked first. Otherwise their copies would be, and the two would only exchange their roles.
		if err := p.repeatStep(ctx, func(ctx context.Context, transaction *catalog.Transaction) (bool, error) {
			return p.mergeDay(ctx, transaction, *p.splitDay)
		}); err != nil {
			return err
		}
	}
}

// replaceLaterCopies merges objects of earlier copies (T11) with checked objects that have some of their later copies.
// Each call thus leaves fewer entries that are stored twice. If a checked object is joined, it splits that and sets p.splitDay.
func (p *tenantCompaction) replaceLaterCopies(ctx context.Context, transaction *catalog.Transaction) (hasMore bool, err error) {
	earlier, err := p.listEarlierCopies(ctx, transaction.Manifest)
	if err != nil || len(earlier) == 0 {
		return false, err
	}
	checked, err := transaction.ListCheckedObjects(ctx, earlier[0].Section.TimeRange, nil)
	if err == nil {
		checked, err = p.config.Merger.ListSharingObjects(ctx, earlier[0], checked)
	}
	if err != nil {
		return false, err
	}
	if index := slices.IndexFunc(checked, func(object catalog.Object) bool { return object.IsJoined }); index >= 0 {
		p.splitDay = new(merge.GetDay(checked[index].Section.TimeRange.Max))
		return false, p.splitObjects(ctx, transaction, checked[index:index+1])
	}
	set := mergeSet{tenantCompaction: p, timeRange: p.retained, isLast: true, commitLock: p.environment.NewSemaphore(1)}
	return true, set.replaceRuns(ctx, transaction, merge.GroupSortedRuns(planReplacement(earlier, checked, p.config.Budget)))
}

// listEarlierCopies returns objects with HasEarlierCopies. A background pass omits those that others wrote after its
// start, so that it ends even if resends keep arriving.
func (p *tenantCompaction) listEarlierCopies(ctx context.Context, manifest *catalog.Manifest) (objects []catalog.Object, _ error) {
	for object, err := range manifest.ScanObjects(ctx, catalog.Filter{TimeRange: p.retained, SkipSealed: !p.isForced}) {
		if err != nil {
			return nil, err
		}
		if object.HasEarlierCopies && (p.isForced || object.CreatedAt <= p.startTime.Unix() || p.writtenCopies[object.ID]) {
			if objects = append(objects, object); len(objects) == maxPlannedObjects {
				break
			}
		}
	}
	return objects, nil
}

// planReplacement returns the objects of one merge: earlier[0], and as many as fit of checked, which share entries with it.
// Each checked one is followed by the others of earlier that overlap it, so that it is rewritten once for all of them.
func planReplacement(earlier, checked []catalog.Object, budget *merge.Budget) []catalog.Object {
	objects, isSelected := []catalog.Object{earlier[0]}, map[int]bool{0: true}
	for _, object := range checked[:min(len(checked), merge.MaxInputs)] {
		objects = append(objects, object)
		for index := range earlier {
			if !isSelected[index] && earlier[index].Overlaps(&object) {
				objects, isSelected[index] = append(objects, earlier[index]), true
			}
		}
	}
	inputs := make([]merge.Input, min(len(objects), merge.MaxInputs))
	for index := range inputs {
		inputs[index] = merge.NewInput(objects[index : index+1])
	}
	return objects[:min(len(objects), budget.GetMaxFanIn(inputs))]
}
