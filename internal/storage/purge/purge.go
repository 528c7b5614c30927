// Package purge removes deleted entries from the objects of the bucket. Package erasure decides when.
//
// No answer depends on a purge: queries filter by the tenant's deletions, which stay until their entries have expired. So no
// other writer knows of deletions, and a purge is safe to repeat, to interrupt and to run on several nodes at once. It replaces
// objects one for one, and records in the manifest which objects it has found clean. An object from any other writer (a paused
// merge, a resend, a rebuild, a restored copy) has no such record, so queries filter it and the next purge examines it (T15).
package purge

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/storage/garbage"
	"ringlog/internal/storage/merge"
)

const (
	// maxListedObjects bounds the memory of a purge, and objectsPerCommit the work that a conflict discards.
	maxListedObjects   = 1 << 14
	objectsPerCommit   = 64
	maxParallelObjects = 8
)

// Purger removes entries from the objects of tenants. It is safe for concurrent use.
type Purger struct {
	Store     *catalog.Store
	Merger    *merge.Merger
	Collector *garbage.Collector
}

// Job describes one pass over the manifest of a tenant.
type Job struct {
	Tenant    string
	Deletions model.Deletions
	// CheckPrecondition is that of each catalog.Change that removes entries. It may be nil only if Deletions is irrevocable.
	CheckPrecondition func(context.Context) error
	// IsForced also selects the objects of whose time range a retention covers only a part. Each pass would rewrite those.
	IsForced      bool
	DeletionDelay time.Duration
	// ReportLateEntry is called, perhaps concurrently, for each object with an entry that ProcessedDeletions selects. That is a subset
	// of Deletions, and may be empty.
	ProcessedDeletions model.Deletions
	ReportLateEntry    func()
}

// tenantPurge is the state of a Job.
type tenantPurge struct {
	*Purger
	Job
	exclusions, processedExclusions block.Exclusions
	removedCount                    int64
	// damage holds the errors of the objects in isDamaged, which stop no other object.
	damage    parallel.ErrorSummary
	isDamaged map[catalog.ObjectID]bool
}

// PurgeTenant runs job, and returns the number of the entries that it has removed. It succeeds only if it has examined every
// object that the manifest listed at the call.
func (p *Purger) PurgeTenant(ctx context.Context, job Job) (removedCount int64, err error) {
	pass := tenantPurge{Purger: p, Job: job, isDamaged: map[catalog.ObjectID]bool{}}
	pass.exclusions, err = logql.CompileDeletions(job.Deletions)
	if err == nil {
		pass.processedExclusions, err = logql.CompileDeletions(job.ProcessedDeletions)
	}
	for hasMore := true; hasMore && err == nil; {
		err = p.Store.RetryRefusedCommits(ctx, func() (err error) {
			hasMore, err = pass.purgeListedObjects(ctx)
			return err
		})
	}
	if err := cmp.Or(err, pass.damage.Err()); err != nil {
		return pass.removedCount, fmt.Errorf("purge tenant %q: %w", job.Tenant, err)
	}
	return pass.removedCount, nil
}

// purgeListedObjects continues after a conflict, because a missing object looks like one.
func (p *tenantPurge) purgeListedObjects(ctx context.Context) (hasMore bool, conflict error) {
	objects, hasMore, err := p.listObjects(ctx)
	if err != nil {
		return false, err
	}
	for batch := range slices.Chunk(objects, objectsPerCommit) {
		err := p.purgeBatch(ctx, batch)
		if err != nil && !catalog.IsConflict(err) {
			return false, err
		}
		conflict = cmp.Or(conflict, err)
	}
	return hasMore, conflict
}

// purgeBatch records all clean objects of batch in one commit. Spare objects share their pages with checked ones, so a
// commit for each kind would write every page twice.
func (p *tenantPurge) purgeBatch(ctx context.Context, batch []catalog.Object) (conflict error) {
	var clean []catalog.Object
	// A change that removes only checked objects keeps its additions checked.
	for _, isChecked := range []bool{false, true} {
		objects := slices.DeleteFunc(slices.Clone(batch), func(object catalog.Object) bool { return object.IsChecked != isChecked })
		if len(objects) == 0 {
			continue
		}
		unchanged, err := p.purgeObjects(ctx, objects)
		if err != nil && !catalog.IsConflict(err) {
			return err
		}
		clean, conflict = append(clean, unchanged...), cmp.Or(conflict, err)
	}
	obsoleteKeys, err := p.Store.RecordPurge(ctx, p.Tenant, clean)
	return cmp.Or(err, p.Collector.DeleteAfter(ctx, obsoleteKeys, p.DeletionDelay), conflict)
}

