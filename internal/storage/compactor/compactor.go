// Package compactor is the storage service of a node. It connects the stages that move entries through the bucket, which
// are the packages flush, publish, compact, garbage and repair. It runs their timers, and assigns their work to nodes.
//
// Every step is safe to repeat, to interrupt, and to run on several nodes at once: the catalog's conditional commits
// decide what counts. Ownership of background work only avoids waste.
package compactor

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/sched"
	"ringlog/internal/storage/compact"
	"ringlog/internal/storage/flush"
	"ringlog/internal/storage/garbage"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/publish"
	"ringlog/internal/storage/repair"
	"ringlog/internal/storage/table"
)

const (
	// DefaultCompactionInterval is the mean time between passes over a node's tenants.
	DefaultCompactionInterval = 30 * time.Minute
	// DefaultPackInterval exceeds half a day even after its staggering, so that packs are published only once between the daily
	// samples of the usage, which publish them too.
	DefaultPackInterval = 13 * time.Hour
	// DefaultDeletionDelay is how long an obsolete object stays readable for the queries that planned with it.
	DefaultDeletionDelay = 10 * time.Minute
	// minMemoryBytes is the smallest total for which jobs are sized.
	minMemoryBytes = 64 << 20
	// memoryBytesPerQueuedKey gives a full deletion queue about a twelfth of the memory budget.
	memoryBytesPerQueuedKey = 2 << 10
)

