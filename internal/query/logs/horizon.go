package logs

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/model"
)

// minHorizonBlocks is the number of blocks from which a pass over their heads saves more than it costs.
const minHorizonBlocks = 3

// scanToHorizon is scanUnits for a query without filters, whose heads show how far the result reaches.
//
// Blocks hold different streams over the same time. A scan that learned its cutoff as it went would rebuild the limit's worth
// of lines from the first block, half as many from the second, and so on, and discard most of them.
func (s *entryScan) scanToHorizon(ctx context.Context, units []scanUnit) error {
	if !s.keepsAllEntries {
		return s.scanUnits(ctx, units)
	}
	timeRange := s.options.TimeRange
	needed, err := s.narrowToHorizon(ctx, units)
	horizon := s.options.TimeRange
	if err == nil {
		err = s.scanUnits(ctx, needed)
	}
	if direction := s.collector.direction; err == nil && !horizon.ContainsRange(s.collector.narrow(timeRange)) {
		// Some of the rows before the horizon were copies.
		s.options.TimeRange = direction.startAt(timeRange, direction.reverse().getFirstTimestamp(horizon))
		err = s.scanUnits(ctx, units)
	}
	s.options.TimeRange = timeRange
	return err
}

// narrowToHorizon ends s.options.TimeRange at the last of the first Limit rows of the blocks among units. It returns the
// units that may have a row in that range.
func (s *entryScan) narrowToHorizon(ctx context.Context, units []scanUnit) ([]scanUnit, error) {
	var refs []block.Ref
	var unitIndexes []int
	for index, unit := range units {
		if unit.ref.Info != nil && s.collector.admits(unit.start) {
			refs = append(refs, unit.ref)
			unitIndexes = append(unitIndexes, index)
		}
	}
	if len(refs) < minHorizonBlocks {
		return units, nil
	}
	direction, timeRange := s.collector.direction, s.collector.narrow(s.options.TimeRange)
	scanner := s.task.NewScanner(block.ScanOptions{
		Selector: s.options.Selector, KeyRange: s.options.KeyRange, TimeRange: timeRange, SkipLines: true, SkipMetadata: true, SkipIdentity: true,
	})
	defer scanner.Close()
	first := firstTimestamps{direction: direction, limit: s.collector.Limit}
	for _, collected := range s.collector.Candidates {
		first.ranks = append(first.ranks, direction.getRank(collected.Entry.Timestamp))
	}
	firstByBlock := map[*block.Info]int64{}
	err := scanner.ScanBlocks(refs, s.task.NewFetchFunc(ctx), func(rows *block.Rows) error {
		if keepTimeRange(rows, timeRange); len(rows.Spans) > 0 {
			firstByBlock[refs[rows.Block].Info] = first.addRows(rows)
			timeRange = first.truncate(timeRange)
		}
		if next := rows.Block + 1; next < len(refs) && direction.startAt(timeRange, units[unitIndexes[next]].start.Timestamp).IsEmpty() {
			return errPastCutoff
		}
		return s.task.Checkpoint(ctx)
	})
	if err != nil && !errors.Is(err, errPastCutoff) {
		return nil, err
	}
	s.options.TimeRange = timeRange
	return slices.DeleteFunc(slices.Clone(units), func(unit scanUnit) bool {
		timestamp, hasRows := firstByBlock[unit.ref.Info]
		return unit.ref.Info != nil && (!hasRows || !timeRange.Contains(timestamp))
	}), nil
}

// getRank maps timestamps to numbers that ascend in direction d, and those back to timestamps.
func (d Direction) getRank(timestamp int64) int64 {
	if d == Backward {
		return ^timestamp
	}
	return timestamp
}

// firstTimestamps finds the last of the first limit timestamps in direction.
type firstTimestamps struct {
	direction Direction
	limit     int
	ranks     []int64
}

// addRows returns the first timestamp of the selected rows, of which there must be one.
func (f *firstTimestamps) addRows(rows *block.Rows) int64 {
	previousCount := len(f.ranks)
	for _, span := range rows.Spans {
		timestamps := rows.Timestamps[span.From:span.To]
		if excess := len(timestamps) - f.limit; excess > 0 && f.direction == Backward {
			timestamps = timestamps[excess:]
		}
		for _, timestamp := range timestamps[:min(len(timestamps), f.limit)] {
			f.ranks = append(f.ranks, f.direction.getRank(timestamp))
		}
	}
	return f.direction.getRank(slices.Min(f.ranks[previousCount:]))
}

// truncate returns the part of timeRange up to the last of the first timestamps, and forgets the other timestamps.
func (f *firstTimestamps) truncate(timeRange model.TimeRange) model.TimeRange {
	if len(f.ranks) < f.limit {
		return timeRange
	}
	partitionAt(f.ranks, f.limit-1)
	f.ranks = f.ranks[:f.limit]
	return f.direction.truncate(timeRange, f.direction.getRank(f.ranks[f.limit-1]))
}

// partitionAt is quickselect: it moves the value that sorting would put at index there, with no greater value before it.
func partitionAt(values []int64, index int) {
	for low, high := 0, len(values)-1; low < high; {
		pivot := values[low+rand.IntN(high-low+1)]
		left, right := low, high
		for left <= right {
			for values[left] < pivot {
				left++
			}
			for values[right] > pivot {
				right--
			}
			if left <= right {
				values[left], values[right] = values[right], values[left]
				left++
				right--
			}
		}
		if right < index {
			low = left
		}
		if index < left {
			high = right
		}
	}
}
