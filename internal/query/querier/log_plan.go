package querier

import (
	"context"

	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
	"ringlog/internal/recovery"
)

// runRound scans the records among opened, selects the blocks of its sections, and scans the first pending blocks. It
// returns the number of blocks that were pending after the selection.
//
// The blocks that lie among the records are scanned beside them, since a round waits for its slowest node. Later blocks
// wait for the records, whose entries may put them past the cutoff.
func (s *logSearch) runRound(
	ctx context.Context, opened []pendingSource, sourceBytes, blockBytes int64,
) (selectedCount int, err error) {
	var records []*quorum.ListedRecord
	var sections []*snapshot.Section
	var lastRecordStart int64
	for _, source := range opened {
		if source.record != nil {
			records, lastRecordStart = append(records, source.record), source.firstTimestamp
		} else {
			sections = append(sections, source.section)
		}
	}
	bounds := cell{s.bounds.Keys, s.collector.narrow(s.bounds.TimeRange)}
	group, groupContext := recovery.NewGroup(ctx)
	group.Go(func() error { return s.runScans(groupContext, s.planRecordScans(records)) })
	group.Go(func() error {
		if err := s.selectBlocks(groupContext, bounds, sections); err != nil {
			return err
		}
		var scans []*plannedScan
		s.stateMutex.Lock()
		selectedCount = len(s.pendingBlocks)
		if len(records) > 0 {
			s.discardPastCutoff()
			scans = s.planBlockScans(min(s.countBlockBytesThrough(lastRecordStart), sourceBytes))
		}
		s.stateMutex.Unlock()
		return s.runScans(groupContext, scans)
	})
	if err := group.Wait(); err != nil {
		return 0, err
	}
	s.discardPastCutoff()
	if len(records) > 0 && len(s.pendingSources) > 0 && s.pendingSources[0].record != nil {
		// The next round's records have further blocks among them.
		return selectedCount, nil
	}
	return selectedCount, s.runScans(ctx, s.planBlockScans(blockBytes))
}

// selectBlocks makes the blocks of sections that overlap bounds pending.
func (s *logSearch) selectBlocks(ctx context.Context, bounds cell, sections []*snapshot.Section) error {
	group, ctx := s.newTaskGroup(ctx)
	for _, grouped := range s.batchSelections(sections, s.selector, true) {
		group.Go(func() error {
			spans, err := s.callSelectBlocks(ctx, s.selector, bounds, grouped, true)
			if err != nil {
				return err
			}
			selected, err := unpackSpans(spans, bounds)
			if err != nil {
				return err
			}
			s.stateMutex.Lock()
			defer s.stateMutex.Unlock()
			s.pendingBlocks = append(s.pendingBlocks, flattenBlocks(selected)...)
			for _, opened := range grouped.items {
				s.openedSections[opened.Key] = true
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *logSearch) planRecordScans(records []*quorum.ListedRecord) (scans []*plannedScan) {
	for _, grouped := range s.batchRecords(s.taken, records) {
		scans = append(scans, &plannedScan{assignment: assignment{localWorker, grouped.RawBytes}, records: grouped})
	}
	return scans
}

// planBlockScans removes the first budgetBytes of pending blocks, and returns their scans.
func (s *logSearch) planBlockScans(budgetBytes int64) (scans []*plannedScan) {
	var count int
	var size int64
	for ; count < len(s.pendingBlocks) && size < budgetBytes; count++ {
		size += s.pendingBlocks[count].info.RawBytes
	}
	isLocal := count <= s.sizes.maxLocalSources && size <= s.sizes.minScanBytes
	batches := makeBatches(s.pendingBlocks[:count], s.sizes.minScanBytes, func(pending selectedBlock) (int, int64) {
		weight := getScanWeight(pending.info.EntryCount, pending.info.RawBytes, true)
		if isLocal {
			return localWorker, weight
		}
		return s.getPreferredWorker(pending.objectKey, uint64(pending.info.Body.Offset/affinityBytes)), weight
	})
	s.pendingBlocks = s.pendingBlocks[count:]
	for _, grouped := range batches {
		scans = append(scans, &plannedScan{assignment: assignment{grouped.group, grouped.weight}, blocks: grouped.items})
	}
	return scans
}
