package metrics

import (
	"context"

	"ringlog/internal/logql"
	"ringlog/internal/logql/metric"
	"ringlog/internal/memory"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/worker"
)

// getPassBytes returns the size of the series of one pass, which a task and a query can each reserve without a long wait.
func (c Config) getPassBytes() int64 {
	return min(c.Memory.GetGuaranteedBytes(memory.Scan), c.Memory.GetIsolatedBytes(memory.Aggregate))
}

// typicalSeriesBytes is the memory of a series of an instant query in a partial.
const typicalSeriesBytes = 200

// getLeafLimits is getLimits for the partial with name. The operand of an aggregation is no result, so memory bounds its series.
func (c Config) getLeafLimits(name *leafName, checkpoint func() error) logql.Limits {
	limits := c.getLimits(checkpoint)
	if len(name.Filters) > 0 {
		limits.MaxSeries, limits.MaxBytes = 0, c.getPassBytes()
	} else if name.IsReduced && limits.MaxSeries >= DefaultMaxSeries {
		limits.MaxSeries = max(limits.MaxSeries, int(c.getPassBytes()/typicalSeriesBytes))
	}
	return limits
}

// evaluateInPasses answers a request for which evaluateWhole has returned a *metric.LimitError.
func (s *Service) evaluateInPasses(ctx context.Context, query *plan.Query, request *Request) (logql.Result, error) {
	// A wait for memory restarts the query, so it reserves that of a pass before the first one.
	if err := query.ReserveResult(s.config.getPassBytes()); err != nil {
		return logql.Result{}, err
	}
	slot, err := query.AcquireCPU(ctx)
	if err != nil {
		return logql.Result{}, err
	}
	defer slot.Release()
	limits := s.config.getLimits(func() error { return slot.Checkpoint(ctx) })
	limits.MaxBytes = s.config.getPassBytes()
	var vectorBytes, partialBytes int64
	limits.ReserveBytes = func(size int64) error {
		vectorBytes = size
		return query.ReserveWorkingMemory(vectorBytes + partialBytes)
	}
	loadLeaf := func(leafIndex int, filters []metric.SeriesFilter) (partial *logql.Partial, err error) {
		name := request.getLeafName(leafIndex)
		name.Filters = filters
		err = slot.RunBlocking(ctx, func() (err error) {
			partial, err = s.aggregateLeaf(ctx, query, request, name, vectorBytes)
			return err
		})
		if err == nil {
			partialBytes = partial.Size()
		}
		return partial, err
	}
	return request.Query.Metric.EvaluateInPasses(ctx, request.Steps, loadLeaf, limits)
}

// newPartial returns the empty result of the task.
func newTaskPartial(task *worker.Task, name *leafName, leaf *logql.Leaf, config Config, checkpoint func() error) *logql.Partial {
	limits := config.getLeafLimits(name, checkpoint)
	limits.ReserveLabels = task.ReserveLabels
	partial := leaf.NewPartial(name.Steps, limits)
	partial.SetFilters(name.Filters)
	return partial
}

// scatterScans is plan.Scatter, but fails with the *metric.LimitError of a task, whose type the error of an RPC would lose.
func scatterScans(ctx context.Context, query *plan.Query, job plan.Job[scanParameters, scanResult]) error {
	collect := job.Collect
	job.Collect = func(indexes []int, parameters *scanParameters, result *scanResult) error {
		if result.LimitMessage != "" {
			return metric.NewLimitError("%s", result.LimitMessage)
		}
		return collect(indexes, parameters, result)
	}
	return plan.Scatter(ctx, query, job)
}
