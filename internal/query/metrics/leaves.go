package metrics

import (
	"context"

	"ringlog/internal/logql"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
)

// aggregateLeaves returns the aggregate of each leaf within request.retainedRange. The query's other aggregates take finishedBytes.
func (s *Service) aggregateLeaves(ctx context.Context, query *plan.Query, request Request, finishedBytes int64) (partials []*logql.Partial, _ error) {
	for index := range request.Query.Metric.Leaves() {
		name := request.getLeafName(index)
		name.IsReduced = request.Query.Metric.SupportsPasses()
		partial, err := s.aggregateLeaf(ctx, query, &request, name, finishedBytes)
		if err != nil {
			return nil, err
		}
		partials = append(partials, partial)
		finishedBytes += partial.Size()
		if err := query.ReserveResult(finishedBytes); err != nil {
			return nil, err
		}
	}
	return partials, nil
}

// aggregateLeavesInView is aggregateLeaves, but each entry is in the sources of all leaves or of none.
func (s *Service) aggregateLeavesInView(ctx context.Context, query *plan.Query, request Request, finishedBytes int64) (merged []*logql.Partial, _ error) {
	err := query.RunWithView(ctx, request.retainedRange, func(view *snapshot.View) error {
		for _, request.retainedRange = range view.DivideTimeRange() {
			var partials []*logql.Partial
			err := query.RepeatUntilConsistent(ctx, func() (err error) {
				partials, err = s.aggregateLeaves(ctx, query, request, finishedBytes+sumPartialSizes(merged))
				return err
			})
			for index := 0; index < len(merged) && err == nil; index++ {
				err = query.RunWithCPU(ctx, func(func() error) error { return partials[index].Merge(merged[index]) })
			}
			if err != nil {
				return err
			}
			merged = partials
		}
		return query.ReserveResult(finishedBytes + sumPartialSizes(merged))
	})
	return merged, err
}

func sumPartialSizes(partials []*logql.Partial) (size int64) {
	for _, partial := range partials {
		size += partial.Size()
	}
	return size
}
