package metrics

import (
	"context"
	"errors"

	"ringlog/internal/block"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/query/worker"
)

// This file counts each entry once in a sum that another package defines, in place of a leaf's logql.Partial.

// RowAggregate is the aggregate of one task, on a worker.
type RowAggregate interface {
	// AddRows adds the selected rows. It deselects those that it ignores.
	AddRows(rows *block.Rows) error
	Size() int64
	MarshalBinary() ([]byte, error)
}

// SumFactory returns an empty aggregate for SumRequest.Parameters, and the options of its scan of cell.
type SumFactory func(ctx context.Context, task *worker.Task, parameters []byte, cell wire.Cell) (RowAggregate, block.ScanOptions, error)

// Sum is the total of the RowAggregates, on the coordinator. The order of additions and subtractions must not affect it.
type Sum interface {
	mergedAggregate
	// SubtractBinary removes a RowAggregate of duplicates.
	SubtractBinary(encoded []byte) error
	Reset()
}

// SumRequest describes a Sum over the distinct entries of Scope.
type SumRequest struct {
	Scope wire.Cell
	// Parameters is passed to Config.NewSum on the workers. It must not be empty.
	Parameters []byte
	Sum        Sum
	// AddBase adds the entries in cell of base, whose objects share none. It changes Sum only in a function that it
	// passes to update.
	AddBase func(ctx context.Context, base []plan.Source, cell wire.Cell, update func(func() error) error) error
}

// duplicateSum subtracts from a Sum what is merged into it.
type duplicateSum struct{ total Sum }

func (s duplicateSum) Size() int64                      { return 0 }
func (s duplicateSum) MergeBinary(encoded []byte) error { return s.total.SubtractBinary(encoded) }

// ComputeSum sets request.Sum from the sources of tracker, as part of query.
func (s *Service) ComputeSum(ctx context.Context, query *plan.Query, tracker *snapshot.Tracker, request SumRequest) error {
	for {
		request.Sum.Reset()
		l := s.newLeafQuery(query, tracker)
		l.sumParameters, l.isLight = request.Parameters, true
		l.total, l.duplicates = request.Sum, duplicateSum{request.Sum}
		l.addBase = func(ctx context.Context, objects []plan.Source, cell wire.Cell) error {
			return request.AddBase(ctx, objects, cell, func(update func() error) error { return l.updatePartials(ctx, 0, update) })
		}
		err := l.aggregateScope(ctx, request.Scope)
		if !errors.Is(err, errBaseReplaced) {
			return err
		}
	}
}
