package worker

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block/shred"
	"ringlog/internal/memory"
)

// A sketch costs as much as a few searches of its block, so a block gets one after minExclusions searches that found nothing in
// it, plus fewer than exclusionSpread more. The spread divides the work among several queries.
const minExclusions, exclusionSpread = 2, 4

// sketchCache implements block.SketchCache. Objects are immutable, and deletions only remove lines, so no sketch is ever wrong.
type sketchCache struct {
	entries *memory.Cache[frameKey, *sketchEntry]
}

type sketchEntry struct {
	sketch *shred.Sketch
	// remainingExclusions is positive until the sketch is built.
	remainingExclusions atomic.Int64
}

func (c sketchCache) GetSketch(objectKey string, offset int64) *shred.Sketch {
	if entry, isCached := c.entries.Get(frameKey{objectKey, offset}); isCached {
		return entry.sketch
	}
	return nil
}

func (c sketchCache) RecordExclusion(objectKey string, offset int64) (needsSketch bool) {
	entry, isCached := c.entries.Get(frameKey{objectKey, offset})
	if !isCached {
		entry = &sketchEntry{}
		entry.remainingExclusions.Store(minExclusions + int64(xxh3.HashStringSeed(objectKey, uint64(offset))%exclusionSpread))
		c.entries.Set(frameKey{objectKey, offset}, entry, int64(len(objectKey)))
	}
	return entry.remainingExclusions.Add(-1) == 0
}

func (c sketchCache) SetSketch(objectKey string, offset int64, sketch *shred.Sketch) {
	size := int64(len(objectKey))
	if sketch != nil {
		size += sketch.GetMemoryBytes()
	}
	c.entries.Set(frameKey{objectKey, offset}, &sketchEntry{sketch: sketch}, size)
}
