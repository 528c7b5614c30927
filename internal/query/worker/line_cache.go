package worker

import (
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
)

// A large tenant's level-0 object lasts for some seconds, in which every search of a service decompresses that service's blocks.
// That costs more than a scan of its parts of the last minutes, so the lines stay in memory. Filling new memory costs as much
// as decompressing, and most blocks are searched only once, so it is the second search of a block that caches it.

// maxCachedSectionAge keeps a backlog, which would not fit, out of the cache.
const maxCachedSectionAge = time.Minute

type frameKey struct {
	objectKey string
	offset    int64
}

// lineCache is one scan's view of the worker's cache.
type lineCache struct {
	// lines is nil for a block that has been searched once.
	lines       transientCache[frameKey, []byte]
	isCacheable map[string]bool
}

// newLineCache returns nil if no section of the task can be cached. A scan without a line filter adds nothing: it reads a few
// rows of blocks that the next one does not need.
func (t *Task) newLineCache(hasLineFilter bool) block.LineCache {
	cache := lineCache{t.worker.lines, map[string]bool{}}
	minTimestamp := time.Now().Add(-maxCachedSectionAge).UnixNano()
	for _, section := range t.Sections {
		if section.Summary.TimeRange.Max >= minTimestamp && catalog.IsLevel0Key(section.Key) {
			cache.isCacheable[section.Key] = hasLineFilter
		}
	}
	if len(cache.isCacheable) == 0 {
		return nil
	}
	return cache
}

func (c lineCache) GetLines(objectKey string, offset int64) []byte {
	lines, _ := c.lines.getValue(frameKey{objectKey, offset})
	return lines
}

func (c lineCache) RecordMiss(objectKey string, offset int64) (needsLines bool) {
	if !c.isCacheable[objectKey] {
		return false
	}
	_, wasSearched := c.lines.getValue(frameKey{objectKey, offset})
	if !wasSearched {
		c.SetLines(objectKey, offset, nil)
	}
	return wasSearched
}

func (c lineCache) SetLines(objectKey string, offset int64, lines []byte) {
	c.lines.setValue(frameKey{objectKey, offset}, lines, int64(len(objectKey)+cap(lines)))
}
