package metrics

import (
	"cmp"
	"context"

	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
)

// aggregateLeaf returns the aggregate with name. The query's earlier leaves take finishedBytes.
func (s *Service) aggregateLeaf(ctx context.Context, query *plan.Query, request *Request, name leafName, finishedBytes int64) (*logql.Partial, error) {
	leaf := request.Query.Metric.Leaves()[name.Index]
	scope := wire.NewCell(leaf.Pipeline.Selector(), leaf.GetTimeRange(request.Steps).Intersect(request.retainedRange))
	// merged holds the parts that were scanned, and rolledUp the totals of roll-ups.
	var merged *logql.Partial
	var mergedBytes, rolledUpBytes int64
	mergePart := func(part *logql.Partial) (err error) {
		if merged == nil {
			merged, mergedBytes = part, part.Size()
			return nil
		}
		err = query.RunWithCPU(ctx, func(func() error) error { return merged.Merge(part) })
		mergedBytes = merged.Size()
		return cmp.Or(err, query.ReserveWorkingMemory(finishedBytes+mergedBytes+rolledUpBytes))
	}
	visitor := plan.ScopeVisitor{VisitPart: func(cell wire.Cell, tracker *snapshot.Tracker) error {
		part, err := s.aggregateLeafPart(ctx, query, tracker, leaf, name, cell, finishedBytes+mergedBytes+rolledUpBytes)
		if err != nil {
			return err
		}
		return mergePart(part)
	}}
	visitor.IsNeeded = SelectCountedObjects(leaf.DependsOnOrder())
	var rolledUp *logql.Partial
	if columns := leaf.Pipeline.Columns(); leaf.CountsColumns() && !columns.AllMetadata && len(request.Query.String()) <= maxRollupQueryBytes {
		rolledUp = leaf.NewPartial(name.Steps, s.config.getLeafLimits(&name, ctx.Err))
		rolledUp.SetFilters(name.Filters)
		visitor.Totals = &plan.TotalsQuery{
			Selector: leaf.Pipeline.Selector(), LabelNames: leaf.Pipeline.GetLabelNames(), MetadataNames: columns.MetadataNames,
			GetPaneEnd: rolledUp.GetPaneEnd,
			AddTotal: func(key model.StreamKey, timestamp int64, total *catalog.Total) error {
				if err := addEntryCounts(rolledUp, key, timestamp, total); err != nil || rolledUp.Size() == rolledUpBytes {
					return err
				}
				rolledUpBytes = rolledUp.Size()
				return query.ReserveWorkingMemory(finishedBytes + mergedBytes + rolledUpBytes)
			},
		}
	}
	err := query.VisitScope(ctx, scope, visitor)
	if err == nil && rolledUpBytes > 0 {
		err = mergePart(rolledUp)
	}
	return merged, err
}

// maxRollupQueryBytes bounds the stages that the coordinator evaluates for a service between two checkpoints.
const maxRollupQueryBytes = 4 << 10

func addEntryCounts(partial *logql.Partial, key model.StreamKey, timestamp int64, total *catalog.Total) (err error) {
	for level, count := range total.EntryCounts {
		if count > 0 && err == nil {
			err = partial.AddCount(key, model.Level(level), timestamp, count)
		}
	}
	return err
}
