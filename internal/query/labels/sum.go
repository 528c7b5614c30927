package labels

import (
	"context"

	"ringlog/internal/block"
	"ringlog/internal/query/metrics"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/wire"
	"ringlog/internal/query/worker"
	"ringlog/internal/transport"
)

// This file computes statistics and volumes. The objects that share no entry are read like the sources of a union. Package
// metrics scans the other sources, and finds the copies in them.

// sumDistinctEntries sets set to the projection of the distinct entries of parameters.Cell.
func (s *Service) sumDistinctEntries(ctx context.Context, query *plan.Query, parameters *valueParameters, set *valueSet) error {
	encoded, err := transport.Marshal(parameters)
	if err != nil {
		return err
	}
	sum := valueSum{set, query}
	return s.metrics.ComputeSum(ctx, query, metrics.SumRequest{
		Scope: parameters.Cell, Parameters: encoded, Sum: sum,
		AddBase: func(ctx context.Context, base []plan.Source, update func(func() error) error) error {
			return scatterProjection(ctx, query, parameters, base, func(_ []int, result *valueResult) error {
				return update(func() error { return sum.addResult(*result) })
			})
		},
	})
}

// valueSum is the metrics.Sum of a query.
type valueSum struct {
	*valueSet
	query *plan.Query
}

func (s valueSum) Reset() { *s.valueSet = newValueSet() }

func (s valueSum) addResult(result valueResult) error {
	s.merge(result)
	return s.query.ReserveResult(s.size)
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
