package worker

import "ringlog/internal/block"

// Every scan and merge of a query starts in this file, which omits deleted entries from all of them.
// The linter forbids block.NewScanner and block.Merge in other query code. Answers from label indexes, summaries and
// cached match lists need no scan, so each of those asks HasDeletions first.

// NewScanner is block.NewScanner for the sources of the task. The caller must call Close.
func (t *Task) NewScanner(options block.ScanOptions) *block.Scanner {
	options.LineCache = t.newLineCache(options.LineFilter != nil)
	options.Sketches, options.Bitmaps = &sketchCache{task: t}, t.worker.bitmaps
	options.Exclusions = t.exclusions
	if !t.hasSeenCorruption {
		options.FindLocal = func(key string, extents []block.Extent) uint32 {
			return t.worker.config.DiskCache.FindPresent(key, len(extents), func(index int) (offset, length int64) {
				return extents[index].Offset, extents[index].Length
			})
		}
	}
	return block.NewScanner(options)
}

// NewIterator is block.Merge for the sources of the task. The caller must call Close.
func (t *Task) NewIterator(sources []block.Source, options block.ScanOptions) *block.Iterator {
	options.Exclusions = t.exclusions
	return block.Merge(sources, options)
}
