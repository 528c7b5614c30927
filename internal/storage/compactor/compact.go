package compactor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// maxPlannedObjects bounds the objects that one background round or one expiry holds in memory.
const maxPlannedObjects = 1 << 14

// getRetainedRange returns the timestamps that the tenant's retention keeps.
func (c *Compactor) getRetainedRange(tenant string) model.TimeRange {
	if c.config.GetRetention != nil {
		if retention := c.config.GetRetention(tenant); retention > 0 {
			return model.TimeRange{Min: c.environment.Now().UnixNano() - int64(retention), Max: math.MaxInt64}
		}
	}
	return model.AllTime
}

// passMode selects the policy and the speed of a pass over a tenant.
type passMode int

const (
	// backgroundPass merges full tiers and settled days, with pacing.
	backgroundPass passMode = iota
	// forcedPass gives every day its final form, at full speed.
	forcedPass
)

// tenantCompaction is one pass of retention and compaction over a tenant. Each of its changes is one transaction, so
// passes on several nodes can only waste each other's work.
type tenantCompaction struct {
	*Compactor
	tenant        string
	startTime     time.Time
	retained      model.TimeRange
	deletionDelay time.Duration
	isForced      bool
}

// compactTenant applies retention to the tenant, and merges the sorted runs of each day as far as mode asks.
func (c *Compactor) compactTenant(ctx context.Context, tenant string, mode passMode, deletionDelay time.Duration) error {
	ctx, unlock, err := c.tenantLocks.lockTenant(ctx, tenant, mode)
	if err != nil {
		return err
	}
	defer unlock()
	pass := tenantCompaction{
		Compactor: c, tenant: tenant, startTime: c.environment.Now(), retained: c.getRetainedRange(tenant),
		deletionDelay: deletionDelay, isForced: mode == forcedPass,
	}

	var hasExpiredObjects bool
	var days []int64
	err = retryConflicts(func() (err error) {
		hasExpiredObjects, days, err = pass.findWork(ctx)
		return err
	})
	if err == nil && hasExpiredObjects {
		err = pass.repeatStep(ctx, pass.expireObjects)
	}
	// A day with a corrupt object must not stop the other days.
	var failures errorSummary
	failures.add(err)
	for _, day := range days {
		failures.add(pass.repeatStep(ctx, func(ctx context.Context, transaction *catalog.Transaction) (bool, error) {
			return pass.mergeDay(ctx, transaction, day)
		}))
	}
	if err := failures.get(); err != nil && !errors.Is(context.Cause(ctx), errPreempted) {
		return fmt.Errorf("compact tenant %q: %w", tenant, err)
	}
	return nil
}

// findWork reports whether objects have expired, and which days need a merge. For a small tenant with nothing to do,
// its one request is the cost of the whole pass.
func (p *tenantCompaction) findWork(ctx context.Context) (hasExpiredObjects bool, days []int64, err error) {
	manifest, err := p.store.ReadManifest(ctx, p.tenant)
	if err != nil {
		return false, nil, err
	}
	expired, err := p.listExpiredObjects(ctx, manifest)
	if err != nil {
		return false, nil, err
	}
	// The policy needs only each sorted run's size, time range and age, so one object can stand for the run.
	summaries := map[int64]map[uint64]catalog.Object{}
	for object, err := range manifest.ScanObjects(ctx, catalog.Filter{TimeRange: p.retained, SkipSealed: !p.isForced}) {
		if err != nil {
			return false, nil, err
		}
		day := getDay(object.Section.TimeRange.Max)
		if summaries[day] == nil {
			summaries[day] = map[uint64]catalog.Object{}
		}
		if summary, isKnown := summaries[day][object.SortedRun]; isKnown {
			object.Size += summary.Size
			object.Section.TimeRange = object.Section.TimeRange.Union(summary.Section.TimeRange)
		} else if len(summaries[day]) == maxPlannedObjects {
			continue
		}
		summaries[day][object.SortedRun] = object
	}
	for _, day := range slices.Sorted(maps.Keys(summaries)) {
		if selected, _ := p.selectRuns(slices.Collect(maps.Values(summaries[day])), day); len(selected) > 0 {
			days = append(days, day)
		}
	}
	return len(expired) > 0, days, nil
}

