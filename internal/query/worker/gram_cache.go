package worker

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"ringlog/internal/block"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/textsearch"
)

// In an incident, many searches for different IDs and rare texts cover the same minutes, and each opens every block to find no
// match. The texts never repeat, so no result can be cached. Instead, a block that several searches have scanned without a match
// gets a textsearch.GramFilter in the cache, which lets later searches skip it without a read.
//
// A filter has 25 to 70 bytes for a line of 1.5 KB, and building it costs as much as 10 to 100 searches of its block. So nothing is
// built for data that is searched rarely, a task builds a bounded amount, and no build reads the bucket. A filter only excludes
// blocks, so it stays valid when entries are deleted or expire. journal/decisions/shared-search-work.md has the measurements.

const (
	// A block gets a filter after minMissCount scans without a match, and one more for each rawBytesPerMiss of its size.
	minMissCount    = 4
	rawBytesPerMiss = 1 << 20
	// A scan of a block below minFilteredBlockBytes costs little more than its entry in the cache.
	minFilteredBlockBytes = 32 << 10
	// A task starts no further build after maxGramBuildBytes of lines, which bounds the delay of its search.
	maxGramBuildBytes      = 8 << 20
	gramEntryBytes         = 192
	gramBytesPerCheckpoint = 128 << 10
)

var (
	errNotCached    = errors.New("the disk cache lacks a frame of the block")
	emptyGramFilter = textsearch.NewGramFilter(0)
)

// gramEntry holds the filter of a block, or counts the scans without a match until it has one.
type gramEntry struct {
	filter    *textsearch.GramFilter
	missCount atomic.Int64
}

func getBlockKey(ref block.Ref) lineKey { return lineKey{ref.Object, ref.Info.Frames[0].Offset} }

// getTestableRequirement returns nil unless a GramFilter can exclude lines for lineFilter, which may be nil.
func getTestableRequirement(lineFilter block.LineFilter) textsearch.Requirement {
	if lineFilter == nil || emptyGramFilter.MayMatch(lineFilter.Requirement()) {
		return nil
	}
	return lineFilter.Requirement()
}

// NewBlockExcluder returns a function that is true only for a block in which no line passes lineFilter, which may be nil. Such a
// block counts as processed.
func (t *Task) NewBlockExcluder(lineFilter block.LineFilter) func(block.Ref) bool {
	requirement := getTestableRequirement(lineFilter)
	return func(ref block.Ref) bool {
		if requirement == nil || ref.Info.RawBytes < minFilteredBlockBytes {
			return false
		}
		entry, isCached := t.worker.grams.Get(getBlockKey(ref))
		if !isCached || entry.filter == nil || entry.filter.MayMatch(requirement) {
			return false
		}
		t.AddScanStats(block.Stats{LinesProcessed: ref.Info.EntryCount, BytesProcessed: ref.Info.RawBytes})
		return true
	}
}

// RecordMisses notes that a scan with lineFilter has found no row in refs, and builds the filters that are due.
func (t *Task) RecordMisses(ctx context.Context, lineFilter block.LineFilter, refs []block.Ref) error {
	if getTestableRequirement(lineFilter) == nil || t.hasSeenCorruption {
		return nil
	}
	for _, ref := range refs {
		// A filter without the deleted lines would be wrong after the deletion is canceled.
		if ref.Info.RawBytes < minFilteredBlockBytes || t.HasDeletions(ref.Object, ref.Info.TimeRange) {
			continue
		}
		entry, isCached := t.worker.grams.Get(getBlockKey(ref))
		if !isCached {
			entry = &gramEntry{}
			t.worker.grams.Set(getBlockKey(ref), entry, gramEntryBytes)
		}
		missCount := entry.missCount.Add(1)
		isDue := entry.filter == nil && missCount >= minMissCount+ref.Info.RawBytes/rawBytesPerMiss
		// The reset of the count keeps concurrent tasks from building the same filter.
		if isDue && t.gramBuildBytes < maxGramBuildBytes && entry.missCount.CompareAndSwap(missCount, 0) {
			t.gramBuildBytes += ref.Info.RawBytes
			if err := t.buildGramFilter(ctx, ref); err != nil && !errors.Is(err, errNotCached) {
				return err
			}
		}
	}
	return nil
}

func (t *Task) buildGramFilter(ctx context.Context, ref block.Ref) error {
	scanner := t.NewScanner(block.ScanOptions{
		TimeRange: ref.Info.TimeRange, SkipMetadata: true, SkipIdentity: true, Checkpoint: func() error { return t.Checkpoint(ctx) },
	})
	defer scanner.Close()
	return scanner.ScanBlocks([]block.Ref{ref}, t.fetchFromDiskCache, func(rows *block.Rows) error {
		if err := rows.Load(block.PartLines); err != nil {
			return err
		}
		filter, addedBytes := textsearch.NewGramFilter(ref.Info.RawBytes), 0
		for _, row := range rows.ListRows(nil) {
			line := rows.GetLine(row)
			filter.AddLine(line)
			if addedBytes += len(line); addedBytes >= gramBytesPerCheckpoint {
				if err := t.Checkpoint(ctx); err != nil {
					return err
				}
				addedBytes = 0
			}
		}
		filter.Compact()
		t.worker.grams.Set(getBlockKey(ref), &gramEntry{filter: filter}, gramEntryBytes+filter.GetMemoryBytes())
		return nil
	})
}

// fetchFromDiskCache is Fetch for the reads of one object, but fails with errNotCached instead of reading the bucket.
func (t *Task) fetchFromDiskCache(reads []block.Read) error {
	var ranges []diskcache.Range
	for _, read := range reads {
		ranges = append(ranges, diskcache.Range{Offset: read.Offset, Data: read.Data})
	}
	ranges = slices.DeleteFunc(ranges, func(cached diskcache.Range) bool { return len(cached.Data) == 0 })
	if len(ranges) > 0 && len(t.worker.config.DiskCache.Read(reads[0].Object, ranges)) > 0 {
		return errNotCached
	}
	return nil
}
