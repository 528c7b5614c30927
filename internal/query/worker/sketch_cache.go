package worker

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block"
	"ringlog/internal/block/shred"
	"ringlog/internal/memory"
)

// A sketch costs as much as a few searches of its block, so a block gets one after minSearches searches that it might have
// saved, plus fewer than searchSpread more. The spread divides the work among several queries.
const minSearches, searchSpread = 2, 4

// sketchCache implements block.SketchCache. Objects are immutable, and deletions only remove lines, so no sketch is ever wrong.
type sketchCache struct {
	entries *memory.Cache[block.SketchKey, *sketchEntry]
}

type sketchEntry struct {
	sketch *shred.Sketch
	// remainingSearches is positive until the sketch is built.
	remainingSearches atomic.Int64
}

func (c sketchCache) GetSketch(key block.SketchKey) *shred.Sketch {
	if entry, isCached := c.entries.Get(key); isCached {
		return entry.sketch
	}
	return nil
}

func (c sketchCache) RecordSearch(key block.SketchKey) (needsSketch bool) {
	entry, isCached := c.entries.Get(key)
	if !isCached {
		entry = &sketchEntry{}
		entry.remainingSearches.Store(minSearches + int64(xxh3.HashStringSeed(key.Object, uint64(key.Offset))%searchSpread))
		c.entries.Set(key, entry, int64(len(key.Object)+len(key.Label)))
	}
	return entry.remainingSearches.Add(-1) == 0
}

func (c sketchCache) SetSketch(key block.SketchKey, sketch *shred.Sketch) {
	size := int64(len(key.Object) + len(key.Label))
	if sketch != nil {
		size += sketch.GetMemoryBytes()
	}
	c.entries.Set(key, &sketchEntry{sketch: sketch}, size)
}
