package publish

import (
	"context"
	"errors"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/storage/merge"
)

// recheckRound checks what the committed round has left unchecked. repeating holds its objects that may share entries with its others.
func (p *publication) recheckRound(ctx context.Context, committed *catalog.Transaction, repeating []catalog.Object) {
	var err error
	if unchecked := committed.ListUncheckedObjects(); len(unchecked) > 0 {
		err = p.recheckObjects(ctx, unchecked, committed.Version())
	}
	// The memory may not suffice for a merge of all runs.
	for _, run := range merge.GroupSortedRuns(repeating) {
		err = errors.Join(err, p.rewriteObjects(ctx, run.Objects))
	}
	if err != nil {
		p.config.Logger.Info("a round leaves objects unchecked until compaction", "error", err)
	}
}

// recheckObjects checks the objects that a round's commit has left unchecked, because another writer had committed
// overlapping ones after probedVersion. Otherwise every count would have to probe them until compaction does. Only those
// that may have a copy are written again.
func (p *publication) recheckObjects(ctx context.Context, unchecked []catalog.Object, probedVersion uint64) error {
	transaction, err := p.store.Begin(ctx, unchecked[0].Section.Tenant)
	if err != nil {
		return err
	}
	byMayShare := map[bool][]catalog.Object{}
	for _, object := range unchecked {
		checked, err := transaction.ListCheckedObjects(ctx, object.Section.TimeRange, nil)
		if err != nil {
			return err
		}
		unprobed := slices.DeleteFunc(checked, func(other catalog.Object) bool {
			return other.CheckedSince <= probedVersion || !object.Overlaps(&other)
		})
		mayShare, err := p.config.Merger.MayShareEntries(ctx, object, unprobed)
		if err != nil {
			return err
		}
		byMayShare[mayShare] = append(byMayShare[mayShare], object)
	}
	if len(byMayShare[false]) > 0 {
		obsoleteKeys, err := transaction.CommitChecks(ctx, byMayShare[false])
		if err == nil {
			err = p.config.Collector.DeleteAfter(ctx, obsoleteKeys, p.config.DeletionDelay)
		}
		if err != nil || len(byMayShare[true]) == 0 {
			return err
		}
	}
	return p.rewriteObjects(ctx, byMayShare[true])
}

func (p *publication) rewriteObjects(ctx context.Context, unchecked []catalog.Object) error {
	transaction, err := p.store.Begin(ctx, unchecked[0].Section.Tenant)
	if err != nil {
		return err
	}
	job := newRoundJob(transaction, merge.NewInputs(merge.GroupSortedRuns(unchecked)))
	job.Replaced = unchecked
	output, err := p.config.Merger.Run(ctx, job)
	if err != nil {
		return err
	}
	countOutput := func() { p.config.RecheckMetrics.AddOutput(output) }
	change := catalog.Change{Add: output.Objects, Remove: unchecked, DuplicateCount: output.DuplicateCount}
	return p.config.Collector.CommitChange(ctx, transaction, change, p.config.DeletionDelay, countOutput)
}
