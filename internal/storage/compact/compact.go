package compact

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/storage/garbage"
	"ringlog/internal/storage/merge"
)

// maxPlannedObjects bounds the objects that one background step or one expiry holds in memory.
const maxPlannedObjects = 1 << 14

// maxExtraPasses bounds the passes with which a forced compaction checks the objects that its first one has left unchecked.
const maxExtraPasses = 3

// Config configures a Compactor. All fields but GetCachedRetention are required.
type Config struct {
	Store     *catalog.Store
	Merger    *merge.Merger
	Budget    *merge.Budget
	Collector *garbage.Collector
	// Interval is the mean time between background passes. The delays of the merge policy are multiples of it.
	Interval time.Duration
	// ReadRetention reads from the bucket how long a tenant's entries are kept after their timestamps. 0 means forever.
	ReadRetention func(ctx context.Context, tenant string) (time.Duration, error)
	// RecordCutoff must succeed before the removal of the entries that are older than retention at expiryTime.
	RecordCutoff func(ctx context.Context, tenant string, retention time.Duration, expiryTime time.Time) error
	// GetCachedRetention, if not nil, is ReadRetention from the node's copy. It only decides whether a background pass has work.
	GetCachedRetention func(tenant string) time.Duration
	// ReadConfirmedTime returns a time that the bucket's clock has reached.
	ReadConfirmedTime func(ctx context.Context) (time.Time, error)
	Logger            *slog.Logger
	Metrics           merge.StageMetrics
	// ExpiredObjectCounter and ExpiredEntryCounter count what retention removes.
	ExpiredObjectCounter, ExpiredEntryCounter prometheus.Counter
}

// Compactor rewrites the objects of tenants. It is safe for concurrent use.
type Compactor struct {
	config      Config
	store       *catalog.Store
	environment catalog.Environment
	tenantLocks tenantLocks
}

// New returns a Compactor.
func New(config Config) *Compactor {
	return &Compactor{config: config, store: config.Store, environment: config.Store.Environment()}
}

// RunExclusively calls work while this node runs no other pass over tenant. A Forced call cancels the context of a
// Background call, which then returns nil. The exclusion only avoids waste, so a sequential environment omits it.
func (c *Compactor) RunExclusively(ctx context.Context, tenant string, mode Mode, work func(context.Context) error) error {
	if c.environment.IsSequential {
		return work(ctx)
	}
	ctx, unlock, err := c.tenantLocks.lockTenant(ctx, tenant, mode)
	if err != nil {
		return err
	}
	defer unlock()
	if err := work(ctx); !errors.Is(context.Cause(ctx), errPreempted) {
		return err
	}
	return nil
}

// Mode selects the policy of a pass over a tenant.
type Mode int

const (
	// Background merges full tiers and settled days.
	Background Mode = iota
	// Forced gives every day its final form.
	Forced
)

// tenantCompaction is one pass of retention and compaction over a tenant. Each of its changes is one transaction, so
// passes on several nodes can only waste each other's work.
type tenantCompaction struct {
	*Compactor
	tenant    string
	startTime time.Time
	// retained holds the timestamps that retention kept at the start of the pass.
	retained  model.TimeRange
	retention time.Duration
	// requestTime, unless it is zero, is a time as of which the pass must apply the retention, or else fail.
	requestTime   time.Time
	deletionDelay time.Duration
	isForced      bool
	// needsSecondPass is set if the final merges or a split leave unchecked objects.
	needsSecondPass bool
	// hasSlices has the days in which the pass has seen a young slice.
	hasSlices map[int64]bool
	// refused, if not nil, began a step whose epoch garbage collection has closed.
	refused *catalog.Transaction
}

// CompactTenant applies retention to the tenant, and merges the sorted runs of each day as far as mode asks.
func (c *Compactor) CompactTenant(ctx context.Context, tenant string, mode Mode, deletionDelay time.Duration) error {
	return c.CompactTenantAsOf(ctx, tenant, mode, deletionDelay, time.Time{})
}

