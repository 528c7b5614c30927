package plan

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"ringlog/internal/catalog"
	"ringlog/internal/clock"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/query/control"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/version"
)

// DefaultTimeout is the default of Config.Timeout.
const DefaultTimeout = time.Minute

// Lister lists a tenant's unpublished data. *quorum.Client implements it.
type Lister interface {
	List(ctx context.Context, tenant string, timeRange model.TimeRange, maxRecords int, cursor quorum.Cursor) (quorum.Listing, error)
}

// Config configures a Coordinator.
type Config struct {
	// CountScannedBytes, unless it is nil, gets the processed bytes of each query that does not end with a server error.
	CountScannedBytes func(tenant string, byteCount int64)

	// Self is this node, whose worker Client must reach.
	Self    model.Peer
	Client  *transport.Client
	Peers   *peer.Nodes
	Rings   ring.Provider
	Lister  Lister
	Catalog *catalog.Catalog
	// PartitionLister serves partition tasks. UsesPartitionTasks, which may be nil, reports whether all nodes serve
	// them.
	PartitionLister    PartitionLister
	UsesPartitionTasks func() bool
	// MinRollupObjects is the number of objects that roll-ups must replace to be worth a further part of a scope. No result depends
	// on it, so tests lower it.
	MinRollupObjects int64
	// MaxListedObjects, unless it is 0, lowers the number of objects from which a scope is divided. No result depends on it either.
	MaxListedObjects int64
	// Versions decides which messages a query may use. The default allows those of version.FirstCluster.
	Versions *version.Gate
	// Clock defaults to clock.System.
	Clock clock.Source
	// GetRetention returns the age beyond which the tenant's entries are hidden, or 0 if there is none.
	GetRetention func(tenant string) time.Duration
	// GetDeletions returns the tenant's delete requests and stream retentions. It may be nil.
	GetDeletions func(tenant string) model.Deletions
	// Settings is the source of GetRetention. It is nil if that never changes.
	Settings  Settings
	Scheduler *sched.Scheduler
	Memory    *memory.Manager
	// MinHedgeDelay is the least time after which a task is late. The default is defaultMinHedgeDelay.
	MinHedgeDelay time.Duration
	// Timeout bounds a query.
	Timeout    time.Duration
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Coordinator starts the queries of one node. It is safe for concurrent use.
type Coordinator struct {
	config    Config
	snapshots *snapshot.Reader
	// taskLatency has the durations of the batches of all queries.
	taskLatency peer.Latency

	// partitionHandlers holds the handler of each procedure of partition tasks, by its ID.
	partitionHandlers map[uint16]func(context.Context, []byte) ([]byte, error)
	failureLog        rate.Sometimes

	partitionTasks               *prometheus.CounterVec
	phaseDuration                *prometheus.HistogramVec
	queries, tasks, messageBytes *prometheus.CounterVec
	queryDuration                *prometheus.HistogramVec
	redundantAttempts            *prometheus.CounterVec
	restarts                     prometheus.Counter
}

// NewCoordinator returns a coordinator. It starts no goroutine.
func NewCoordinator(config Config) *Coordinator {
	config.Clock = cmp.Or(config.Clock, clock.System)
	config.Versions = cmp.Or(config.Versions, version.NewGate(version.Supported))
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	config.MinHedgeDelay = cmp.Or(config.MinHedgeDelay, defaultMinHedgeDelay)
	factory := promauto.With(config.Registerer)
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "ringlog_querier_" + name, Help: help}
	}
	return &Coordinator{
		config: config, partitionHandlers: map[uint16]func(context.Context, []byte) ([]byte, error){},
		failureLog: rate.Sometimes{Interval: time.Second},
		snapshots: snapshot.NewReader(snapshot.Config{
			Catalog: config.Catalog, Memory: config.Memory, Logger: config.Logger,
			CountReplan: factory.NewCounter(describe("replans_total", "Snapshots taken because a source had disappeared.")).Inc,
		}),
		queries:      factory.NewCounterVec(describe("queries_total", "Queries that this node coordinated, by kind and HTTP status."), []string{"kind", "status"}),
		tasks:        factory.NewCounterVec(describe("sent_tasks_total", "Requests that this node's queries sent to workers."), []string{"kind"}),
		messageBytes: factory.NewCounterVec(describe("message_bytes_total", "Size of those requests and of their replies."), []string{"kind"}),
		queryDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "ringlog_querier_query_duration_seconds", Help: "Duration of queries.", Buckets: prometheus.ExponentialBuckets(0.005, 2, 14),
		}, []string{"kind"}),
		phaseDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "ringlog_querier_phase_duration_seconds",
			Help:    "Duration of the phases of queries and of partition tasks.",
			Buckets: prometheus.ExponentialBuckets(0.004, 4, 6),
		}, []string{"phase"}),
		partitionTasks: factory.NewCounterVec(describe("partition_tasks_total",
			"Attempts of partition tasks, by result."), []string{"result"}),
		redundantAttempts: factory.NewCounterVec(describe("redundant_attempts_total",
			"Hedged and retried task attempts, by cause."), []string{"cause"}),
		restarts: factory.NewCounter(describe("restarts_total", "Queries that restarted after waiting for result memory.")),
	}
}

// Request describes a query to Run.
type Request struct {
	// Kind labels the metrics.
	Kind, Tenant string
	// Text is the query or selector that each task compiles.
	Text string
	// ResultClass is memory.LogResult or memory.Aggregate.
	ResultClass memory.Class
	// Exclusions hides the streams that a label policy does not permit. It applies like the deletions of the tenant.
	Exclusions model.Deletions
}

// Run calls execute under the timeout. It calls it again, from the start, after a wait for result memory. That memory
// stays reserved until the response to the HTTP request of ctx is sent.
func (c *Coordinator) Run(ctx context.Context, request Request, execute func(context.Context, *Query) error) (wire.Statistics, error) {
	ctx, cancel := WithQueryDeadline(ctx, c.config.Timeout)
	defer cancel()
	var query *Query
	err := errOutdatedDeletions
	for errors.Is(err, errOutdatedDeletions) {
		query = &Query{
			coordinator: c, kind: request.Kind, tenant: request.Tenant, priority: control.GetPriority(ctx),
			compiledBytes: syntax.EstimateMemory(request.Text), startTime: time.Now(),
			deletions: c.GetDeletions(request.Tenant),
		}
		if len(request.Exclusions) > 0 {
			query.deletions = slices.Concat(query.deletions, request.Exclusions)
		}
		err = query.runWithRestarts(ctx, request.ResultClass, execute)
	}
	code := http.StatusOK
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		code = int(status.GetCode(err))
	}
	statistics := query.getStatistics()
	if code < http.StatusInternalServerError && c.config.CountScannedBytes != nil {
		c.config.CountScannedBytes(request.Tenant, statistics.ProcessedBytes)
	}
	c.queries.WithLabelValues(request.Kind, strconv.Itoa(code)).Inc()
	c.tasks.WithLabelValues(request.Kind).Add(float64(statistics.TaskCount))
	c.messageBytes.WithLabelValues(request.Kind).Add(float64(statistics.MessageBytes))
	c.queryDuration.WithLabelValues(request.Kind).Observe(statistics.ExecutionTime.Seconds())
	return statistics, err
}

// IsStale reports whether err is a *snapshot.StaleError.
func IsStale(err error) bool {
	_, isStale := errors.AsType[*snapshot.StaleError](err)
	return isStale
}
