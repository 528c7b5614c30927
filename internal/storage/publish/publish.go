package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/replica"
	"ringlog/internal/storage/garbage"
	"ringlog/internal/storage/merge"
)

const (
	// maxParallelTenants bounds the tenants whose bucket requests overlap in one group.
	maxParallelTenants = 64
	maxParallelGroups  = 4
)

// Config configures a Publisher. All fields but Cluster and Memory are required.
type Config struct {
	Store         *catalog.Store
	Merger        *merge.Merger
	Budget        *merge.Budget
	Memory        *memory.Manager
	Collector     *garbage.Collector
	DeletionDelay time.Duration
	// GetShortestRetention, if not nil, returns the least period for which a stream of tenant is kept. A tenant is not packed if
	// one of its entries could expire within PackInterval, since only a compaction removes expired entries.
	GetShortestRetention func(tenant string) time.Duration
	PackInterval         time.Duration
	// ReadCached, if not nil, fills read from the disk cache of this node, and reports whether it could.
	ReadCached func(read block.Read) bool
	// Cluster, if not nil, shares the work of PublishAll.
	Cluster Cluster
	// ListOwners returns at least one and at most count nodes for work on a tenant, in order of preference.
	ListOwners func(tenant string, count int) []model.NodeID
	Logger     *slog.Logger
	Metrics    merge.StageMetrics
	// AdoptionCounter counts the objects that were published from their footers.
	AdoptionCounter prometheus.Counter
}

// Publisher turns level-0 objects into tenant objects. It is safe for concurrent use.
type Publisher struct {
	config      Config
	store       *catalog.Store
	environment catalog.Environment
	budget      *merge.Budget
	packAges    packAges
}

// New returns a Publisher.
func New(config Config) *Publisher {
	return &Publisher{config: config, store: config.Store, environment: config.Store.Environment(), budget: config.Budget}
}

// Publish merges level-0 objects, of any partitions, into tenant objects and adds those to the tenants' manifests. If
// it returns nil, the ledgers list every object. After an error it may be called again, on any node and with any set
// of objects: it skips the objects in a ledger, and the sections that a manifest already covers.
//
// A damaged object stops no other one. The error is then a *replica.PartialPublishError. The sections of a tenant whose
// manifest is damaged are deferred, which counts as success.
func (p *Publisher) Publish(ctx context.Context, objects []model.Level0Object) error {
	return p.publishAndRecord(ctx, objects, false, false)
}

func (p *Publisher) publishAndRecord(ctx context.Context, objects []model.Level0Object, isForced, isFinal bool) error {
	pass := publication{Publisher: p, isForced: isForced, isFinal: isFinal, failed: catalog.Level0Set{}}
	pending, _, err := pass.divideByLedgers(ctx, objects)
	if err != nil {
		return err
	}
	failure := pass.publishObjects(ctx, pending)
	if failure == nil {
		return nil
	}
	// An object is missing if another node has just published and deleted it. The ledger then shows that.
	pending, publishedIDs, err := pass.divideByLedgers(ctx, objects)
	if err != nil || len(pending) == 0 {
		return err
	}
	return &replica.PartialPublishError{PublishedIDs: publishedIDs, Cause: errors.Join(failure, pass.recordMissingObjects(ctx, pending))}
}

// publication is one attempt to publish level-0 objects.
type publication struct {
	*Publisher
	// isForced spreads the work over the cluster, and makes no time slices.
	// isFinal means that a forced compaction follows and no other
	// publication, so the output should have the final form where it can.
	isForced, isFinal bool
	// isDeferred is set if the sections are deferred ones.
	isDeferred bool
	// published holds the ledgers at the start of the attempt.
	published catalog.Level0Set

	failures    parallel.ErrorSummary
	failedMutex sync.Mutex
	// failed holds the objects with a section that could not be committed.
	failed catalog.Level0Set
}

// divideByLedgers reads the ledgers of objects, and returns the objects that they do not list, and the others.
func (p *publication) divideByLedgers(ctx context.Context, objects []model.Level0Object,
) (pending []model.Level0Object, publishedIDs catalog.Level0Set, err error) {
	p.published = catalog.Level0Set{}
	publishedIDs = catalog.Level0Set{}
	for _, object := range objects {
		if err := p.published.LoadLedger(ctx, p.store, object.Partition); err != nil {
			return nil, nil, err
		}
		if p.published[object.Partition].Contains(object.ID) {
			publishedIDs.AddID(object.Partition, object.ID)
		} else {
			pending = append(pending, object)
		}
	}
	return pending, publishedIDs, nil
}

func (p *publication) publishGroups(ctx context.Context, groups []tenantGroup) error {
	var tenants []string
	for _, group := range groups {
		for _, sections := range group.tenants {
			tenants = append(tenants, sections[0].Summary.Tenant)
		}
	}
	ctx = p.store.WithNewTenants(ctx, tenants)
	// The largest tenant takes longest, so it starts first.
	slices.SortStableFunc(groups, func(a, b tenantGroup) int { return cmp.Compare(b.size, a.size) })
	return p.environment.RunTasks(len(groups), maxParallelGroups, func(index int) error { return p.publishGroup(ctx, groups[index]) })
}

func (p *publication) publishObjects(ctx context.Context, objects []model.Level0Object) error {
	groups := groupTenants(objects, p.budget.GroupBytes)
	if p.isForced {
		groups = p.delegateGroups(ctx, groups)
	}
	if err := p.publishGroups(ctx, groups); err != nil {
		return err
	}
	complete := catalog.Level0Set{}
	for _, object := range objects {
		if !p.failed[object.Partition].Contains(object.ID) {
			complete.AddID(object.Partition, object.ID)
		}
	}
	for _, source := range complete.ListSources() {
		p.failures.Add(p.finishSource(ctx, source))
	}
	return p.failures.Err()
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
	return p.config.Collector.DeleteAfter(ctx, keys, p.config.DeletionDelay)
}

// publishGroup publishes each tenant of group, and records those that fail. It returns only errors of ctx.
func (p *publication) publishGroup(ctx context.Context, group tenantGroup) error {
	prefetch := func() {}
	if group.size <= p.budget.GroupBytes {
		reservation, err := p.config.Memory.Reserve(ctx, memory.Request{Class: memory.Prefetch, Bytes: group.size})
		if err != nil {
			return err
		}
		defer reservation.Release()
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
	return p.environment.RunTasks(len(group.tenants), maxParallelTenants, func(index int) error {
		p.publishTenant(ctx, group.tenants[index], prefetch)
		return ctx.Err()
	})
}

func (p *publication) recordFailure(sections []*level0Section, err error) {
	p.failures.Add(fmt.Errorf("publish tenant %q: %w", sections[0].Summary.Tenant, err))
	p.failedMutex.Lock()
	defer p.failedMutex.Unlock()
	for _, source := range sections {
		p.failed.AddID(source.partition, source.id)
	}
}
