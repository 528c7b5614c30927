package metrics

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/wire"
)

// This file compares whole attempts of pushes, in a cell with one key and one timestamp. Such a cell can only be divided into
// shards, each of which reads most blocks again, so a digest for each entry would make the work quadratic.
//
// An attempt is the entries of one origin and arrival. If all attempts of an origin have the same entries, one of them counts.
// The other origins are left to the comparison of single entries.

// sourcePart is a pushPart on the coordinator.
type sourcePart struct {
	pushPart
	// source is an index in cellQuery.sources, or baseSource.
	source int
}

const baseSource = -1

// getTieCell returns the part of the cell that its sources occupy, and whether their attempts are to be compared.
func (o overlay) getTieCell() (cell wire.Cell, isComparable bool) {
	cell = o.cell
	cell.TimeRange = getTimeRange(o.sources).Intersect(cell.TimeRange)
	isOneKey := bytes.Equal(cell.Keys.To, append(slices.Clip(cell.Keys.From), 0))
	return cell, isOneKey && cell.TimeRange.Min == cell.TimeRange.Max && o.shard.BitCount == 0 && len(o.shard.Origins) == 0
}

// aggregateAttempts adds the entries of cell to the leaf's partials, except for those of the origins that it returns.
func (c *cellQuery) aggregateAttempts(ctx context.Context, cell wire.Cell) (unequalOrigins []uint64, err error) {
	parts, err := c.listParts(ctx, cell, c.sources, stepListParts, nil)
	if err != nil || len(parts) == 0 {
		return nil, err
	}
	baseParts, err := c.listParts(ctx, cell, selectSources(c.base, cell), stepHashParts, listOrigins(parts, 1))
	if err != nil {
		return nil, err
	}
	for index := range baseParts {
		baseParts[index].source = baseSource
	}
	parts = append(parts, baseParts...)
	// Only the origins with several parts need their lines.
	if shared := listOrigins(parts, 2); len(shared) > 0 {
		hashed, err := c.listParts(ctx, cell, c.sources, stepHashParts, shared)
		if err != nil {
			return nil, err
		}
		parts = append(slices.DeleteFunc(parts, func(part sourcePart) bool {
			_, isShared := slices.BinarySearch(shared, part.Origin)
			return isShared && part.source != baseSource
		}), hashed...)
	}
	counted := make([][]pushPart, len(c.sources))
	if err := c.runStep(ctx, int64(pushPartBytes*len(parts)), func(func() error) error {
		unequalOrigins = selectCountedParts(parts, counted)
		return nil
	}); err != nil {
		return nil, err
	}
	job, counted := newSparseJob(c.sources, counted)
	job.IsLight = c.isLight
	return unequalOrigins, c.aggregateParts(ctx, job, func(indexes []int, parameters *scanParameters) {
		parameters.Step, parameters.Cell = stepAggregateParts, cell
		parameters.Parts = encodeParts(slices.Concat(getElements(counted, indexes)...))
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
func (c *cellQuery) listParts(ctx context.Context, cell wire.Cell, sources []plan.Source, listStep step, origins []uint64) ([]sourcePart, error) {
	job := plan.Job[scanParameters, scanResult]{Procedure: scanProcedure, Sources: sources, IsLight: listStep == stepListParts && c.isLight}
	batches, err := c.scatterTasks(ctx, job, func(_ []int, parameters *scanParameters) {
		parameters.Step, parameters.Cell, parameters.Shard.Origins = listStep, cell, origins
	})
	if err != nil {
		return nil, err
	}
	indexes := make(map[plan.Source]int, len(sources))
	for index, source := range sources {
		indexes[source] = index
	}
	parts := make([]sourcePart, 0, countListedBytes(batches)/pushPartBytes)
	for _, batch := range batches {
		decoded, err := decodeParts(batch.Parts)
		if err != nil {
			return nil, err
		}
		for _, part := range decoded {
			parts = append(parts, sourcePart{part, indexes[batch.sources[part.Source]]})
		}
	}
	return parts, nil
}

// listOrigins returns, in ascending order, the origins that at least minCount of parts have.
func listOrigins(parts []sourcePart, minCount int) (selected []uint64) {
	origins := make([]uint64, len(parts))
	for index := range parts {
		origins[index] = parts[index].Origin
	}
	slices.Sort(origins)
	for index := minCount - 1; index < len(origins); index++ {
		if origins[index] == origins[index+1-minCount] {
			selected = append(selected, origins[index])
		}
	}
	return slices.Compact(selected)
}

// selectCountedParts appends to counted, by their sources, the parts of the overlay that count. It returns the origins for
// which parts cannot tell, in ascending order. It overwrites parts.
func selectCountedParts(parts []sourcePart, counted [][]pushPart) (unequalOrigins []uint64) {
	slices.SortFunc(parts, func(a, b sourcePart) int {
		return cmp.Or(cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.Arrival, b.Arrival), cmp.Compare(a.MinPosition, b.MinPosition), cmp.Compare(a.source, b.source))
	})
	for len(parts) > 0 {
		origin := parts[0].Origin
		count := countLeadingParts(parts, func(part *sourcePart) bool { return part.Origin == origin })
		attempt := selectAttempt(parts[:count])
		if attempt == nil {
			unequalOrigins = append(unequalOrigins, origin)
		}
		for _, part := range attempt {
			if part.source != baseSource {
				counted[part.source] = append(counted[part.source], part.pushPart)
			}
		}
		parts = parts[count:]
	}
	return unequalOrigins
}

func countLeadingParts(parts []sourcePart, isMatch func(*sourcePart) bool) (count int) {
	for count < len(parts) && isMatch(&parts[count]) {
		count++
	}
	return count
}

// selectAttempt takes the sorted parts of one origin. It returns disjoint parts that have all their entries and include those of
// the base, or nil if the attempts differ. Without a base, they are the earliest attempt.
//
// The records of an attempt divide its positions, so parts with one arrival and disjoint positions share no entry.
func selectAttempt(parts []sourcePart) (selected []sourcePart) {
	var selectedSum model.IdentitySum
	hasBase := false
	for len(parts) > 0 {
		count := countLeadingParts(parts, func(part *sourcePart) bool { return part.Arrival == parts[0].Arrival })
		// A record may have been flushed twice.
		attempt := slices.CompactFunc(parts[:count], func(a, b sourcePart) bool {
			return a.MinPosition == b.MinPosition && a.MaxPosition == b.MaxPosition && a.Sum == b.Sum
		})
		var sum model.IdentitySum
		for index, part := range attempt {
			if index > 0 && (part.Origin == 0 || part.MinPosition <= attempt[index-1].MaxPosition) {
				return nil
			}
			sum.Add(part.Sum)
		}
		isInBase := slices.ContainsFunc(attempt, func(part sourcePart) bool { return part.source == baseSource })
		if selected != nil && sum != selectedSum || isInBase && hasBase {
			return nil
		}
		if selected == nil || isInBase {
			selected, selectedSum, hasBase = attempt, sum, isInBase
		}
		parts = parts[count:]
	}
	return selected
}
