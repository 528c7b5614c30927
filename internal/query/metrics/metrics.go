// Package metrics answers metric queries. Each source is aggregated on the node that has its bytes, without a merge, and
// each entry still counts once (I13). This package runs the round trips; package deduplicate decides which copies count.
//
// The sources of a leaf are divided in two. The base is objects that share no entry with each other: the checked ones, and
// each unchecked sorted run that is most of the data of its time. Workers aggregate it from summaries where they can, and
// otherwise from columns. All other sources are the overlay, which for a large tenant is the last few seconds.
//
// The overlay takes up to three round trips, while the base takes its one:
//
//  1. Workers aggregate the overlay, and list the fingerprints of the entries that pass the query's filters.
//  2. Workers return the digests of the candidates: the entries of the overlay whose fingerprints are in two of its sources,
//     and those of the base that a probe finds. Equal digests make a copy.
//  3. The workers of the overlay aggregate its duplicates, which the coordinator subtracts.
//
// A large tenant's tables replace steps 2 and 3 for its last minutes (table_count.go).
//
// No subtraction restores a first or last sample, or a counter's order. Those functions have no base and aggregate nothing in step 1. Their step 3
// aggregates everything but the duplicates.
//
// An overlay with too many fingerprints or copies for the coordinator's memory is divided into cells. All copies of an
// entry lie in one cell, so cells are independent. A cell with one key and one timestamp compares whole pushes first
// (attempts.go), and is divided into shards.
//
// The base is chosen once, from one manifest root. After a flush or a publication, the overlay is whatever the new snapshot
// has besides that base, checked or not, so no sum of the base is lost or repeated (T12). The tables need a base of their
// root, so for them the new checked objects join the base. The leaf starts again only if an object of its base has left the manifest.
//
// Such a replan can add entries. So a query with several leaves or passes takes all of its snapshots from one snapshot.View, and
// after a replan scans the time range of its records again. Passes start again altogether.
package metrics

import (
	"cmp"
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/logql"
	"ringlog/internal/logql/metric"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/control"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/status"
	"ringlog/internal/storage/table"
)

// DefaultMaxSeries is the default of Config.MaxSeries.
const DefaultMaxSeries = 100_000

const (
	// maxConcurrentCells overlaps the round trips of a large overlay.
	maxConcurrentCells = 4
	// maxCellBytes bounds the fingerprints of a cell, and also its digests.
	maxCellBytes = 64 << 20
)

// Config configures a Service, and the procedures of a worker.
type Config struct {
	// MaxSeries bounds the series of a result. Below the default, it also bounds those that a query aggregates without passes.
	MaxSeries int
	Memory    *memory.Manager
	// NewSum serves the tasks of ComputeSum.
	NewSum SumFactory
	// Tables serves the counts of large tenants while UsesTables returns true. Without UsesTables, it may be nil.
	Tables     *table.Service
	UsesTables func() bool
	Registerer prometheus.Registerer
}

func (c Config) getLimits(checkpoint func() error) logql.Limits {
	return logql.Limits{
		MaxSeries: cmp.Or(c.MaxSeries, DefaultMaxSeries), MaxBytes: c.Memory.GetMaxBytes(memory.Aggregate), Checkpoint: checkpoint,
	}
}

// Request asks for a range or instant evaluation.
type Request struct {
	Tenant string
	// Query must be a metric query.
	Query *logql.Query
	Steps logql.Steps
	// CurrentTime is the value of now in templates, in Unix nanoseconds. The default is the time of the call.
	CurrentTime int64
	// SkipsCachedResults makes the workers scan as at the first execution. They still cache their aggregates and matches.
	SkipsCachedResults bool
	// retainedRange is getTimeRange without the expired part, so that all leaves have one cutoff.
	retainedRange model.TimeRange
}

// Result is the answer to a Request.
type Result struct {
	logql.Result
	Statistics wire.Statistics
}

// Service coordinates metric queries. It is safe for concurrent use.
type Service struct {
	coordinator *plan.Coordinator
	config      Config
	// CellBytes is maxCellBytes, or less on a small node. No result depends on it, so tests lower it.
	CellBytes int64
	// MaxComparedObjects is the size of a base up to which a comparison replaces a wait for the tables. Tests lower it too.
	MaxComparedObjects int
	// FingerprintsPerFetch is the number of fingerprints that cost as much to send to a worker as the heads of an object
	// cost it to fetch. Tests lower it too.
	FingerprintsPerFetch int64
	// SubqueryEntries is the least number of compared entries that is worth a subquery. Tests lower it too.
	SubqueryEntries int64
	metrics         serviceMetrics
}

