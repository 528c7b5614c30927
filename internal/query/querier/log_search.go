package querier

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"

	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
)

const (
	// The first round opens sourceBytesPerEntry of sources, and scans blockBytesPerEntry of blocks, for each entry of the
	// limit.
	sourceBytesPerEntry = 32 << 10
	blockBytesPerEntry  = 4 << 10
	// maxSectionCost caps what a section counts toward a round, since opening it reads only its index.
	maxSectionCost = 32 << 20
	// minSectionFraction is the least part of a level-0 section that counts toward a round.
	minSectionFraction = 1.0 / 32
	minRoundSources    = 4
	// A round is at most maxRoundGrowth times as large as the previous one, and at most maxRoundBytes. After the second,
	// it is at least minRoundGrowth times as large.
	minRoundGrowth = 2
	maxRoundGrowth = 16
	maxRoundBytes  = 64 << 30
	// The first two rounds together are sized for secondRoundMargin times the limit, and each later one for laterRoundMargin.
	secondRoundMargin = 1.3
	laterRoundMargin  = 1.5
	// maxPendingBlocks is the number of selected blocks above which rounds stop opening more sources at a time.
	maxPendingBlocks = 4096
	// affinityBytes is the size of the parts of an object that have one preferred worker.
	affinityBytes = 2 << 20
)

// logSearch finds the first entries of a cell in rounds of growing size. A round opens the sources, and scans the
// blocks, whose bounds come first in the result order. Whatever lies past the collector's cutoff is never read.
type logSearch struct {
	*logQuery
	bounds cell
	// taken is the snapshot from which pendingSources was built.
	taken *snapshot.Snapshot
	// pendingSources is in the result order of the sources' first timestamps.
	pendingSources []pendingSource

	// stateMutex guards the remaining fields while tasks run.
	stateMutex sync.Mutex
	collector  collector
	// openedSections and scannedRecords hold the sources that need not be opened again.
	openedSections map[string]bool
	scannedRecords map[quorum.RecordKey]bool
	pendingBlocks  []selectedBlock
}

// pendingSource is a record or a section.
type pendingSource struct {
	record         *quorum.ListedRecord
	section        *snapshot.Section
	firstTimestamp int64
}

func newLogSearch(logs *logQuery, bounds cell, limit int) *logSearch {
	return &logSearch{
		logQuery: logs, bounds: bounds, openedSections: map[string]bool{}, scannedRecords: map[quorum.RecordKey]bool{},
		collector: collector{direction: logs.direction, limit: limit, maxExtraTies: logs.sizes.maxExtraTies},
	}
}

func (s *logSearch) run(ctx context.Context) (collection, error) {
	limit := int64(s.collector.limit)
	sourceBytes := min(limit*sourceBytesPerEntry, maxSectionCost)
	blockBytes := min(limit*blockBytesPerEntry, s.sizes.minScanBytes) * s.getWidth()
	for isFirstRound := true; ; {
		if latest := s.sources.GetSnapshot(); latest != s.taken {
			s.useSnapshot(latest)
		}
		s.discardPastCutoff()
		if len(s.pendingSources) == 0 && len(s.pendingBlocks) == 0 {
			return s.collector.collection, nil
		}
		var opened []pendingSource
		if len(s.pendingSources) > 0 && s.countBlockBytesThrough(s.pendingSources[0].firstTimestamp) < blockBytes {
			opened = s.takeSources(sourceBytes)
		}
		selectedCount, err := s.runRound(ctx, opened, sourceBytes, blockBytes)
		if err != nil {
			if err := s.sources.HandleFailure(ctx, s.taken, err); err != nil {
				return collection{}, err
			}
			continue
		}
		growth := s.computeGrowth(isFirstRound)
		blockBytes = min(int64(float64(blockBytes)*growth), maxRoundBytes)
		if len(opened) > 0 && selectedCount <= maxPendingBlocks {
			sourceBytes = min(int64(float64(sourceBytes)*growth), maxRoundBytes)
		}
		isFirstRound = false
	}
}

// getWidth returns the factor by which a wide shard needs more sections for the same entries, since those of its
// partitions overlap in time.
func (s *logSearch) getWidth() int64 { return int64(max(len(s.workers)/minWorkerCount, 1)) }

// computeGrowth returns the size of the next round over that of the last one. The next round is to find the missing
// entries at the rate seen so far, with a margin.
func (s *logSearch) computeGrowth(isFirstRound bool) float64 {
	if s.collector.cutoff != nil {
		return maxRoundGrowth / 2
	}
	factor := float64(s.collector.limit) / (float64(len(s.collector.Candidates)) + 0.5)
	if isFirstRound {
		return min(max(secondRoundMargin*factor-1, 1), maxRoundGrowth)
	}
	return min(max(laterRoundMargin*factor, minRoundGrowth), maxRoundGrowth)
}