func (p *tenantCompaction) selectRuns(objects []catalog.Object, day int64) (selected []sortedRun, isFinal bool) {
	if p.isForced {
		return selectFinalRuns(groupSortedRuns(objects), p.retained), true
	}
	return selectBackgroundRuns(groupSortedRuns(objects), day, p.startTime)
}

// repeatStep runs step in new transactions until it reports that nothing remains.
func (p *tenantCompaction) repeatStep(ctx context.Context,
	step func(context.Context, *catalog.Transaction) (hasMore bool, err error),
) error {
	for hasMore := true; hasMore; {
		var previousError error
		var previousVersion uint64
		err := retryConflicts(func() error {
			transaction, err := p.store.Begin(ctx, p.tenant)
			if err != nil {
				return err
			}
			if previousError != nil && transaction.Version() == previousVersion {
				// Nothing replaced the missing object, so it is lost, and merging again would only fail again.
				return previousError
			}
			hasMore, err = step(ctx, transaction)
			previousError, previousVersion = err, transaction.Version()
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *tenantCompaction) listExpiredObjects(ctx context.Context, manifest *catalog.Manifest) ([]catalog.Object, error) {
	if p.retained == model.AllTime {
		return nil, nil
	}
	var expired []catalog.Object
	filter := catalog.Filter{TimeRange: model.TimeRange{Min: math.MinInt64, Max: p.retained.Min - 1}, IsContained: true}
	for object, err := range manifest.ScanObjects(ctx, filter) {
		if err != nil {
			return nil, err
		}
		expired = append(expired, object)
		if len(expired) == maxPlannedObjects {
			break
		}
	}
	return expired, nil
}

func (p *tenantCompaction) expireObjects(ctx context.Context, transaction *catalog.Transaction) (hasMore bool, err error) {
	expired, err := p.listExpiredObjects(ctx, transaction.Manifest)
	if err != nil || len(expired) == 0 {
		return false, err
	}
	if err := p.commitChange(ctx, transaction, catalog.Change{Remove: expired}, p.deletionDelay); err != nil {
		return false, err
	}
	p.metrics.expiredObjects.Add(float64(len(expired)))
	return len(expired) == maxPlannedObjects, nil
}

// mergeDay runs one round of merges, each of which replaces some sorted runs of a day with one.
func (p *tenantCompaction) mergeDay(ctx context.Context, transaction *catalog.Transaction, day int64,
) (hasMore bool, err error) {
	var objects []catalog.Object
	filter := catalog.Filter{TimeRange: getDayRange(day).Intersect(p.retained), SkipSealed: !p.isForced}
	for object, err := range transaction.ScanObjects(ctx, filter) {
		if err != nil {
			return false, err
		}
		// Any subset of a sorted run is sorted too, so a partial listing is a valid input.
		objects = append(objects, object)
		if !p.isForced && len(objects) == maxPlannedObjects {
			break
		}
	}
	selected, isFinal := p.selectRuns(objects, day)
	merges := planMerges(selected, isFinal, p.budget)
	if len(merges) == 0 {
		return false, nil
	}
	round := mergeRound{
		tenantCompaction: p, timeRange: filter.TimeRange, isLast: isFinal && len(merges[0]) == len(selected),
		workers: p.newWorkerPool(p.tenant, sumRunBytes(slices.Concat(merges...)), !p.isForced), commitLock: semaphore.NewWeighted(1),
	}
	// A forced pass ends with the merge of everything that it listed, even if new objects keep arriving.
	return !p.isForced || !round.isLast, round.runMerges(ctx, transaction, merges)
}
