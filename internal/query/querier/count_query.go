package querier

import (
	"context"
	"maps"
	"slices"
	"sync"

	"ringlog/internal/query/snapshot"
	"ringlog/internal/recovery"
)

const (
	// maxSliceOverweight is the multiple of taskSizes.sliceBytes above which a slice is divided into cells instead.
	maxSliceOverweight = 3
	// slicesPerPlan bounds the slices whose spans are in memory at once.
	slicesPerPlan = 64
)

// countSlices counts the entries of scope by time slice. A worker keeps the timeline of each slice whose sources it had
// to deduplicate, so that a query which follows a moving range scans only the slices whose sources have changed. See
// journal/level-histogram.md.
func (s *leafScan) countSlices(ctx context.Context, scope cell) error {
	var taken *snapshot.Snapshot
	var sources []*sliceSource
	if err := s.sources.RunWithReplans(ctx, func(latest *snapshot.Snapshot) (err error) {
		taken = latest
		sources, err = s.listSliceSources(ctx, taken, scope)
		return err
	}); err != nil {
		return err
	}
	maxWeight := float64(s.sizes.sliceBytes)
	parts := newTimeSlice(alignTimeRange(scope.TimeRange), sources).divide(nil, scope.TimeRange, maxWeight)

	// Adjacent slices that are not cached form one range, so that its cells can be cut by key.
	var flushed, unflushed []timeSlice
	var uncacheable [][]timeSlice
	isAdjacent := false
	for _, slice := range parts {
		switch {
		case slice.isWithin(scope.TimeRange) && slice.weight <= maxSliceOverweight*maxWeight && slice.mayHaveCopies():
			isAdjacent = false
			if slice.hasRecords() {
				unflushed = append(unflushed, slice)
			} else {
				flushed = append(flushed, slice)
			}
		case isAdjacent:
			uncacheable[len(uncacheable)-1] = append(uncacheable[len(uncacheable)-1], slice)
		default:
			uncacheable, isAdjacent = append(uncacheable, []timeSlice{slice}), true
		}
	}
	group, ctx := recovery.NewGroup(ctx)
	group.SetLimit(2 + maxConcurrentRegions)
	// Each flush changes the sources of the slices that have records, so looking them up first would only add a round.
	group.Go(func() error { return s.scanSlices(ctx, taken, scope, unflushed) })
	group.Go(func() error { return s.countCacheableSlices(ctx, taken, scope, flushed) })
	for _, adjacent := range uncacheable {
		group.Go(func() error { return s.aggregateRegions(ctx, coverSlices(scope, adjacent), false) })
	}
	return group.Wait()
}

// coverSlices returns the part of scope from the first to the last of parts.
func coverSlices(scope cell, parts []timeSlice) cell {
	scope.TimeRange = scope.TimeRange.Intersect(parts[0].timeRange.Union(parts[len(parts)-1].timeRange))
	return scope
}

// listSliceSources returns the records of taken that overlap scope, and those of its sections that also have a selected block.
func (s *leafScan) listSliceSources(ctx context.Context, taken *snapshot.Snapshot, scope cell) ([]*sliceSource, error) {
	sections := slices.DeleteFunc(slices.Collect(maps.Values(taken.Sections)), func(listed *snapshot.Section) bool {
		return !listed.Summary.TimeRange.Overlaps(scope.TimeRange)
	})
	densities, err := s.getDensities(ctx, s.selector, sections)
	if err != nil {
		return nil, err
	}
	sources := make([]*sliceSource, 0, len(sections)+len(taken.Records))
	for index, listed := range sections {
		if densities[index].EntryCount > 0 {
			sources = append(sources, newSectionSliceSource(listed, densities[index]))
		}
	}
	for _, record := range taken.Records {
		if record.TimeRange.Overlaps(scope.TimeRange) {
			sources = append(sources, newRecordSliceSource(record))
		}
	}
	return sources, nil
}

func (s *leafScan) getSliceWorker(slice timeSlice) int {
	return s.getPreferredWorker(formatSelector(s.selector), slice.getAffinityKey())
}

// countCacheableSlices asks each worker once for all of its slices, and then scans the slices that are missing.
func (s *leafScan) countCacheableSlices(ctx context.Context, taken *snapshot.Snapshot, scope cell, parts []timeSlice) error {
	var mutex sync.Mutex
	isCounted := map[int64]bool{}
	group, groupContext := s.newTaskGroup(ctx)
	for _, grouped := range makeBatches(parts, 1, func(slice timeSlice) (int, int64) { return s.getSliceWorker(slice), 0 }) {
		group.Go(func() error {
			parameters := &timelineParameters{Pipeline: s.pipeline, Steps: s.steps}
			for _, slice := range grouped.items {
				parameters.Slices = append(parameters.Slices, slice.getKey())
			}
			result, err := countTimelinesProcedure.call(groupContext, s, s.getCandidates(grouped.group), parameters)
			if err != nil {
				return err
			}
			mutex.Lock()
			for _, start := range result.SliceStarts {
				isCounted[start] = true
			}
			mutex.Unlock()
			return s.mergePartial(groupContext, result.Partial)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return s.scanSlices(ctx, taken, scope, slices.DeleteFunc(parts, func(slice timeSlice) bool { return isCounted[slice.timeRange.Min] }))
}

// scanSlices runs one cell for each of parts, on the worker that keeps its timeline or is to build it.
func (s *leafScan) scanSlices(ctx context.Context, taken *snapshot.Snapshot, scope cell, parts []timeSlice) error {
	group, ctx := recovery.NewGroup(ctx)
	group.SetLimit(maxConcurrentRegions)
	for chunk := range slices.Chunk(parts, slicesPerPlan) {
		group.Go(func() error { return s.scanSliceChunk(ctx, taken, scope, chunk) })
	}
	return group.Wait()
}

func (s *leafScan) scanSliceChunk(ctx context.Context, taken *snapshot.Snapshot, scope cell, parts []timeSlice) error {
	narrowed := narrowSnapshot(taken, parts)
	spans, footprints, planError := s.listFootprints(ctx, narrowed, coverSlices(scope, parts), false)
	if planError != nil {
		if err := s.sources.HandleFailure(ctx, taken, planError); err != nil {
			return err
		}
	}
	group, ctx := s.newTaskGroup(ctx)
	for _, slice := range parts {
		bounds := cell{scope.Keys, slice.timeRange}
		if planError != nil {
			group.Go(func() error { return s.countSlices(ctx, bounds) })
			continue
		}
		s.addPlannedWeight(int64(slice.weight))
		planned := s.newCellParameters(narrowed, spans, newPart(bounds, footprints), false)
		planned.Slice = new(slice.getKey())
		planned.MemoryBytes += int64(slice.weight) / entryWeight * timelineEntryBytes
		group.Go(func() error { return s.runCell(ctx, taken, planned, s.getSliceWorker(slice)) })
	}
	return group.Wait()
}
