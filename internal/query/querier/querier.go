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

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/clock"
	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/peer/hedge"
	"ringlog/internal/query/objectcache"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/sched"
	"ringlog/internal/sched/fairqueue"
	"ringlog/internal/transport"
)

// Defaults and limits of Config.
const (
	DefaultTimeout   = time.Minute
	DefaultMaxSeries = 100_000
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
	Scheduler    *sched.Scheduler
	Memory       *memory.Manager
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

	forwardedQueries *fairqueue.Semaphore

	reader      *objectcache.Reader
	indexes     *objectcache.Cache[*block.Index]
	extents     *objectcache.Cache[[]byte]
	selections  *memory.Cache[selectionKey, selection]
	densities   *memory.Cache[selectionKey, density]
	recordHeads *memory.Cache[recordHeadKey, []byte]
	timelines   *memory.Cache[timelineKey, *logql.Timeline]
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

// New returns a querier and registers its methods on config.Server.
func New(config Config) *Querier {
	config.Clock = cmp.Or(config.Clock, clock.System)
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	config.MaxSeries = cmp.Or(config.MaxSeries, DefaultMaxSeries)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	q := &Querier{config: config}
	scanBytes := config.Memory.GetGuaranteedBytes(memory.Scan) * 2 / 3
	q.sizes = taskSizes{
		minScanBytes:     8 << 20,
		maxScanBytes:     min(max(scanBytes, 8<<20), 64<<20),
		sliceBytes:       min(scanBytes, 24<<20),
		recordBatchBytes: min(config.Memory.GetGuaranteedBytes(memory.LocalScan)/2, 16<<20),
		regionBytes:      25 * config.Memory.GetBudgetBytes(),
		roundResultBytes: 2 << 20,
		maxLocalSources:  16,
		maxExtraTies:     2048,
	}
	q.forwardedQueries = fairqueue.New(fairqueue.Config{Capacity: maxForwardedQueriesPerCore * int64(sched.GetCoreCount())})
	q.reader = objectcache.NewReader(config.Bucket)
	q.indexes = objectcache.NewCache[*block.Index](q.reader, config.Memory)
	q.extents = objectcache.NewCache[[]byte](q.reader, config.Memory)
	q.selections = memory.NewCache[selectionKey, selection](config.Memory)
	q.densities = memory.NewCache[selectionKey, density](config.Memory)
	q.recordHeads = memory.NewCache[recordHeadKey, []byte](config.Memory)
	q.timelines = memory.NewCache[timelineKey, *logql.Timeline](config.Memory)
	q.metrics = newMetrics(q)
	q.snapshots = snapshot.NewReader(snapshot.Config{Catalog: config.Catalog, Logger: config.Logger, CountReplan: q.metrics.replans.Inc})

	for _, served := range procedures {
		served.register(q)
	}
	return q
}

// clampToRetention returns the part of timeRange that has not expired.
func (q *Querier) clampToRetention(tenant string, timeRange model.TimeRange) model.TimeRange {
	if retention := q.config.GetRetention(tenant); retention > 0 {
		timeRange.Min = max(timeRange.Min, q.config.Clock.GetEarliestTime().UnixNano()-int64(retention))
	}
	return timeRange
}
