// Package querier answers queries over a tenant's unflushed records, level-0 objects and tenant objects.
//
// The node that receives a query coordinates it, unless it forwards it (see forwardQuery). The coordinator takes a snapshot of the tenant's sources, which may hold copies of
// each other's entries, cuts the work into short tasks, and runs them on the tenant's workers and on the holders of
// its records. Every task is idempotent, so it can be hedged, and exactly one of its results is used.
//
// Duplicates are removed in one of two ways. Log and label queries compute a union, so their tasks may take any subset
// of the blocks. Metric queries count, so their tasks take disjoint cells, in which all copies of an entry meet. Counts
// that need no lines take time slices as their cells, whose results the workers cache (see countSlices).
//
// A query returns a complete answer or an error (I8). If a source disappears, the coordinator takes a new snapshot and
// repeats only the work that failed.
package querier

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/clock"
	"ringlog/internal/model"
	"ringlog/internal/peer/hedge"
	"ringlog/internal/query/objectcache"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/sched/cpuload"
	"ringlog/internal/sched/cpuslot"
	"ringlog/internal/sched/fairqueue"
	"ringlog/internal/transport"
)

// Defaults and limits of Config.
const (
	MinMemoryBytes   = 64 << 20
	DefaultTimeout   = time.Minute
	DefaultMaxSeries = 100_000
)

// Shares of Config.MemoryBytes, in percent. A task that holds scan memory may wait for record memory on any node, and
// nothing else waits for one pool while it holds another, so there is no deadlock.
const (
	indexCachePercent      = 7
	selectionCachePercent  = 3
	densityCachePercent    = 1
	recordHeadCachePercent = 3
	// blockCachePercent includes the timelines, which displace blocks up to timelineCachePercent.
	blockCachePercent    = 26
	timelineCachePercent = 14
	scanPercent          = 20
	recordPercent        = 8
	logResultsPercent    = 7
	smallResultsPercent  = 3
	// largeResultsPercent holds MaxLogLimit lines of 400 bytes on a node of 256 MiB, and of 2.5 KB on one of 1 GiB. Large
	// results displace the caches, so the shares in use never exceed 100.
	largeResultsPercent = 60
	// maxAggregatePercent limits the series of a metric query, of which each running task holds a part too.
	maxAggregatePercent = 30
	// smallScanPercent is beyond the others. It is used only while the scan memory is full.
	smallScanPercent = 6
	// listingPercent is beyond the others. It is used in full only while the bucket is unreachable.
	listingPercent = 50
)

const (
	// maxRunningQueries bounds the queries that one node coordinates at once. It is high because their tasks queue
	// separately, where a small query precedes large ones.
	maxRunningQueries          = 256
	maxRunningQueriesPerTenant = 160
	maxWaitingQueriesPerTenant = 4096
)

// Lister lists a tenant's unpublished data. *quorum.Client implements it.
type Lister interface {
	List(ctx context.Context, tenant string, timeRange model.TimeRange, maxRecords int, cursor quorum.Cursor) (quorum.Listing, error)
}

// RecordReader reads this node's records. *ingester.Ingester implements it.
type RecordReader interface {
	// ReadRecord appends the record's payload to dst. It fails with status.NotFound after a flush.
	ReadRecord(partition model.PartitionID, id model.ID, dst []byte) ([]byte, error)
}

