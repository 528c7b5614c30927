package worker

import (
	"math/rand/v2"

	"ringlog/internal/block"
	"ringlog/internal/block/shred"
	"ringlog/internal/query/snapshot"
)

// A node has the sketches of the objects that it has built in its disk cache, and loads them when a search needs them. Its other
// blocks, such as all after a restart, get their sketches from searches. Objects are immutable, and deletions only remove lines, so
// no sketch is ever out of date.

// searchesPerSketch is the mean number of searches that find nothing in a block before one builds its sketch. That costs about as
// much as those searches did. A random choice needs no state, and divides the work among the queries.
const searchesPerSketch = 4

// getSketchList returns nil if the caches have no intact list of section.
func (t *Task) getSketchList(section *snapshot.Section) *block.SketchList {
	key := indexKey{section.Key, t.header.Tenant}
	list, isCached := t.worker.sketchLists.Get(key)
	if isCached || t.hasSeenCorruption {
		return list
	}
	data := t.worker.config.DiskCache.ReadSketches(section.Key)
	if data == nil {
		return nil
	}
	list, err := block.ParseSketchList(section.Summary, data)
	if err != nil {
		t.worker.config.DiskCache.Remove(section.Key)
		return nil
	}
	t.worker.sketchLists.Set(key, list, list.GetMemoryBytes()+indexOverheadBytes)
	return list
}

// sketchCache implements block.SketchCache for one scanner.
type sketchCache struct {
	task *Task
	// sections holds those of the task by key. It is built at the first use.
	sections map[string]*snapshot.Section
	// list belongs to listKey. A scan visits most blocks of an object in a row, and a full memory cache may not keep their list.
	listKey string
	list    *block.SketchList
}

func (c *sketchCache) GetSketch(key block.SketchKey) *shred.Sketch {
	if c.sections == nil {
		c.sections = make(map[string]*snapshot.Section, len(c.task.Sections))
		for _, section := range c.task.Sections {
			c.sections[section.Key] = section
		}
	}
	if key.Label == "" && key.Object != c.listKey {
		if c.listKey, c.list = key.Object, nil; c.sections[key.Object] != nil {
			c.list = c.task.getSketchList(c.sections[key.Object])
		}
	}
	if sketch := c.list.GetSketch(key); sketch != nil {
		return sketch
	}
	sketch, _ := c.task.worker.sketches.Get(key)
	return sketch
}

func (c *sketchCache) NeedsSketch(key block.SketchKey) bool {
	return rand.IntN(searchesPerSketch) == 0 && c.GetSketch(key) == nil
}

func (c *sketchCache) SetSketch(key block.SketchKey, sketch *shred.Sketch) {
	c.task.worker.sketches.Set(key, sketch, int64(len(key.Object)+len(key.Label))+sketch.GetMemoryBytes())
}