// listObjects returns up to maxListedObjects objects that may have a deleted entry.
func (p *tenantPurge) listObjects(ctx context.Context) (objects []catalog.Object, hasMore bool, _ error) {
	manifest, err := p.Store.ReadManifest(ctx, p.Tenant)
	if err != nil {
		return nil, false, err
	}
	err = manifest.VisitObjects(ctx, p.Deletions.GetTimeRange(), func(object *catalog.Object) bool {
		if !p.isDamaged[object.ID] && !object.IsPurged(p.Deletions) && (p.IsForced || !object.IsPurged(p.Deletions.SelectSettled(object.Section.TimeRange))) {
			objects = append(objects, *object)
		}
		hasMore = len(objects) == maxListedObjects
		return !hasMore
	})
	return objects, hasMore, err
}

// objectOutcome holds the results of merge.Merger.RemoveExcludedEntries.
type objectOutcome struct {
	remaining     []catalog.Object
	excludedCount int64
	err           error
}

// purgeObjects replaces those of objects that have a deleted entry, and returns the others with their new purge digests.
func (p *tenantPurge) purgeObjects(ctx context.Context, objects []catalog.Object) (unchanged []catalog.Object, _ error) {
	transaction, err := p.Store.Begin(ctx, p.Tenant)
	if err != nil {
		return nil, err
	}
	outcomes := make([]objectOutcome, len(objects))
	concurrency := min(maxParallelObjects, p.Merger.GetExclusionConcurrency(objects))
	if err := p.Store.Environment().RunUntilError(ctx, len(objects), concurrency, func(ctx context.Context, index int) error {
		outcome := &outcomes[index]
		outcome.remaining, outcome.excludedCount, outcome.err = p.Merger.RemoveExcludedEntries(ctx, transaction, objects[index], p.exclusions)
		if outcome.excludedCount > 0 {
			p.checkLateEntries(ctx, objects[index])
		}
		return ctx.Err()
	}); err != nil {
		return nil, err
	}
	change := catalog.Change{CheckPrecondition: p.CheckPrecondition, MeasureCredit: p.Merger.NewRemovalCredit(), PurgedRange: new(p.Deletions.GetTimeRange())}
	change.Expired = slices.DeleteFunc(slices.Clone(p.Deletions), func(deletion model.Deletion) bool { return !deletion.IsRetention })
	var excludedCount int64
	var conflict error
	for index, outcome := range outcomes {
		switch {
		case catalog.IsConflict(outcome.err):
			conflict = outcome.err
		case outcome.err != nil:
			p.damage.Add(outcome.err)
			p.isDamaged[objects[index].ID] = true
		case outcome.excludedCount > 0:
			change.Add, change.Remove = append(change.Add, outcome.remaining...), append(change.Remove, objects[index])
			excludedCount += outcome.excludedCount
		default:
			unchanged = append(unchanged, objects[index])
		}
	}
	p.setDigests(change.Add)
	p.setDigests(unchanged)
	if len(change.Remove) > 0 {
		if err := p.Collector.CommitChange(ctx, transaction, change, p.DeletionDelay, func() { p.removedCount += excludedCount }); err != nil {
			return nil, err
		}
	}
	return unchanged, conflict
}

// checkLateEntries also reports an object that it cannot read.
func (p *tenantPurge) checkLateEntries(ctx context.Context, object catalog.Object) {
	if !p.processedExclusions.Overlaps(object.Section.TimeRange) {
		return
	}
	stored := merge.Section{Key: object.Key(), Summary: object.Section, IsDense: object.IsDense}
	if count, err := p.Merger.CountExcludedEntries(ctx, stored, p.processedExclusions); count > 0 || err != nil {
		p.ReportLateEntry()
	}
}

func (p *tenantPurge) setDigests(objects []catalog.Object) {
	for index := range objects {
		object := &objects[index]
		object.PurgeDigest = p.Deletions.SelectSettled(object.Section.TimeRange).ComputeDigest(object.Section.TimeRange)
	}
}
