package block

import (
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/prefetch"
)

// cursor is a position in a source.
type cursor struct {
	source Source
	// successors holds the sources after source that peekSuccessor has returned.
	successors []Source
	// frames is what the scan expects to read of each block.
	frames frameSet
	// index is the current block. The cursor is exhausted when it equals blockCount.
	index, blockCount int
	// block is nil until the current block is opened.
	block *Rows
	// keyBytes is the memory of the stream keys of block.
	keyBytes int64
	// rows is the unread part of the current span, and spans holds the later spans.
	rows  Span
	spans []Span
	// key and timestamp belong to the next entry or, while block is nil, are a lower bound on it.
	key       model.StreamKey
	timestamp int64
	// pushKey is the key of the cursor's heap item while it is at a timestamp that several sources have.
	pushKey pushKey
	// isWaiting is true while the cursor is in Iterator.waiting. nextWaiting links the other cursors that it represents there.
	isWaiting   bool
	nextWaiting *cursor
}

// hasBlock reports whether c is at a block. After the last block of a source, it moves c to the source's successor.
func (c *cursor) hasBlock() (bool, error) {
	for c.index == c.blockCount {
		successor, err := c.peekSuccessor(c.source, 0)
		if successor == nil || err != nil {
			return false, err
		}
		c.successors = slices.Delete(c.successors, 0, 1)
		if err := c.openSource(successor); err != nil {
			return false, err
		}
	}
	return true, nil
}

// peekSuccessor returns the source after previous, or nil. index is 0 for c.source, and grows by one with each successor.
func (c *cursor) peekSuccessor(previous Source, index int) (Source, error) {
	if index == len(c.successors) {
		successor, err := previous.getSuccessor()
		if successor == nil || err != nil {
			return nil, err
		}
		c.successors = append(c.successors, successor)
	}
	return c.successors[index], nil
}

func (c *cursor) openSource(source Source) (err error) {
	c.source, c.index = source, 0
	c.blockCount, err = source.open(c.frames)
	return err
}

// startBlock moves to the first span of the block that was just opened, and reports whether there is one.
func (c *cursor) startBlock() bool {
	c.spans = c.block.Spans
	// A merge of many sources would find the key columns evicted from the CPU cache at each later stream.
	c.block.buildKeys()
	return c.startSpan()
}

// releaseKeys frees the key table of the block that was just started, whose only selected stream has key. It decodes the
// whole block first, so that it can also free the fetched frames, which hold the encoded keys.
func (c *cursor) releaseKeys(key model.StreamKey) error {
	b := c.block
	if err := b.Load(PartIdentity | bodyParts); err != nil {
		return err
	}
	b.keys, b.keyBytes = keyTable{streamCount: b.keys.streamCount}, nil
	b.builtKeys[c.rows.Stream], c.key = key, key
	if section, isSection := c.source.(*SectionSource); isSection {
		section.close()
	}
	return nil
}

// startSpan moves to the next span of the open block, and reports whether there is one.
func (c *cursor) startSpan() bool {
	if len(c.spans) == 0 {
		return false
	}
	c.rows, c.spans = c.spans[0], c.spans[1:]
	c.key = c.block.GetKey(c.rows.Stream)
	c.timestamp = c.block.Timestamps[c.rows.From]
	return true
}

// prefetchRow starts to load the columns of the current row, and the next key. A wide merge has evicted them from the CPU cache
// since the previous stream of c.
func (c *cursor) prefetchRow() {
	b, row := c.block, c.rows.From
	prefetch.LoadElement(b.Levels, row)
	prefetch.LoadElement(b.pushIndexes, row)
	prefetch.LoadElement(b.positions, row)
	prefetch.LoadElement(b.occurrences, row)
	prefetch.LoadElement(b.lines.Offsets, row)
	prefetch.LoadElement(b.metadata.Offsets, row)
	prefetch.LoadElement(b.Timestamps, c.rows.To)
	if len(c.spans) > 0 {
		prefetch.LoadBytes(b.GetKey(c.spans[0].Stream))
	}
}