// NewService returns a service whose queries run on coordinator.
func NewService(coordinator *plan.Coordinator, config Config) *Service {
	cellBytes := min(config.Memory.GetMaxBytes(memory.Aggregate)/(4*maxConcurrentCells), maxCellBytes)
	return &Service{
		coordinator: coordinator, config: config, CellBytes: cellBytes, MaxComparedObjects: defaultMaxComparedObjects,
		FingerprintsPerFetch: defaultFingerprintsPerFetch, SubqueryEntries: defaultSubqueryEntries, metrics: newServiceMetrics(config.Registerer),
	}
}

// QueryMetric evaluates a metric query at each step of the request.
func (s *Service) QueryMetric(ctx context.Context, request Request) (result Result, err error) {
	metricPlan := request.Query.Metric
	if metricPlan == nil {
		return Result{}, status.Errorf(status.InvalidArgument, "expected a metric query, but this is a log query")
	}
	if err := request.Steps.Validate(); err != nil {
		return Result{}, err
	}
	if err := control.CheckWindows(ctx, metricPlan, request.Steps.End); err != nil {
		return Result{}, err
	}
	request.CurrentTime = cmp.Or(request.CurrentTime, s.coordinator.GetCurrentTime())
	description := plan.Request{Kind: "metric", Tenant: request.Tenant, Text: request.Query.String(), ResultClass: memory.Aggregate}
	description.Exclusions = request.Query.Exclusions
	original := request.Query
	request.Query = cmp.Or(original.PoolOperands(), original)
	needsPasses := false
	result.Statistics, err = s.coordinator.Run(ctx, description, func(ctx context.Context, query *plan.Query) (err error) {
		scope, err := s.coordinator.GetScope(ctx, request.Tenant, nil, request.getTimeRange())
		if err != nil {
			return err
		}
		request.retainedRange = scope.TimeRange
		result.Result, err = s.evaluateQuery(ctx, query, &request, &needsPasses)
		if errors.Is(err, metric.ErrEqualLabels) && request.Query != original {
			request.Query = original
			result.Result, err = s.evaluateQuery(ctx, query, &request, &needsPasses)
		}
		return err
	})
	return result, err
}

// evaluateQuery sets needsPasses if request exceeds the limits as a whole, so that a restart of the query does not try that again.
func (s *Service) evaluateQuery(ctx context.Context, query *plan.Query, request *Request, needsPasses *bool) (result logql.Result, err error) {
	if !*needsPasses {
		result, err = s.evaluateWhole(ctx, query, request)
		*needsPasses = metric.IsLimitError(err) && request.Query.Metric.SupportsPasses()
	}
	if *needsPasses {
		err = query.RunWithView(ctx, request.retainedRange, func(*snapshot.View) error {
			return query.RepeatUntilConsistent(ctx, func() (err error) {
				result, err = s.evaluateInPasses(ctx, query, request)
				return err
			})
		})
	}
	return result, err
}

// getTimeRange returns the smallest range that contains those of all leaves.
func (r *Request) getTimeRange() model.TimeRange {
	timeRange := model.EmptyTimeRange
	for _, leaf := range r.Query.Metric.Leaves() {
		timeRange = timeRange.Union(leaf.GetTimeRange(r.Steps))
	}
	return timeRange
}

func (r *Request) getLeafName(index int) leafName {
	return leafName{
		Query: r.Query.GetCanonical(r.CurrentTime), Index: index, Steps: r.Steps, SkipsCachedResults: r.SkipsCachedResults,
		HasCounterOrder: true,
	}
}

// evaluateWhole answers request with one aggregate for each leaf.
func (s *Service) evaluateWhole(ctx context.Context, query *plan.Query, request *Request) (result logql.Result, err error) {
	metricPlan := request.Query.Metric
	aggregate := s.aggregateLeaves
	if len(metricPlan.Leaves()) > 1 {
		aggregate = s.aggregateLeavesInView
	}
	partials, err := aggregate(ctx, query, *request, 0)
	if err != nil {
		return result, err
	}
	finishedBytes := sumPartialSizes(partials)
	err = query.RunWithCPU(ctx, func(checkpoint func() error) (err error) {
		limits := s.config.getLimits(checkpoint)
		limits.ReserveBytes = func(size int64) error { return query.ReserveWorkingMemory(finishedBytes + size) }
		result, err = metricPlan.Evaluate(ctx, request.Steps, partials, limits)
		return err
	})
	return result, err
}