// useSnapshot makes the unread sources of taken the pending ones. What was collected from other sources stays valid.
func (s *logSearch) useSnapshot(taken *snapshot.Snapshot) {
	s.taken, s.pendingSources = taken, s.pendingSources[:0]
	addSource := func(source pendingSource, timeRange model.TimeRange) {
		if timeRange = timeRange.Intersect(s.bounds.TimeRange); !timeRange.IsEmpty() {
			source.firstTimestamp = s.direction.getFirstTimestamp(timeRange)
			s.pendingSources = append(s.pendingSources, source)
		}
	}
	for _, record := range taken.Records {
		if !s.scannedRecords[record.GetKey()] {
			addSource(pendingSource{record: record}, record.TimeRange)
		}
	}
	for key, listed := range taken.Sections {
		if !s.openedSections[key] {
			addSource(pendingSource{section: listed}, listed.Summary.TimeRange)
		}
	}
	slices.SortFunc(s.pendingSources, func(a, b pendingSource) int {
		return s.direction.orient(cmp.Compare(a.firstTimestamp, b.firstTimestamp))
	})
	s.pendingBlocks = slices.DeleteFunc(s.pendingBlocks, func(pending selectedBlock) bool {
		if taken.Sections[pending.objectKey] != nil {
			return false
		}
		delete(s.openedSections, pending.objectKey)
		return true
	})
}

func (s *logSearch) getBlockPosition(pending selectedBlock) position {
	info := pending.info
	return s.direction.getBestPosition(info.TimeRange.Intersect(s.bounds.TimeRange), info.FirstKey, info.LastKey)
}

// discardPastCutoff removes the sources and blocks that cannot change the result, and sorts the blocks.
func (s *logSearch) discardPastCutoff() {
	admitted := s.collector.narrow(s.bounds.TimeRange)
	s.pendingSources = slices.DeleteFunc(s.pendingSources, func(source pendingSource) bool {
		return !admitted.Contains(source.firstTimestamp)
	})
	s.pendingBlocks = s.removePastCutoff(s.pendingBlocks)
	slices.SortFunc(s.pendingBlocks, func(a, b selectedBlock) int {
		return s.direction.orient(comparePositions(s.getBlockPosition(a), s.getBlockPosition(b)))
	})
}

func (s *logSearch) removePastCutoff(blocks []selectedBlock) []selectedBlock {
	return slices.DeleteFunc(blocks, func(pending selectedBlock) bool {
		return !s.collector.admits(s.getBlockPosition(pending))
	})
}

// countBlockBytesThrough returns the size of the pending blocks that start no later than timestamp.
func (s *logSearch) countBlockBytesThrough(timestamp int64) (size int64) {
	for _, pending := range s.pendingBlocks {
		if s.direction.orient(cmp.Compare(s.getBlockPosition(pending).Timestamp, timestamp)) > 0 {
			break
		}
		size += pending.info.RawBytes
	}
	return size
}

// takeSources removes and returns the first pending sources that cost budgetBytes.
func (s *logSearch) takeSources(budgetBytes int64) []pendingSource {
	minCount := max(minRoundSources, len(s.workers)/workersPerPartition)
	count := sort.Search(len(s.pendingSources), func(count int) bool {
		return count >= minCount && s.estimateCost(s.pendingSources[:count], s.pendingSources[count].firstTimestamp) >= budgetBytes
	})
	taken := s.pendingSources[:count]
	s.pendingSources = s.pendingSources[count:]
	return taken
}

// estimateCost returns what sources count toward a round that ends at lastTimestamp. A level-0 section spans the whole
// time between two flushes, so it counts only with its part before the end. It would otherwise displace the records
// beside it, and add rounds.
func (s *logSearch) estimateCost(sources []pendingSource, lastTimestamp int64) (cost int64) {
	window := s.direction.truncate(s.bounds.TimeRange, lastTimestamp)
	for _, source := range sources {
		switch listed := source.section; {
		case listed == nil:
			cost += source.record.RawBytes
		case listed.FirstKey == nil:
			fraction := getDuration(listed.Summary.TimeRange.Intersect(window)) / getDuration(listed.Summary.TimeRange)
			cost += min(int64(max(fraction, minSectionFraction)*float64(listed.Summary.RawBytes)), maxSectionCost/s.getWidth())
		default:
			cost += min(listed.Summary.RawBytes, maxSectionCost) / s.getWidth()
		}
	}
	return cost
}