// CompactTenantAsOf is CompactTenant that succeeds only if it removes every entry that had expired at requestTime.
func (c *Compactor) CompactTenantAsOf(ctx context.Context, tenant string, mode Mode, deletionDelay time.Duration, requestTime time.Time,
) error {
	pass := tenantCompaction{
		Compactor: c, tenant: tenant, retained: model.AllTime, deletionDelay: deletionDelay, isForced: mode == Forced,
		requestTime: requestTime, hasSlices: map[int64]bool{},
	}
	if err := c.RunExclusively(ctx, tenant, mode, pass.run); err != nil {
		return fmt.Errorf("compact tenant %q: %w", tenant, err)
	}
	return nil
}

func (p *tenantCompaction) run(ctx context.Context) error {
	p.startTime = p.environment.Now()
	if !p.isForced && p.config.GetCachedRetention != nil && !p.mayHaveWork(ctx) {
		return nil
	}
	// Neither an unknown retention nor a day with a corrupt object stops the other work.
	var failures parallel.ErrorSummary
	failures.Add(p.loadRetention(ctx))
	failures.Add(p.expireAndMerge(ctx))
	// The limit ends the compaction of a tenant whose writers never pause.
	for passCount := 0; p.isForced && p.needsSecondPass && passCount < maxExtraPasses; passCount++ {
		p.needsSecondPass = false
		if failures.Add(p.expireAndMerge(ctx)); failures.Err() != nil {
			break
		}
	}
	return failures.Err()
}

// mayHaveWork needs one request for a small tenant. A stale retention only delays an expiry until the next pass.
func (p *tenantCompaction) mayHaveWork(ctx context.Context) bool {
	estimate := *p
	if estimate.setRetention(ctx, p.config.GetCachedRetention(p.tenant)) != nil {
		return true
	}
	hasExpiredObjects, days, err := estimate.findWork(ctx)
	return err != nil || hasExpiredObjects || len(days) > 0
}

func (p *tenantCompaction) expireAndMerge(ctx context.Context) error {
	var failures parallel.ErrorSummary
	var hasExpiredObjects bool
	var days []int64
	err := catalog.RetryConflicts(func() (err error) {
		hasExpiredObjects, days, err = p.findWork(ctx)
		return err
	})
	if err == nil && hasExpiredObjects {
		err = p.repeatStep(ctx, p.expireObjects)
	}
	failures.Add(err)
	for _, day := range days {
		failures.Add(p.repeatStep(ctx, func(ctx context.Context, transaction *catalog.Transaction) (bool, error) {
			return p.mergeDay(ctx, transaction, day)
		}))
	}
	return failures.Err()
}

// findWork reports whether objects have expired, and which days need a merge.
func (p *tenantCompaction) findWork(ctx context.Context) (hasExpiredObjects bool, days []int64, err error) {
	readManifest := p.store.ReadUnverifiedManifest
	if p.isForced {
		readManifest = p.store.ReadManifest
	}
	manifest, err := readManifest(ctx, p.tenant)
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
		if p.skipYoungSlice(&object) {
			continue
		}
		day := merge.GetDay(object.Section.TimeRange.Max)
		if summaries[day] == nil {
			summaries[day] = map[uint64]catalog.Object{}
		}
		if summary, isKnown := summaries[day][object.SortedRun]; isKnown {
			object.Size += summary.Size
			object.Section.RawBytes += summary.Section.RawBytes
			object.IsChecked = object.IsChecked && summary.IsChecked
			object.IsSpare = object.IsSpare && summary.IsSpare
			object.Section.TimeRange = object.Section.TimeRange.Union(summary.Section.TimeRange)
		} else if len(summaries[day]) == maxPlannedObjects {
			continue
		}
		summaries[day][object.SortedRun] = object
	}
	for _, day := range slices.Sorted(maps.Keys(summaries)) {
		runs, spare := p.separateSpareRuns(merge.GroupSortedRuns(slices.Collect(maps.Values(summaries[day]))))
		needsCopy := len(spare) > 0 || slices.ContainsFunc(runs, p.needsSplit) || slices.ContainsFunc(runs, p.isJoinDue)
		if selected, _ := p.selectRuns(runs, day); needsCopy || len(selected) > 0 {
			days = append(days, day)
		}
	}
	return len(expired) > 0, days, nil
}