// Config configures a Querier.
type Config struct {
	NodeID model.NodeID
	Server *transport.Server
	Client *transport.Client
	Rings  ring.Provider
	Lister Lister
	// Records is nil on a node that is not an ingester.
	Records RecordReader
	Catalog *catalog.Catalog
	Bucket  *bucket.Sharded
	// Clock defaults to clock.System.
	Clock clock.Source
	// GetRetention returns the age beyond which the tenant's entries are hidden, or 0 if there is none.
	GetRetention func(tenant string) time.Duration
	// MemoryBytes covers caches, scans and results. It is raised to MinMemoryBytes.
	MemoryBytes int64
	// Timeout bounds a query, its wait in the queue included. The default is DefaultTimeout.
	Timeout time.Duration
	// MaxSeries bounds the series of a metric query. The default is DefaultMaxSeries.
	MaxSeries  int
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Querier coordinates the queries that this node receives, and runs tasks for all nodes.
type Querier struct {
	config  Config
	sizes   taskSizes
	metrics metrics

	admission, forwardedQueries            *fairqueue.Semaphore
	scanMemory, smallScanMemory            *fairqueue.Semaphore
	recordMemory, listingMemory            *fairqueue.Semaphore
	logResults, smallResults, largeResults resultPool
	cpu                                    *cpuslot.Scheduler

	reader      *objectcache.Reader
	indexes     *objectcache.Cache[*block.Index]
	extents     *objectcache.Cache[[]byte]
	selections  *otter.Cache[selectionKey, selection]
	densities   *otter.Cache[selectionKey, density]
	recordHeads *otter.Cache[recordHeadKey, []byte]
	timelines   *timelineCache
	cacheMemory cacheMemory
	snapshots   *snapshot.Reader
	// Large queries have their own hedge budget, so that they cannot use up that of searches.
	smallQueryHedges, largeQueryHedges hedge.Budget
	slowNodes                          slowNodes
}

// taskSizes holds the sizes at which work is divided. No result depends on them.
type taskSizes struct {
	// minScanBytes and maxScanBytes bound the uncompressed bytes that a task scans. Less work is not divided.
	minScanBytes, maxScanBytes int64
	// sliceBytes is the scan weight above which a time slice is halved.
	sliceBytes int64
	// recordBatchBytes bounds the uncompressed bytes of the records of one request to a holder.
	recordBatchBytes int64
	// regionBytes bounds the uncompressed bytes of the sections whose block lists are in memory at once.
	regionBytes int64
	// roundResultBytes is the size of the results that the scans of one round of a log query share.
	roundResultBytes int64
	// maxLocalSources is the number of sections or blocks that the coordinator reads by itself, without cache affinity.
	maxLocalSources int
	// maxExtraTies bounds the entries that a collector keeps beyond its limit.
	maxExtraTies int
}

// New returns a querier and registers its methods on config.Server. The caller must Close it.
func New(config Config) *Querier {
	config.Clock = cmp.Or(config.Clock, clock.System)
	config.MemoryBytes = max(config.MemoryBytes, MinMemoryBytes)
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	config.MaxSeries = cmp.Or(config.MaxSeries, DefaultMaxSeries)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	q := &Querier{config: config, cpu: cpuslot.NewScheduler(cpuload.GetCoreCount())}
	q.sizes = taskSizes{
		minScanBytes:     8 << 20,
		maxScanBytes:     min(max(q.getMemoryShare(scanPercent)/2, 8<<20), 64<<20),
		sliceBytes:       min(q.getMemoryShare(scanPercent)/2, 24<<20),
		recordBatchBytes: min(q.getMemoryShare(recordPercent)/3, 16<<20),
		regionBytes:      64 * config.MemoryBytes,
		roundResultBytes: 2 << 20,
		maxLocalSources:  16,
		maxExtraTies:     2048,
	}
	q.admission = fairqueue.New(fairqueue.Config{
		Capacity: maxRunningQueries, MaxWeightPerTenant: maxRunningQueriesPerTenant,
		MaxWaitersPerTenant: maxWaitingQueriesPerTenant,
	})
	q.forwardedQueries = fairqueue.New(fairqueue.Config{Capacity: maxForwardedQueriesPerCore * int64(cpuload.GetCoreCount())})
	q.scanMemory = newSharedMemory(q.getMemoryShare(scanPercent))
	q.smallScanMemory = newSharedMemory(q.getMemoryShare(smallScanPercent))
	q.recordMemory = newSharedMemory(q.getMemoryShare(recordPercent))
	q.listingMemory = newSharedMemory(q.getMemoryShare(listingPercent))
	q.logResults = newSmallResultPool(q.getMemoryShare(logResultsPercent), 1)
	q.smallResults = newSmallResultPool(q.getMemoryShare(smallResultsPercent), 4)
	q.largeResults.maxBytes = q.getMemoryShare(largeResultsPercent)
	q.largeResults.memory = fairqueue.New(fairqueue.Config{Capacity: q.largeResults.maxBytes})
	q.cacheMemory.totalBytes.Store(q.getMemoryShare(cachePercent))
	q.reader = objectcache.NewReader(config.Bucket)
	q.indexes = objectcache.NewCache[*block.Index](q.reader, q.getMemoryShare(indexCachePercent))
	q.extents = objectcache.NewCache[[]byte](q.reader, q.getMemoryShare(blockCachePercent))
	q.selections = newSelectionCache(q.getMemoryShare(selectionCachePercent))
	q.densities = newDensityCache(q.getMemoryShare(densityCachePercent))
	q.recordHeads = newRecordHeadCache(q.getMemoryShare(recordHeadCachePercent))
	q.timelines = newTimelineCache(q.getMemoryShare(timelineCachePercent), q.resizeBlockCache)
	q.metrics = newMetrics(q)
	q.snapshots = snapshot.NewReader(snapshot.Config{Catalog: config.Catalog, Logger: config.Logger, CountReplan: q.metrics.replans.Inc})

	for _, served := range procedures {
		served.register(q)
	}
	return q
}

// Close releases the querier's goroutines.
func (q *Querier) Close() {
	q.indexes.Close()
	q.extents.Close()
	q.selections.StopAllGoroutines()
	q.densities.StopAllGoroutines()
	q.recordHeads.StopAllGoroutines()
	q.timelines.close()
}

func (q *Querier) getMemoryShare(percent int64) int64 { return q.config.MemoryBytes * percent / 100 }

// clampToRetention returns the part of timeRange that has not expired.
func (q *Querier) clampToRetention(tenant string, timeRange model.TimeRange) model.TimeRange {
	if retention := q.config.GetRetention(tenant); retention > 0 {
		timeRange.Min = max(timeRange.Min, q.config.Clock.GetEarliestTime().UnixNano()-int64(retention))
	}
	return timeRange
}
