package querier

import (
	"cmp"
	"context"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/memory"
	"ringlog/internal/model"
)

// estimateEntryCount returns the entries that a block has in timeRange, if they are spread evenly over its time.
func estimateEntryCount(info *block.Info, timeRange model.TimeRange) float64 {
	if !info.TimeRange.Overlaps(timeRange) {
		return 0
	}
	return float64(info.EntryCount) * getDuration(info.TimeRange.Intersect(timeRange)) / getDuration(info.TimeRange)
}

// estimateResultBytes returns the size of the result of objects, if the pipeline keeps all entries.
func (s *entryScan) estimateResultBytes(objects []objectBlocks) int64 {
	var entryCount, size float64
	for _, selected := range flattenBlocks(objects) {
		count := estimateEntryCount(selected.info, s.collector.narrow(s.options.TimeRange))
		entryCount, size = entryCount+count, size+count*float64(selected.info.RawBytes/selected.info.EntryCount+candidateOverheadBytes)
	}
	return int64(size * min(float64(s.collector.limit)/max(entryCount, 1), 1))
}

// previewHeads returns the first timestamps of objects, up to the limit and in result order. It reads no body, so the
// pipeline must keep all entries.
func (s *entryScan) previewHeads(ctx context.Context, objects []objectBlocks) ([]int64, error) {
	t, direction, limit := s.task, s.collector.direction, s.collector.limit
	reads, storedBytes := listPartReads(objects, false)
	if err := t.reserveMemory(ctx, memory.Scan, headExpansion*storedBytes); err != nil {
		return nil, err
	}
	reader := t.newBlockReader()
	if err := reader.fetchParts(ctx, reads); err != nil {
		return nil, err
	}
	if err := t.acquireCPU(ctx); err != nil {
		return nil, err
	}
	s.options.TimeRange = s.collector.narrow(s.options.TimeRange)
	scanner := block.NewHeadScanner(s.options, false)
	defer scanner.Close()
	var timestamps []int64
	admitted := s.options.TimeRange
	compact := func() {
		slices.SortFunc(timestamps, func(a, b int64) int { return direction.orient(cmp.Compare(a, b)) })
		if len(timestamps) >= limit {
			timestamps, admitted = timestamps[:limit], direction.truncate(admitted, timestamps[limit-1])
		}
	}
	for _, object := range objects {
		err := scanner.Scan(reader.newSource(ctx, object), func(columns block.Columns) error {
			first := columns.Timestamps[:min(limit, len(columns.Timestamps))]
			if direction == Backward {
				first = columns.Timestamps[len(columns.Timestamps)-len(first):]
			}
			for _, timestamp := range first {
				if admitted.Contains(timestamp) {
					timestamps = append(timestamps, timestamp)
				}
			}
			if len(timestamps) >= 2*limit {
				compact()
			}
			return nil
		})
		if err != nil {
			return nil, reader.explainError(err)
		}
	}
	compact()
	return timestamps, nil
}