// Config configures a Compactor. Only Store is required.
type Config struct {
	Store     *catalog.Store
	Scheduler *sched.Scheduler
	// Memory covers publishing and compaction. The caller of Flush reserves the memory of a flush.
	Memory *memory.Manager
	// ReadRetention and ReadConfirmedTime are as in compact.Config. Without ReadRetention, nothing expires. Expiry and
	// maintenance require ReadConfirmedTime.
	ReadRetention     func(ctx context.Context, tenant string) (time.Duration, error)
	ReadConfirmedTime func(ctx context.Context) (time.Time, error)
	// GetCachedRetention is as in compact.Config.
	GetCachedRetention func(tenant string) time.Duration
	// ReadIrrevocableDeletions is as in merge.Config.
	ReadIrrevocableDeletions func(ctx context.Context, tenant string) (model.Deletions, error)
	// GetShortestRetention is as in publish.Config.
	GetShortestRetention func(tenant string) time.Duration
	// RecordCutoff is as in compact.Config. By default, it permits every expiry.
	RecordCutoff func(ctx context.Context, tenant string, retention time.Duration, expiryTime time.Time) error
	// CollectArrivals, if not nil, follows each background collection of a tenant.
	CollectArrivals func(ctx context.Context, tenant string) error
	// GetEarliestTime, if not nil, returns the time by which queries hide expired entries.
	GetEarliestTime func() time.Time
	// ListNotices, if not nil, returns the level-0 objects for which reachable replicas have notices.
	ListNotices func(ctx context.Context) (map[model.PartitionID]model.IDSet, error)
	// ReportNotices and ConfirmDamage are as in repair.Config.
	ReportNotices func(ctx context.Context, partition model.PartitionID) []replica.NoticeReport
	ConfirmDamage repair.DamageConfirmer
	// Cluster, if not nil, spreads work over the nodes, of which this one is NodeID.
	Cluster Cluster
	NodeID  model.NodeID
	// ReadRecords and GetTables are required by PublishSlice. The tables commit through CommitSlices, so they are created after the Compactor.
	ReadRecords merge.ReadRecordsFunc
	GetTables   func() *table.Service
	// IsOwner reports whether this node is the first of the ring's owners of a background job. Maintenance requires it.
	IsOwner func(job string) bool
	// CompactionInterval is the unit of all maintenance timers. It and DeletionDelay take their defaults if they are 0.
	CompactionInterval, DeletionDelay time.Duration
	// PublishInterval and PackInterval are the ages at which replicas publish a flush and a pack. Adoption waits longer.
	PublishInterval, PackInterval time.Duration
	// PackedTenantBytes, if not 0, replaces that of merge.Budget.
	PackedTenantBytes int64
	// CacheObject, if not nil, is called with each uploaded object that searches will soon read on this node: a slice,
	// or a level-0 object. It must not retain data.
	CacheObject func(key string, data []byte, prefix block.SearchPrefix)
	// ReadCached is as in publish.Config.
	ReadCached func(read block.Read) bool
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Compactor writes and maintains the data objects of a bucket. It is safe for concurrent use.
type Compactor struct {
	*flush.Flusher
	*publish.Publisher
	*repair.Repairer
	merger    *merge.Merger
	collector *garbage.Collector
	tenants   *compact.Compactor

	config      Config
	store       *catalog.Store
	environment catalog.Environment
	budget      *merge.Budget
	metrics     metrics
	tenantIndex tenantIndex
	lastListing atomic.Pointer[publish.PublishedListing]
	// runningJobs has a key for each call of runUnlessRunning that is in progress.
	runningJobs sync.Map
	// lastBucketProbe is the start of the last successful probeBucket.
	lastBucketProbe atomic.Pointer[time.Time]
}

// New returns a Compactor.
func New(config Config) *Compactor {
	config.CompactionInterval = cmp.Or(config.CompactionInterval, DefaultCompactionInterval)
	config.DeletionDelay = cmp.Or(config.DeletionDelay, DefaultDeletionDelay)
	memoryBytes := max(config.Memory.GetGuaranteedBytes(memory.Round)/3*8, minMemoryBytes)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.RecordCutoff == nil {
		config.RecordCutoff = func(context.Context, string, time.Duration, time.Time) error { return nil }
	}
	if config.ReadRetention == nil {
		config.ReadRetention = func(context.Context, string) (time.Duration, error) { return 0, nil }
	}
	if config.CacheObject == nil {
		config.CacheObject = func(string, []byte, block.SearchPrefix) {}
	}
	c := &Compactor{
		config: config, store: config.Store, environment: config.Store.Environment(),
		budget: merge.NewBudget(memoryBytes), metrics: newMetrics(config.Registerer),
	}
	c.budget.PackedTenantBytes = cmp.Or(config.PackedTenantBytes, c.budget.PackedTenantBytes)
	c.tenantIndex.lock = c.environment.NewSemaphore(1)
	c.collector = garbage.NewCollector(c.store, int(memoryBytes/memoryBytesPerQueuedKey), c.metrics.deletedObjects)
	c.merger = merge.New(merge.Config{
		Store: c.store, Budget: c.budget, NodeID: config.NodeID, ListWorkers: c.listWorkers, RunRemotePart: c.runRemotePart,
		GetPlacementNode: c.getPlacementNode, CacheObject: config.CacheObject, Scheduler: config.Scheduler, Memory: config.Memory,
		ReadRecords: config.ReadRecords, ReadIrrevocableDeletions: config.ReadIrrevocableDeletions,
		Logger: config.Logger, PartCounter: c.metrics.mergeParts, RepeatedPartCounter: c.metrics.repeatedMergeParts,
	})
	c.Flusher = flush.New(flush.Config{
		Store: c.store, Budget: c.budget, Scheduler: config.Scheduler, Logger: config.Logger,
		Metrics: c.metrics.level0, QuarantineCounter: c.metrics.quarantinedRecords, CacheObject: config.CacheObject,
	})
	publishConfig := publish.Config{
		Store: c.store, Merger: c.merger, Budget: c.budget, Collector: c.collector, DeletionDelay: config.DeletionDelay,
		Metrics: c.metrics.published, AdoptionCounter: c.metrics.adoptedObjects,
		ListOwners: c.listWorkers, Logger: config.Logger, Memory: config.Memory,
		PackInterval: config.PackInterval, GetShortestRetention: config.GetShortestRetention, ReadCached: config.ReadCached,
	}
	if config.Cluster != nil {
		publishConfig.Cluster = c
	}
	c.Publisher = publish.New(publishConfig)
	c.tenants = compact.New(compact.Config{
		Store: c.store, Merger: c.merger, Budget: c.budget, Collector: c.collector, Interval: config.CompactionInterval,
		ReadRetention: config.ReadRetention, ReadConfirmedTime: config.ReadConfirmedTime, Logger: config.Logger,
		Metrics: c.metrics.compacted, ExpiredObjectCounter: c.metrics.expiredObjects, ExpiredEntryCounter: c.metrics.expiredEntries,
		GetCachedRetention: config.GetCachedRetention, RecordCutoff: config.RecordCutoff,
	})
	c.Repairer = repair.New(repair.Config{
		Store: c.store, Memory: config.Memory, Merger: c.merger, Publisher: c.Publisher, Collector: c.collector,
		DeletionDelay: config.DeletionDelay, ListNotices: config.ListNotices, ReportNotices: config.ReportNotices,
		ConfirmDamage: config.ConfirmDamage, Logger: config.Logger,
		CompactTenant: func(ctx context.Context, tenant string) error {
			return c.compactOnOwners(ctx, Task{Tenants: []string{tenant}, DeletionDelay: c.config.DeletionDelay})
		},
	})
	return c
}