func (p *tenantCompaction) selectRuns(runs []merge.SortedRun, day int64) (selected []merge.SortedRun, isFinal bool) {
	if p.isForced {
		return selectFinalRuns(runs, p.retained), true
	}
	if unchecked := p.selectUncheckedRuns(runs); p.hasSlices[day] && len(unchecked) > 0 {
		return unchecked, true
	}
	return selectBackgroundRuns(runs, day, p.startTime, p.config.Interval)
}

// beginTransaction returns one that outlasts the collections which have refused an earlier one.
func (p *tenantCompaction) beginTransaction(ctx context.Context) (*catalog.Transaction, error) {
	transaction, err := p.store.Begin(ctx, p.tenant)
	if err == nil && p.refused != nil {
		transaction.ExtendEpoch(p.refused)
	}
	return transaction, err
}

// repeatStep runs step in new transactions until it reports that nothing remains.
func (p *tenantCompaction) repeatStep(ctx context.Context,
	step func(context.Context, *catalog.Transaction) (hasMore bool, err error),
) error {
	for hasMore := true; hasMore; {
		var previousError error
		var previousVersion uint64
		err := catalog.RetryConflicts(func() error {
			transaction, err := p.beginTransaction(ctx)
			if err != nil {
				return err
			}
			if previousError != nil && transaction.Version() == previousVersion {
				// Nothing replaced the missing object, so it is lost, and merging again would only fail again.
				return previousError
			}
			if hasMore, err = step(ctx, transaction); err == nil {
				p.refused = nil
			}
			previousError, previousVersion = err, transaction.Version()
			if errors.Is(err, catalog.ErrUploadAgain) {
				p.refused = transaction
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// mergeDay runs a merge of spare runs, a split, some joins, or some merges, each of which replaces some sorted runs of a day with one.
func (p *tenantCompaction) mergeDay(ctx context.Context, transaction *catalog.Transaction, day int64,
) (hasMore bool, err error) {
	var objects []catalog.Object
	filter := catalog.Filter{TimeRange: merge.GetDayRange(day).Intersect(p.retained), SkipSealed: !p.isForced}
	for object, err := range transaction.ScanObjects(ctx, filter) {
		if err != nil {
			return false, err
		}
		if p.skipYoungSlice(&object) {
			continue
		}
		// Any subset of a sorted run is sorted too, so a partial listing is a valid input.
		objects = append(objects, object)
		if !p.isForced && len(objects) == maxPlannedObjects {
			break
		}
	}
	runs, spare := p.separateSpareRuns(merge.GroupSortedRuns(objects))
	if len(spare) > 0 {
		return true, p.mergeSpareRuns(ctx, transaction, spare)
	}
	if hasCopied, err := p.copyRuns(ctx, transaction, runs); hasCopied {
		return true, err
	}
	selected, isFinal := p.selectRuns(runs, day)
	merges := planMerges(selected, isFinal, p.config.Budget)
	if len(merges) == 0 {
		return false, nil
	}
	set := mergeSet{
		tenantCompaction: p, timeRange: filter.TimeRange, isLast: isFinal && len(merges[0]) == len(selected),
		workers:    p.config.Merger.NewWorkerPool(p.tenant, merge.SumRunBytes(slices.Concat(merges...)), !p.isForced),
		commitLock: p.environment.NewSemaphore(1),
	}
	err = set.runMerges(ctx, transaction, merges)
	// A forced pass ends with the merge of everything that it listed, even if new objects keep arriving.
	return !p.isForced || !set.isLast || isFinished(selected[0]), err
}
