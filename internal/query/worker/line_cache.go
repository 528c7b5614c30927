package worker

import (
	"bytes"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
)

const (
	// A large tenant's level-0 object lasts for some seconds, in which every search of the tenant decompresses it. That costs
	// more than a scan of all parts of the last minutes. So its lines stay in memory for cachedLinesLifetime.
	cachedLinesLifetime = 15 * time.Second
	// maxCachedSectionAge keeps a backlog, which would not fit, out of the cache.
	maxCachedSectionAge = time.Minute
)

type lineKey struct {
	objectKey string
	offset    int64
}

// lineCache is one task's view of the worker's cache.
type lineCache struct {
	lines       *memory.Cache[lineKey, []byte]
	isCacheable map[string]bool
}

// newLineCache returns nil if no section of the task is cacheable.
func (t *Task) newLineCache() block.LineCache {
	cache := lineCache{t.worker.lines, map[string]bool{}}
	minTimestamp := time.Now().Add(-maxCachedSectionAge).UnixNano()
	for _, section := range t.Sections {
		if section.Summary.TimeRange.Max >= minTimestamp && catalog.IsLevel0Key(section.Key) {
			cache.isCacheable[section.Key] = true
		}
	}
	if len(cache.isCacheable) == 0 {
		return nil
	}
	return cache
}

func (c lineCache) GetLines(objectKey string, offset int64) []byte {
	lines, _ := c.lines.Get(lineKey{objectKey, offset})
	return lines
}

func (c lineCache) OfferLines(objectKey string, offset int64, lines []byte) {
	if key := (lineKey{objectKey, offset}); c.isCacheable[objectKey] {
		c.lines.Set(key, bytes.Clone(lines), int64(len(lines)))
		time.AfterFunc(cachedLinesLifetime, func() { c.lines.Invalidate(key) })
	}
}
