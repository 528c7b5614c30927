// Package purge removes deleted entries from the bucket and from the nodes' disks. docs/deletion.md describes what users see.
//
// No answer depends on a purge: queries filter by the tenant's deletions, which stay until their entries have expired. A purge
// applies only irrevocable requests, and retentions that it has read from the bucket (I10). It is safe to repeat, to interrupt,
// and to run on several nodes at once, and no other writer needs to know of deletions. An object that such a writer commits
// has no PurgeDigest, so queries filter it, and the next sweep examines it (T15).
package purge

import (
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
	objectsPerCommit   = 128
	maxParallelObjects = 16
)

// Purger removes entries from the objects of tenants. It is safe for concurrent use.
type Purger struct {
	Store         *catalog.Store
	Merger        *merge.Merger
	Collector     *garbage.Collector
	DeletionDelay time.Duration
}

// tenantPurge is one pass over the manifest of a tenant.
type tenantPurge struct {
	*Purger
	tenant     string
	deletions  []model.Deletion
	exclusions block.Exclusions
	// confirm, if not nil, precedes each commit that removes entries, and prevents it by an error.
	confirm    func(context.Context) error
	hasRemoved bool
	// failures holds the errors of single objects, which stop no other one.
	failures parallel.ErrorSummary
}

// EraseTenant is PurgeTenant that also deletes replaced and uncommitted objects at once.
func (p *Purger) EraseTenant(ctx context.Context, tenant string, deletions []model.Deletion) error {
	// An object that a compaction replaces during the first pass becomes garbage, so a collection follows that pass in any case.
	for isFirstPass := true; ; isFirstPass = false {
		hasRemoved, err := p.PurgeTenant(ctx, tenant, deletions, nil)
		if err != nil || !hasRemoved && !isFirstPass {
			return err
		}
		if err := p.Collector.CollectTenant(ctx, tenant, catalog.CollectAllEpochs, 0); err != nil {
			return err
		}
	}
}

// PurgeTenant removes the entries that deletions select from the tenant's manifest, and reports whether there were any.
// Without confirm, the deletions must be irrevocable.
func (p *Purger) PurgeTenant(ctx context.Context, tenant string, deletions []model.Deletion, confirm func(context.Context) error) (hasRemoved bool, err error) {
	pass := tenantPurge{Purger: p, tenant: tenant, deletions: deletions, confirm: confirm}
	pass.exclusions, err = logql.CompileDeletions(deletions)
	for hasMore := true; hasMore && err == nil && pass.failures.Err() == nil; {
		err = catalog.RetryConflicts(func() error {
			objects, err := pass.listObjects(ctx)
			hasMore = len(objects) == maxListedObjects
			for batch := range slices.Chunk(objects, objectsPerCommit) {
				if err := pass.purgeObjects(ctx, batch); err != nil {
					return err
				}
			}
			return err
		})
	}
	pass.failures.Add(err)
	if err := pass.failures.Err(); err != nil {
		return pass.hasRemoved, fmt.Errorf("purge tenant %q: %w", tenant, err)
	}
	return pass.hasRemoved, nil
}

// selectDeletions omits the retentions that cover only a part of the time range of object, which each sweep would rewrite.
func (p *tenantPurge) selectDeletions(object *catalog.Object) []model.Deletion {
	return slices.DeleteFunc(slices.Clone(p.deletions), func(deletion model.Deletion) bool {
		return deletion.IsRetention && !deletion.TimeRange.ContainsRange(object.Section.TimeRange)
	})
}

// listObjects returns up to maxListedObjects objects that may have a deleted entry.
func (p *tenantPurge) listObjects(ctx context.Context) (objects []catalog.Object, err error) {
	manifest, err := p.Store.ReadManifest(ctx, p.tenant)
	if err != nil {
		return nil, err
	}
	timeRange := model.EmptyTimeRange
	for _, deletion := range p.deletions {
		timeRange = timeRange.Union(deletion.TimeRange)
	}
	for object, err := range manifest.ScanObjects(ctx, catalog.Filter{TimeRange: timeRange}) {
		if err != nil {
			return nil, err
		}
		if !object.IsPurged(p.selectDeletions(&object)) {
			objects = append(objects, object)
		}
		if len(objects) == maxListedObjects {
			break
		}
	}
	return objects, nil
}

// objectOutcome holds the results of merge.Merger.RemoveExcludedEntries.
type objectOutcome struct {
	remaining   []catalog.Object
	hasExcluded bool
	err         error
}

// purgeObjects replaces those of objects that have a deleted entry, and records that the others have none. It modifies objects.
func (p *tenantPurge) purgeObjects(ctx context.Context, objects []catalog.Object) error {
	transaction, err := p.Store.Begin(ctx, p.tenant)
	if err != nil {
		return err
	}
	outcomes := make([]objectOutcome, len(objects))
	if err := p.Store.Environment().RunUntilError(ctx, len(objects), maxParallelObjects, func(ctx context.Context, index int) error {
		outcomes[index] = p.purgeObject(ctx, transaction, &objects[index])
		return ctx.Err()
	}); err != nil {
		return err
	}
	var change catalog.Change
	var unchanged []catalog.Object
	var conflict error
	for index, outcome := range outcomes {
		switch {
		case catalog.IsConflict(outcome.err):
			conflict = outcome.err
		case outcome.err != nil:
			p.failures.Add(outcome.err)
		case outcome.hasExcluded:
			change.Add = append(change.Add, outcome.remaining...)
			change.Remove = append(change.Remove, objects[index])
		default:
			unchanged = append(unchanged, objects[index])
		}
	}
	if err := p.commitOutcomes(ctx, transaction, change, unchanged); err != nil {
		return err
	}
	return conflict
}

// purgeObject also sets the PurgeDigest that object gets if it is unchanged.
func (p *tenantPurge) purgeObject(ctx context.Context, transaction *catalog.Transaction, object *catalog.Object) (outcome objectOutcome) {
	outcome.remaining, outcome.hasExcluded, outcome.err = p.Merger.RemoveExcludedEntries(ctx, transaction, *object, p.exclusions)
	setDigest := func(purged *catalog.Object) { purged.PurgeDigest = purged.DigestDeletions(p.selectDeletions(purged)) }
	setDigest(object)
	for index := range outcome.remaining {
		setDigest(&outcome.remaining[index])
	}
	return outcome
}

func (p *tenantPurge) commitOutcomes(ctx context.Context, transaction *catalog.Transaction, change catalog.Change, unchanged []catalog.Object) error {
	if len(change.Remove) > 0 {
		if p.confirm != nil {
			if err := p.confirm(ctx); err != nil {
				return err
			}
		}
		p.hasRemoved = true
		if err := p.Collector.CommitChange(ctx, transaction, change, p.DeletionDelay, func() {}); err != nil {
			return err
		}
	}
	obsoleteKeys, err := p.Store.RecordPurge(ctx, p.tenant, unchanged)
	if err != nil {
		return err
	}
	return p.Collector.DeleteAfter(ctx, obsoleteKeys, p.DeletionDelay)
}
