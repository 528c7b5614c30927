package metrics

import (
	"context"

	"ringlog/internal/logql"
	"ringlog/internal/logql/metric"
	"ringlog/internal/memory"
	"ringlog/internal/query/plan"
)

// getPassBytes returns the size of the series of one pass. One task may have them all, and can always reserve that much.
func (c Config) getPassBytes() int64 { return c.Memory.GetGuaranteedBytes(memory.Scan) }

// getPassLimits is getLimits for a leaf with filters. The series of a pass are not those of a result, so only memory bounds them.
func (c Config) getPassLimits(filters []metric.SeriesFilter, checkpoint func() error) logql.Limits {
	limits := c.getLimits(checkpoint)
	if len(filters) > 0 {
		limits.MaxSeries = 0
		limits.MaxBytes = c.getPassBytes()
	}
	return limits
}

// evaluateInPasses answers a request for which evaluateWhole has returned a *metric.LimitError. Each pass takes its own snapshot.
func (s *Service) evaluateInPasses(ctx context.Context, query *plan.Query, request *Request) (logql.Result, error) {
	// A wait for memory restarts the query, so it reserves that of the vectors and of a partial before the first pass.
	vectorBytes := s.config.getPassBytes()
	if err := query.ReserveResult(2 * vectorBytes); err != nil {
		return logql.Result{}, err
	}
	slot, err := query.AcquireCPU(ctx)
	if err != nil {
		return logql.Result{}, err
	}
	defer slot.Release()
	limits := s.config.getLimits(func() error { return slot.Checkpoint(ctx) })
	limits.MaxBytes = vectorBytes
	loadLeaf := func(leafIndex int, filters []metric.SeriesFilter) (partial *logql.Partial, peakBytes int64, err error) {
		err = slot.RunBlocking(ctx, func() error {
			finished, err := s.aggregateLeaf(ctx, query, request, leafIndex, filters, vectorBytes)
			if err == nil {
				partial = finished.total
				peakBytes = max(partial.Size(), finished.peakReplyBytes)
			}
			return err
		})
		return partial, peakBytes, err
	}
	return request.Query.Metric.EvaluateInPasses(ctx, request.Steps, loadLeaf, limits)
}

// newPartial returns the empty result of the task.
func (s *scanTask) newPartial(leaf *logql.Leaf, config Config, checkpoint func() error) *logql.Partial {
	name := &s.parameters.Leaf
	limits := config.getPassLimits(name.Filters, checkpoint)
	if len(name.Filters) > 0 && len(s.task.Sections) == 0 {
		limits.MaxBytes = config.Memory.GetGuaranteedBytes(memory.LocalScan)
	}
	partial := leaf.NewPartial(name.Steps, limits)
	partial.SetFilters(name.Filters)
	return partial
}

// checkLimits returns the *metric.LimitError that has ended the task of r, or nil.
func (r *scanResult) checkLimits() error {
	if r.LimitMessage == "" {
		return nil
	}
	return metric.NewLimitError("%s", r.LimitMessage)
}
