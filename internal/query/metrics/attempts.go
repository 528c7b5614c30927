package metrics

import (
	"bytes"
	"context"
	"slices"

	"ringlog/internal/logql"
	"ringlog/internal/query/deduplicate"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/wire"
)

// This file compares whole attempts of pushes, in a cell with one key and one timestamp. Such a cell can only be divided into
// shards, each of which reads most blocks again, so a digest for each entry would make the work quadratic.
//
// An attempt is the entries of one origin and arrival. If all attempts of an origin have the same entries, one of them counts.
// The other origins are left to the comparison of single entries.

// getTieCell returns the part of the cell that its sources occupy, and whether their attempts are to be compared.
func (o overlay) getTieCell() (cell wire.Cell, isComparable bool) {
	cell = o.getOccupiedCell()
	isOneKey := bytes.Equal(cell.Keys.To, append(slices.Clip(cell.Keys.From), 0))
	return cell, isOneKey && cell.TimeRange.Min == cell.TimeRange.Max && o.shard.BitCount == 0 && len(o.shard.Origins) == 0
}

// aggregateAttempts adds the entries of cell to the leaf's partials, except for those of the origins that it returns.
func (c *cellQuery) aggregateAttempts(ctx context.Context, cell wire.Cell) (unequalOrigins []uint64, err error) {
	parts, err := c.listParts(ctx, cell, c.sources, stepListParts, nil)
	if err != nil || len(parts) == 0 {
		return nil, err
	}
	baseParts, err := c.listParts(ctx, cell, selectSources(c.base, cell), stepHashParts, deduplicate.ListOrigins(parts, 1))
	if err != nil {
		return nil, err
	}
	for index := range baseParts {
		baseParts[index].SourceIndex = deduplicate.BaseSource
	}
	parts = append(parts, baseParts...)
	// Only the origins with several parts need their lines.
	if shared := deduplicate.ListOrigins(parts, 2); len(shared) > 0 {
		hashed, err := c.listParts(ctx, cell, c.sources, stepHashParts, shared)
		if err != nil {
			return nil, err
		}
		parts = append(slices.DeleteFunc(parts, func(part deduplicate.SourcePart) bool {
			_, isShared := slices.BinarySearch(shared, part.Origin)
			return isShared && part.SourceIndex != deduplicate.BaseSource
		}), hashed...)
	}
	counted := make([][]deduplicate.PushPart, len(c.sources))
	if err := c.runStep(ctx, int64(deduplicate.PushPartBytes*len(parts)), func(func() error) error {
		unequalOrigins = deduplicate.SelectCountedParts(parts, counted)
		return nil
	}); err != nil {
		return nil, err
	}
	job, counted := newSparseJob(c.sources, counted)
	job.IsLight = c.isLight
	return unequalOrigins, c.aggregateParts(ctx, job, func(indexes []int, parameters *scanParameters) {
		parameters.Step, parameters.Cell = stepAggregateParts, cell
		parameters.Parts = deduplicate.EncodeParts(slices.Concat(getElements(counted, indexes)...))
	})
}

// aggregateParts adds the results of job to c.total, or none of them if a task fails. Each may have all series of a leaf, which no
// division of the cell would change, so it merges those as they arrive.
func (c *cellQuery) aggregateParts(ctx context.Context, job plan.Job[scanParameters, scanResult], prepare func([]int, *scanParameters)) error {
	total, isLeaf := c.total.(*logql.Partial)
	if !isLeaf || len(job.Sources) == 0 {
		batches, err := c.scatterTasks(ctx, job, prepare)
		if err != nil {
			return err
		}
		return c.mergeBatches(ctx, c.total, batches)
	}
	merged := c.newPartial()
	job.Prepare = c.newPrepareFunc(prepare)
	job.Collect = func(_ []int, _ *scanParameters, result *scanResult) error {
		previousBytes := merged.Size()
		if err := c.mergePartial(ctx, merged, result.Partial); err != nil {
			return err
		}
		c.heldBytes.Add(merged.Size() - previousBytes)
		return c.reserveMemory(merged.Size() - previousBytes)
	}
	if err := scatterScans(ctx, c.query, job); err != nil {
		return err
	}
	return c.updatePartials(ctx, merged.Size(), func() error { return total.Merge(merged) })
}

// listParts returns the parts of the shard in sources, or only those of the sorted origins if there are any.
func (c *cellQuery) listParts(ctx context.Context, cell wire.Cell, sources []plan.Source, listStep step, origins []uint64) ([]deduplicate.SourcePart, error) {
	job := plan.Job[scanParameters, scanResult]{Procedure: scanProcedure, Sources: sources, IsLight: listStep == stepListParts && c.isLight}
	batches, err := c.scatterTasks(ctx, job, func(_ []int, parameters *scanParameters) {
		parameters.Step, parameters.Cell, parameters.Shard.Origins = listStep, cell, origins
	})
	if err != nil {
		return nil, err
	}
	indexes := indexSources(sources)
	parts := make([]deduplicate.SourcePart, 0, countListedBytes(batches)/deduplicate.PushPartBytes)
	for _, batch := range batches {
		decoded, err := deduplicate.DecodeParts(batch.Parts)
		if err != nil {
			return nil, err
		}
		for _, part := range decoded {
			parts = append(parts, deduplicate.SourcePart{PushPart: part, SourceIndex: indexes[batch.sources[part.Source]]})
		}
	}
	return parts, nil
}
