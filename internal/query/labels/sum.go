package labels

import (
	"context"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/query/metrics"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/query/worker"
	"ringlog/internal/transport"
)

// This file computes statistics and volumes. The objects that share no entry are read like the sources of a union. Package
// metrics scans the other sources, and finds the copies in them.

// sumDistinctEntries sets set to the projection of the distinct entries of parameters.Cell.
func (s *Service) sumDistinctEntries(ctx context.Context, query *plan.Query, parameters *valueParameters, selector model.Selector, set *valueSet) error {
	return query.VisitScope(ctx, parameters.Cell, plan.ScopeVisitor{
		Totals: newVolumeTotalsQuery(query, parameters, selector, set), IsNeeded: metrics.SelectCountedObjects(false),
		VisitPart: func(cell wire.Cell, tracker *snapshot.Tracker) error {
			partParameters, part := *parameters, newValueSet()
			partParameters.Cell = cell
			if err := s.sumPart(ctx, tracker, &partParameters, valueSum{&part, query, set.size}); err != nil {
				return err
			}
			if part.size > set.size {
				*set, part = part, *set
			}
			set.merge(part.getResult())
			return query.ReserveResult(set.size)
		},
	})
}

func (s *Service) sumPart(ctx context.Context, tracker *snapshot.Tracker, parameters *valueParameters, sum valueSum) error {
	encoded, err := transport.Marshal(parameters)
	if err != nil {
		return err
	}
	query := sum.query
	return s.metrics.ComputeSum(ctx, query, tracker, metrics.SumRequest{
		Scope: parameters.Cell, Parameters: encoded, Sum: sum,
		AddBase: func(ctx context.Context, base []plan.Source, cell wire.Cell, update func(func() error) error) error {
			cellParameters := *parameters
			cellParameters.Cell = cell
			return scatterProjection(ctx, query, &cellParameters, base, func(_ []int, result *valueResult) error {
				return update(func() error { return sum.addResult(*result) })
			})
		},
	})
}

// valueSum is the metrics.Sum of a query.
type valueSum struct {
	*valueSet
	query *plan.Query
	// finishedBytes is the memory of the sum of the earlier parts of the scope.
	finishedBytes int64
}

func (s valueSum) Reset() { *s.valueSet = newValueSet() }

func (s valueSum) addResult(result valueResult) error {
	s.merge(result)
	if err := s.query.ReserveResult(s.size); err != nil {
		return err
	}
	return s.query.ReserveWorkingMemory(s.finishedBytes + s.size)
}

func (s valueSum) MergeBinary(encoded []byte) error {
	var result valueResult
	if err := transport.Unmarshal(encoded, &result); err != nil {
		return err
	}
	return s.addResult(result)
}

// SubtractBinary leaves the streams and blocks, since another copy of each entry remains, and a copy stays in its block.
func (s valueSum) SubtractBinary(encoded []byte) error {
	var duplicates valueResult
	if err := transport.Unmarshal(encoded, &duplicates); err != nil {
		return err
	}
	for value, byteCount := range duplicates.Values {
		duplicates.Values[value] = -byteCount
	}
	return s.addResult(valueResult{Values: duplicates.Values, Stats: IndexStats{EntryCount: -duplicates.Stats.EntryCount, RawBytes: -duplicates.Stats.RawBytes}})
}

// NewSum is the metrics.SumFactory of statistics and volumes.
func NewSum(ctx context.Context, task *worker.Task, encoded []byte, cell wire.Cell) (metrics.RowAggregate, block.ScanOptions, error) {
	var parameters valueParameters
	if err := transport.Unmarshal(encoded, &parameters); err != nil {
		return nil, block.ScanOptions{}, err
	}
	parameters.Cell = cell
	return newValueScan(ctx, task, &parameters)
}

func (s *valueSet) Size() int64 { return s.size }

func (s *valueSet) MarshalBinary() ([]byte, error) { return transport.Marshal(s.getResult()) }
