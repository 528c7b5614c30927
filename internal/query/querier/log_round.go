package querier

import (
	"cmp"
	"context"
	"slices"
)

// minDirectScans is the number of scans in a round that may each return a whole result without a preview.
const minDirectScans = 2

// plannedScan is one task of a logSearch, over either records or blocks.
type plannedScan struct {
	// assignment has localWorker for records, whose holders the coordinator calls.
	assignment
	records *recordBatch
	blocks  []selectedBlock
	// preview holds the timestamps of a result that was too large to return, in result order.
	preview []int64
}

// runScans runs the scans of one round. After an error, the blocks of all of them are pending again.
//
// Each scan can find a whole result, so a round of 20 could send the coordinator 20 times what it keeps. A scan whose
// result exceeds its share therefore returns only a preview. The previews together show where the result ends, and the
// scans that have entries before that point run again with it as their bound.
func (s *logSearch) runScans(ctx context.Context, scans []*plannedScan) error {
	err := s.callScans(ctx, scans, s.bounds, len(scans) > minDirectScans && s.identities == nil)
	if err == nil {
		bounds := s.narrowByPreviews(scans)
		repeated := slices.DeleteFunc(slices.Clone(scans), func(scan *plannedScan) bool {
			return len(scan.preview) == 0 || !bounds.TimeRange.Contains(scan.preview[0])
		})
		err = s.callScans(ctx, repeated, bounds, false)
	}
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	for _, scan := range scans {
		if err != nil {
			s.pendingBlocks = append(s.pendingBlocks, scan.blocks...)
		} else if scan.records != nil {
			for _, record := range scan.records.records {
				s.scannedRecords[record.GetKey()] = true
			}
		}
	}
	return err
}

// narrowByPreviews returns the part of s.bounds that holds the result. Copies of an entry have one timestamp, so there
// are at least as many entries as distinct timestamps.
func (s *logSearch) narrowByPreviews(scans []*plannedScan) cell {
	var timestamps []int64
	for _, scan := range scans {
		timestamps = append(timestamps, scan.preview...)
	}
	if len(timestamps) == 0 {
		return s.bounds
	}
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	timestamps = append(timestamps, s.collector.listTimestamps()...)
	slices.SortFunc(timestamps, func(a, b int64) int { return s.direction.orient(cmp.Compare(a, b)) })
	bounds := cell{s.bounds.Keys, s.collector.narrow(s.bounds.TimeRange)}
	if timestamps = slices.Compact(timestamps); len(timestamps) >= s.collector.limit {
		bounds.TimeRange = s.direction.truncate(bounds.TimeRange, timestamps[s.collector.limit-1])
	}
	return bounds
}

// callScans merges the results of scans within bounds. If allowsPreviews is set, each scan may return an equal share of
// roundResultBytes plus a share by weight, and has its preview set otherwise.
func (s *logSearch) callScans(ctx context.Context, scans []*plannedScan, bounds cell, allowsPreviews bool) error {
	tasks, totalWeight := make([]assignment, len(scans)), int64(1)
	for index, scan := range scans {
		tasks[index], totalWeight = scan.assignment, totalWeight+scan.weight
	}
	return s.dispatchTasks(ctx, tasks, func(ctx context.Context, index, worker int) error {
		scan := scans[index]
		scan.worker = worker
		var maxResultBytes int64
		if allowsPreviews {
			share := 1/float64(len(scans)) + float64(scan.weight)/float64(totalWeight)
			maxResultBytes = int64(share*float64(s.sizes.roundResultBytes)) + 1
		}
		return s.callScan(ctx, scan, bounds, maxResultBytes)
	})
}

func (s *logSearch) callScan(ctx context.Context, scan *plannedScan, bounds cell, maxResultBytes int64) error {
	s.stateMutex.Lock()
	scan.blocks = s.removePastCutoff(scan.blocks)
	parameters := &entryParameters{
		Pipeline: s.pipeline, Cell: bounds, Direction: s.direction, Limit: s.collector.limit, Cutoff: s.collector.cutoff,
		Records: scan.records, MaxResultBytes: maxResultBytes, Identities: s.identities,
	}
	s.stateMutex.Unlock()
	parameters.Objects = groupBlocks(slices.DeleteFunc(slices.Clone(scan.blocks), func(selected selectedBlock) bool {
		return !bounds.TimeRange.Overlaps(selected.info.TimeRange)
	}))
	nodes := s.getCandidates(scan.worker)
	if scan.records != nil {
		nodes = scan.records.Holders
	} else if len(parameters.Objects) == 0 {
		return nil
	}
	s.addPlannedWeight(scan.weight)
	result, err := collectEntriesProcedure.call(ctx, s, nodes, parameters)
	if err != nil {
		return err
	}
	scan.preview = result.Preview
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	s.collector.merge(result.Collection)
	return s.reserveResultMemory(s.retainedBytes + s.collector.size)
}
