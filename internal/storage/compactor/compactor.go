// Package compactor moves entries through the bucket: it flushes records to level-0 objects, publishes those as
// tenant objects, compacts these to their final form, applies retention, and deletes what is no longer referenced.
//
// Every step is safe to repeat, to interrupt, and to run on several nodes at once: the catalog's conditional commits
// decide what counts. Ownership of background work only avoids waste.
package compactor

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/model"
	"ringlog/internal/sched/cpuload"
)

// DefaultDeletionDelay is how long an obsolete object stays readable for the queries that planned with it.
const DefaultDeletionDelay = 10 * time.Minute

// MinMemoryBytes is the smallest memory budget. A smaller Config.MemoryBytes is raised to it.
const MinMemoryBytes = 64 << 20

// Config configures a Compactor. Only Catalog is required, and IsOwner if Run is called.
type Config struct {
	Catalog *catalog.Catalog
	// MemoryBytes bounds the memory of publishing and compaction. The caller of Flush bounds that of flushes.
	MemoryBytes int64
	// GetRetention returns how long a tenant's entries are kept after their timestamps. 0 means forever.
	GetRetention func(tenant string) time.Duration
	// Cluster, if not nil, spreads work over the nodes, of which this one is NodeID.
	Cluster Cluster
	NodeID  model.NodeID
	// IsOwner reports whether this node is the first of the ring's owners of a background job.
	IsOwner func(job string) bool
	// DeletionDelay defaults to DefaultDeletionDelay.
	DeletionDelay time.Duration
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Compactor writes and maintains the data objects of a bucket. It is safe for concurrent use.
type Compactor struct {
	config       Config
	store        *catalog.Store
	bucket       bucket.Bucket
	environment  catalog.Environment
	metrics      metrics
	deletions    deletionQueue
	flushBuffers bufferpool.Pool
	flushShare   cpuload.Share
	// lastFlushEnd and lastPublishEnd are in Unix nanoseconds. Before the first publication, the latter is the start.
	lastFlushEnd, lastPublishEnd atomic.Int64
	isFlushBehind                atomic.Bool

	// Publishing has its own shares of the budget, so that it never waits for a paced compaction. A goroutine takes
	// groupMemory before the other memories, pacedMerges before compactionMemory, and any memory before a processor.
	budget                                                       memoryBudget
	groupMemory, publishMemory, compactionMemory, samplingMemory *semaphore.Weighted
	// pacedMerges admits one paced merge for each core, so that all together take a quarter of the node.
	pacedMerges *semaphore.Weighted
	// processors bounds the merges that compute at once, so that the Go scheduler always has room for requests.
	processors *semaphore.Weighted
	// slotCount is the number of parts of large merges that this node runs at once. It assumes the same of its peers.
	slotCount      int
	computingCount atomic.Int64
	loadMeter      cpuload.Meter

	tenantLocks tenantLocks
	tenantIndex tenantIndex
	// forcedPassCount is the number of running tasks and parts of forced compactions. They suspend pacing, since they
	// may wait for the memory of a paced merge.
	forcedPassCount atomic.Int32
}

// New returns a Compactor.
func New(config Config) *Compactor {
	config.DeletionDelay = cmp.Or(config.DeletionDelay, DefaultDeletionDelay)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	budget := newMemoryBudget(max(config.MemoryBytes, MinMemoryBytes))
	processorCount := max(1, cpuload.GetCoreCount()/2)
	compactor := &Compactor{
		config:           config,
		store:            config.Catalog.Store,
		bucket:           config.Catalog.Bucket(),
		environment:      config.Catalog.Environment(),
		metrics:          newMetrics(config.Registerer),
		flushShare:       cpuload.Share{Divisor: flushShareDivisor},
		budget:           budget,
		groupMemory:      semaphore.NewWeighted(budget.prefetchBytes),
		publishMemory:    semaphore.NewWeighted(budget.mergeBytes),
		compactionMemory: semaphore.NewWeighted(budget.mergeBytes),
		samplingMemory:   semaphore.NewWeighted(budget.samplingBytes),
		pacedMerges:      semaphore.NewWeighted(int64(cpuload.GetCoreCount())),
		processors:       semaphore.NewWeighted(int64(processorCount)),
		slotCount:        budget.countMergeSlots(processorCount),
		tenantIndex:      tenantIndex{lock: semaphore.NewWeighted(1)},
	}
	compactor.lastPublishEnd.Store(time.Now().UnixNano())
	return compactor
}
