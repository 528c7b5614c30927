package compactor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

const (
	// maxParallelTenants bounds the tenants whose bucket requests overlap in one group, or in one CompactAll.
	maxParallelTenants = 32
	maxParallelGroups  = 4
	maxParallelReads   = 16
)

// Publish merges level-0 objects, of any partitions, into tenant objects and adds those to the tenants' manifests. If
// it returns nil, the ledgers list every object. After an error it may be called again, on any node and with any set
// of objects: it skips the objects in a ledger, and the sections that a manifest already covers.
func (c *Compactor) Publish(ctx context.Context, objects []model.Level0Object) error {
	defer func() { c.lastPublishEnd.Store(time.Now().UnixNano()) }()
	return c.publishUntilRecorded(ctx, objects, false, false)
}

func (c *Compactor) publishUntilRecorded(ctx context.Context, objects []model.Level0Object, isForced, isFinal bool) error {
	var previousError error
	for previousCount := -1; ; {
		pass := publication{Compactor: c, isForced: isForced, isFinal: isFinal, published: idsByPartition{}, failed: idsByPartition{}}
		if !isForced {
			pass.pacer = newPublishPacer(time.Now(), time.Unix(0, c.lastPublishEnd.Load()))
		}
		pending, err := pass.selectUnpublished(ctx, objects)
		if err != nil || len(pending) == 0 {
			return err
		}
		if len(pending) == previousCount {
			return previousError
		}
		// An object is missing if another node has just published and deleted it. The ledger then shows that.
		if err = pass.publishObjects(ctx, pending); !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
		previousCount, previousError = len(pending), err
	}
}

// idsByPartition is a set of level-0 objects.
type idsByPartition map[model.PartitionID]model.IDSet

func (s idsByPartition) addID(partition model.PartitionID, id model.ID) {
	ids := s[partition]
	ids.Add(id)
	s[partition] = ids
}

// loadLedger reads the ledger of partition into s, unless s has that partition already.
func (s idsByPartition) loadLedger(ctx context.Context, store *catalog.Store, partition model.PartitionID) (err error) {
	if _, isLoaded := s[partition]; !isLoaded {
		s[partition], err = store.ReadLedger(ctx, partition)
	}
	return err
}

func (s idsByPartition) listSources() (sources []catalog.Source) {
	for _, partition := range slices.Sorted(maps.Keys(s)) {
		sources = append(sources, catalog.Source{Partition: partition, IDs: s[partition]})
	}
	return sources
}

// publication is one attempt to publish level-0 objects.
type publication struct {
	*Compactor
	// isForced spreads the work over the cluster, and makes no time slices.
	// isFinal means that a forced compaction follows and no other
	// publication, so the output should have the final form where it can.
	isForced, isFinal bool
	// pacer is copied to each merge.
	pacer publishPacer
	// published holds the ledgers at the start of the attempt.
	published idsByPartition

	failures    errorSummary
	failedMutex sync.Mutex
	// failed holds the objects with a section that could not be committed.
	failed idsByPartition
}

// selectUnpublished reads the ledgers of objects, and returns the objects that they do not list.
func (p *publication) selectUnpublished(ctx context.Context, objects []model.Level0Object,
) (pending []model.Level0Object, err error) {
	for _, object := range objects {
		if err := p.published.loadLedger(ctx, p.store, object.Partition); err != nil {
			return nil, err
		}
		if !p.published[object.Partition].Contains(object.ID) {
			pending = append(pending, object)
		}
	}
	return pending, nil
}

func (p *publication) publishGroups(ctx context.Context, groups []tenantGroup) error {
	// The largest tenant takes longest, so it starts first.
	slices.SortStableFunc(groups, func(a, b tenantGroup) int { return cmp.Compare(b.size, a.size) })
	var tasks errgroup.Group
	tasks.SetLimit(maxParallelGroups)
	for _, group := range groups {
		tasks.Go(func() error { return p.publishGroup(ctx, group) })
	}
	return tasks.Wait()
}

func (p *publication) publishObjects(ctx context.Context, objects []model.Level0Object) error {
	groups := groupTenants(objects, p.budget.groupBytes)
	if p.isForced {
		groups = p.delegateGroups(ctx, groups)
	}
	if err := p.publishGroups(ctx, groups); err != nil {
		return err
	}
	complete := idsByPartition{}
	for _, object := range objects {
		if !p.failed[object.Partition].Contains(object.ID) {
			complete.addID(object.Partition, object.ID)
		}
	}
	for _, source := range complete.listSources() {
		p.failures.add(p.finishSource(ctx, source))
	}
	return p.failures.get()
}

