// Package query connects the parts of one node's read path. docs/architecture.md describes them.
//
// # Caches
//
// Workers keep these in memory, beside parsed indexes. All describe immutable data, so none is ever invalidated.
//
//   - Decompressed records, while they are in use by tasks with 2 MiB of recent records.
//   - The sketches of the objects that the node has built, which are also in its disk cache.
//   - A sketch of another block's text, or of one label, after a few searches that found nothing in its cached frames.
//   - The aggregate of an object, if the query has few series and does not call now, and no deletion applies. It saves
//     the scan if the steps divide the object in the same way.
//   - The matches of a filtered count in an object of a slice, which save the scan for any steps.
//
// No answer depends on a cache: a disk that takes over 2 s is a miss, and a task that meets corrupt data is repeated
// from the bucket.
package query

import (
	"time"

	"cmp"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/clock"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/query/labels"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/metrics"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/worker"
	"ringlog/internal/ring"
	"ringlog/internal/storage/table"
	"ringlog/internal/transport"
)

// Config is the union of the configurations of the coordinator, the worker and the kinds of queries.
type Config struct {
	plan.Config
	Server    *transport.Server
	Records   worker.RecordReader
	Bucket    *bucket.Sharded
	DiskCache *diskcache.Cache
	// Tables and UsesTables are those of metrics.Config.
	Tables     *table.Service
	UsesTables func() bool
	// MaxSeries bounds the series of a metric query. The default is metrics.DefaultMaxSeries.
	MaxSeries int
	// MinReadHedgeDelay is that of worker.Config.
	MinReadHedgeDelay time.Duration
	// GetUnrecordedTimeCorrection is that of membership.Service. It may be nil.
	GetUnrecordedTimeCorrection func() *ring.TimeCorrection
}

// Services answer the queries that a node receives.
type Services struct {
	Logs    *logs.Service
	Metrics *metrics.Service
	Labels  *labels.Service
	// The other fields serve live tails.
	Coordinator *plan.Coordinator
	Catalog     *catalog.Catalog
	Clock       clock.Source
	Rings       ring.Provider
	// GetUnrecordedTimeCorrection is that of Config, and never nil.
	GetUnrecordedTimeCorrection func() *ring.TimeCorrection
	// GetClockLag reports no lag until a node sets it to clock.Clock.GetLag.
	GetClockLag func() clock.Lag
}

// New returns the services, and makes config.Server run the tasks of all nodes' queries.
func New(config Config) *Services {
	taskRunner := worker.New(worker.Config{
		Server: config.Server, Records: config.Records, Bucket: config.Bucket, DiskCache: config.DiskCache,
		Scheduler: config.Scheduler, Memory: config.Memory, Registerer: config.Registerer, MinReadHedgeDelay: config.MinReadHedgeDelay,
	})
	logs.RegisterProcedures(taskRunner)
	labels.RegisterProcedures(taskRunner)
	metricsConfig := metrics.Config{
		MaxSeries: config.MaxSeries, Memory: config.Memory, NewSum: labels.NewSum,
	}
	metricsConfig.Tables, metricsConfig.UsesTables, metricsConfig.Registerer = config.Tables, config.UsesTables, config.Registerer
	metrics.RegisterProcedures(taskRunner, metricsConfig)
	coordinator := plan.NewCoordinator(config.Config)
	metricService := metrics.NewService(coordinator, metricsConfig)
	metricService.RegisterSubqueries(config.Server)
	if config.GetUnrecordedTimeCorrection == nil {
		config.GetUnrecordedTimeCorrection = func() *ring.TimeCorrection { return nil }
	}
	logService := logs.NewService(coordinator)
	logService.RegisterPartitionTasks(config.Server)
	return &Services{
		Logs: logService, Labels: labels.NewService(coordinator, metricService), Metrics: metricService,
		Coordinator: coordinator, Catalog: config.Catalog, Clock: cmp.Or(config.Clock, clock.System),
		Rings: config.Rings, GetUnrecordedTimeCorrection: config.GetUnrecordedTimeCorrection, GetClockLag: func() clock.Lag { return clock.Lag{} },
	}
}
