package worker

import (
	"context"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/query/snapshot"
)

// maxWholeSketchBytes is the size of a task's ID sketches up to which it fetches them whole. That takes no more requests than
// their pages do, and the search for the next ID then finds its pages in the disk cache.
const maxWholeSketchBytes = 4 << 20

// omitByIDSketches returns those of positions whose sections may have an entry for search, which may be nil.
func (t *Task) omitByIDSketches(ctx context.Context, search *block.IDSearch, positions []int) (kept []int, _ error) {
	if search == nil {
		return positions, nil
	}
	var totalBytes int64
	for _, position := range positions {
		totalBytes += t.Sections[position].IDSketch.Length
	}
	// Each round trip has the reads of the first sections.
	for len(positions) > 0 {
		var reads [][]block.Read
		for size := 0; len(reads) < len(positions) && size < maxWholeSketchBytes; {
			reads = append(reads, t.planSketchReads(search, t.Sections[positions[len(reads)]], totalBytes <= maxWholeSketchBytes))
			for _, read := range reads[len(reads)-1] {
				size += len(read.Data)
			}
		}
		if err := t.Fetch(ctx, slices.Concat(reads...)); err != nil {
			return nil, err
		}
		for index, position := range positions[:len(reads)] {
			if section := t.Sections[position]; len(reads[index]) == 0 || search.MaySelect(section.Summary, section.IDSketch, reads[index]) {
				kept = append(kept, position)
			}
			if err := t.Checkpoint(ctx); err != nil {
				return nil, err
			}
		}
		positions = positions[len(reads):]
	}
	return kept, nil
}

func (t *Task) planSketchReads(search *block.IDSearch, section *snapshot.Section, mayFetchWhole bool) (reads []block.Read) {
	whole, extents := section.IDSketch, search.ListPages(section.IDSketch)
	if len(extents) > 0 && mayFetchWhole &&
		t.worker.config.DiskCache.FindPresent(section.Key, 1, func(int) (offset, length int64) { return whole.Offset, whole.Length }) == 0 {
		extents = []block.Extent{whole}
	}
	for _, extent := range extents {
		reads = append(reads, block.Read{Object: section.Key, Offset: extent.Offset, Data: make([]byte, extent.Length)})
	}
	return reads
}