// finishSource records level-0 objects whose sections are all committed, and schedules their deletion.
func (p *publication) finishSource(ctx context.Context, source catalog.Source) error {
	if err := p.store.MarkPublished(ctx, source.Partition, source.IDs); err != nil {
		return err
	}
	var keys []string
	for id := range source.IDs.All() {
		keys = append(keys, catalog.Level0Key(source.Partition, id))
	}
	return p.deleteAfter(ctx, keys, p.config.DeletionDelay)
}

// publishGroup publishes each tenant of group, and records those that fail. It returns only errors of ctx.
func (p *publication) publishGroup(ctx context.Context, group tenantGroup) error {
	prefetch := func() {}
	if group.size <= p.budget.groupBytes {
		if err := p.groupMemory.Acquire(ctx, group.size); err != nil {
			return err
		}
		defer p.groupMemory.Release(group.size)
		defer group.dropData()
		// A retry reads nothing for a group whose tenants are all committed.
		// The first caller takes the only value of isPending, and the others wait for the channel to close. A sync.Once
		// would stop the clock of testing/synctest, which does not count a wait for a mutex as blocked.
		isPending := make(chan bool, 1)
		isPending <- true
		prefetch = func() {
			if <-isPending {
				p.prefetchGroup(ctx, group)
				close(isPending)
			}
		}
	}
	var tenants errgroup.Group
	tenants.SetLimit(maxParallelTenants)
	for _, sections := range group.tenants {
		tenants.Go(func() error {
			if err := p.publishTenant(ctx, sections, prefetch); err != nil {
				p.recordFailure(sections, err)
			}
			return ctx.Err()
		})
	}
	return tenants.Wait()
}

func (p *publication) recordFailure(sections []*level0Section, err error) {
	p.failures.add(fmt.Errorf("publish tenant %q: %w", sections[0].section.Tenant, err))
	p.failedMutex.Lock()
	defer p.failedMutex.Unlock()
	for _, source := range sections {
		p.failed.addID(source.partition, source.id)
	}
}

// publishTenant commits the sections of one tenant, with one transaction for each merge.
func (p *publication) publishTenant(ctx context.Context, sections []*level0Section, prefetch func()) error {
	tenant := sections[0].section.Tenant
	for pending, conflictCount := slices.Clone(sections), 0; len(pending) > 0; {
		transaction, err := p.store.Begin(ctx, tenant)
		if err != nil {
			return err
		}
		pending = slices.DeleteFunc(pending, func(source *level0Section) bool {
			return transaction.GetSourceIDs(source.partition).Contains(source.id)
		})
		if len(pending) == 0 {
			break
		}
		prefetch()
		committedCount, err := p.commitSections(ctx, transaction, pending)
		if err == nil {
			pending = pending[committedCount:]
			continue
		}
		conflictCount++
		if !isConflict(err) || conflictCount == maxAttempts {
			return err
		}
	}
	return nil
}

// commitSections merges and commits a prefix of sections, and returns its length. Sections are in the order of their
// flushes, so a prefix is a time slice.
func (p *publication) commitSections(ctx context.Context, transaction *catalog.Transaction, sections []*level0Section,
) (int, error) {
	job := mergeJob{
		transaction: transaction, timeRange: p.getRetainedRange(sections[0].section.Tenant), memory: p.publishMemory,
		publishPacer: p.pacer,
	}
	var inputBytes int64
	for _, source := range sections {
		if inputBytes += source.section.Length; inputBytes > p.budget.sliceBytes && len(job.inputs) > 0 && !p.isForced {
			break
		}
		job.inputs = append(job.inputs, mergeInput{source.storedSection})
	}
	job.inputs = job.inputs[:min(len(job.inputs), p.budget.getMaxFanIn(job.inputs))]
	if p.isFinal && len(job.inputs) == len(sections) {
		hasObjects, err := hasObjectsInDaysOf(ctx, transaction.Manifest, sections)
		if err != nil {
			return 0, err
		}
		job.isDense = !hasObjects
	}
	if p.isForced {
		job.workers = p.newWorkerPool(sections[0].section.Tenant, sumInputBytes(job.inputs), false)
	}
	sources := idsByPartition{}
	for _, source := range sections[:len(job.inputs)] {
		sources.addID(source.partition, source.id)
	}
	change := catalog.Change{Sources: sources.listSources(), Published: p.published}
	return len(job.inputs), p.mergeAndCommit(ctx, job, change, p.metrics.published, p.config.DeletionDelay)
}

// hasObjectsInDaysOf reports whether manifest has an object between the first and the last day of sections.
func hasObjectsInDaysOf(ctx context.Context, manifest *catalog.Manifest, sections []*level0Section) (bool, error) {
	days := model.EmptyTimeRange
	for _, source := range sections {
		timeRange := source.section.TimeRange
		days = days.Union(getDayRange(getDay(timeRange.Min))).Union(getDayRange(getDay(timeRange.Max)))
	}
	for _, err := range manifest.ScanObjects(ctx, catalog.Filter{TimeRange: days}) {
		return true, err
	}
	return false, nil
}
