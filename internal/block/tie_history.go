package block

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"ringlog/internal/model"
)

// positionsPerPushKey is the number of entries of one push and timestamp that a batch does not divide.
const positionsPerPushKey = 1 << 13

// pushKey orders the entries of one timestamp by Arrival, Origin and a range of Position, as model.CompareEntries does.
type pushKey [20]byte

func getPushKey(b *Rows, row uint32) (key pushKey) {
	push := &b.pushes[b.pushIndexes[row]]
	binary.BigEndian.PutUint64(key[:], uint64(push.arrival)^1<<63)
	binary.BigEndian.PutUint64(key[8:], push.origin)
	binary.BigEndian.PutUint32(key[16:], uint32(b.positions[row])/positionsPerPushKey)
	return key
}

// tieHistory lets a merge take any number of entries on one timestamp in batches. A copy may arrive long after the first
// one, so the history records in advance which blocks hold the entries of each origin. If several sources have an origin, the
// merge reads those blocks again, once for all batches, to find the first and the last arrival of its entries.
type tieHistory struct {
	// origins is nil unless a further batch of the current timestamp follows.
	origins map[uint64]*tieOrigin
	// blocks holds those of each cursor consecutively, in the cursor's order.
	blocks []tieBlock
	// comparedBlockCount is the number of blocks that compareAttempts has read.
	comparedBlockCount int
	// evictable holds the origins with a large tieOrigin.entries, and evictableEntryCount is the sum of these lengths.
	evictable           []*tieOrigin
	evictableEntryCount int
}

// tieBlock locates a block with rows at the current stream and timestamp.
type tieBlock struct {
	cursor *cursor
	source Source
	index  int
}

func loadEntry(b *Rows, row uint32) (model.Entry, error) {
	var entries [1]model.Entry
	parts := b.scanner.options.getEntryParts() | PartIdentity | bodyParts
	err := b.Load(parts)
	if err == nil {
		b.fillEntries(entries[:], row, parts)
	}
	return entries[0], err
}

// applyTieHistory removes from it.ties the copies of earlier batches' entries, and gives the rest the arrivals of their
// copies in later batches.
func (it *Iterator) applyTieHistory(hasMore bool) (err error) {
	if it.tieHistory.origins == nil {
		if !hasMore {
			return nil
		}
		err = it.buildTieHistory()
	}
	if err == nil {
		err = it.dropLaterCopies()
	}
	if !hasMore {
		it.tieHistory = tieHistory{}
	}
	return err
}

// buildTieHistory records the blocks of the first batch, and all later ones with the current stream and timestamp.
func (it *Iterator) buildTieHistory() error {
	it.tieHistory = tieHistory{origins: map[uint64]*tieOrigin{}}
	opened := map[*cursor][]*Rows{}
	for _, b := range it.consumed {
		opened[b.cursor] = append(opened[b.cursor], b)
	}
	for index := range it.cursors {
		c := &it.cursors[index]
		if c.block != nil {
			opened[c] = append(opened[c], c.block)
		}
		for _, b := range opened[c] {
			if _, err := it.recordTieBlock(c, b); err != nil {
				return err
			}
		}
		if c.index < c.blockCount && c.timestamp <= it.tieTimestamp && bytes.Equal(c.key, it.run.Key) {
			if err := it.recordUnopenedBlocks(c); err != nil {
				return err
			}
		}
	}
	return nil
}

// recordUnopenedBlocks records the blocks of c that it has not opened yet, up to the end of the current timestamp.
func (it *Iterator) recordUnopenedBlocks(c *cursor) (err error) {
	source, index, blockCount := c.source, c.index, c.blockCount
	if c.block != nil {
		if isLast, _ := it.visitTies(c.block, func(uint32) error { return nil }); isLast {
			return nil
		}
		index++
	}
	for successorIndex, isLast := 0, false; err == nil && !isLast; {
		if index == blockCount {
			if source, err = c.peekSuccessor(source, successorIndex); source == nil || err != nil {
				return err
			}
			successorIndex, index = successorIndex+1, 0
			blockCount, err = source.open(c.frames)
			continue
		}
		if info := source.getInfo(index); info.FirstKey != nil &&
			cmp.Or(bytes.Compare(info.FirstKey, it.run.Key), cmp.Compare(info.TimeRange.Min, it.tieTimestamp)) > 0 {
			return nil
		}
		err = it.visitTieBlock(source, index, func(b *Rows) (err error) {
			isLast, err = it.recordTieBlock(c, b)
			return err
		})
		index++
	}
	return err
}

// recordTieBlock adds b to the history, and reports whether it has an entry after the current stream and timestamp.
func (it *Iterator) recordTieBlock(c *cursor, b *Rows) (isLast bool, _ error) {
	history := &it.tieHistory
	blockIndex, lastOrigin := int32(-1), uint64(0)
	return it.visitTies(b, func(row uint32) error {
		if err := b.Load(PartIdentity); err != nil {
			return err
		}
		value := b.getPush(row).origin
		if blockIndex < 0 {
			blockIndex = int32(len(history.blocks))
			history.blocks = append(history.blocks, tieBlock{c, b.source, b.Block})
		} else if value == lastOrigin {
			return nil
		}
		lastOrigin = value
		switch origin := history.origins[value]; {
		case origin == nil:
			history.origins[value] = &tieOrigin{blockIndexes: []int32{blockIndex}}
		case origin.blockIndexes[len(origin.blockIndexes)-1] != blockIndex:
			// A source has no duplicates of its own.
			origin.isShared = origin.isShared || history.blocks[origin.blockIndexes[0]].source != b.source
			origin.blockIndexes = append(origin.blockIndexes, blockIndex)
		}
		return nil
	})
}

// visitTies calls visit with each row of b at the current stream and timestamp, and reports whether b has a later one.
func (it *Iterator) visitTies(b *Rows, visit func(row uint32) error) (hasLaterRow bool, _ error) {
	var key []byte
	for _, span := range b.Spans {
		if it.scanner.options.HasOneKey {
			key = it.run.Key // The block may have released its keys.
		} else {
			key = b.keys.appendKey(key[:0], int(span.Stream))
		}
		if order := bytes.Compare(key, it.run.Key); order > 0 {
			return true, nil
		} else if order < 0 {
			continue
		}
		for row := b.findRow(span, it.tieTimestamp); row < span.To; row++ {
			if b.Timestamps[row] != it.tieTimestamp {
				return true, nil
			}
			if err := visit(row); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

// visitTieBlock opens a block that a cursor opens too, so its entries do not count as processed.
func (it *Iterator) visitTieBlock(source Source, index int, visit func(*Rows) error) error {
	stats := &it.scanner.stats
	lineCount, byteCount := stats.LinesProcessed, stats.BytesProcessed
	b, err := it.scanner.openBlock(source, index)
	if err != nil {
		return err
	}
	defer b.release()
	stats.LinesProcessed, stats.BytesProcessed = lineCount, byteCount
	return visit(b)
}

// visitTieEntries calls visit with each entry of origins, cursor by cursor, and returns the number of blocks read.
func (it *Iterator) visitTieEntries(origins map[uint64]*tieOrigin, appliesLineFilter bool, visit func(*cursor, *tieOrigin, *model.Entry)) (int, error) {
	var indexes []int32
	for _, origin := range origins {
		indexes = append(indexes, origin.blockIndexes...)
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	var entry model.Entry
	for _, index := range indexes {
		location := it.tieHistory.blocks[index]
		if err := it.visitTieBlock(location.source, location.index, func(b *Rows) error {
			if appliesLineFilter {
				if err := it.scanner.filterRows(b); err != nil {
					return err
				}
			}
			_, err := it.visitTies(b, func(row uint32) (err error) {
				if err := b.Load(PartIdentity); err != nil {
					return err
				}
				if origin := origins[b.getPush(row).origin]; origin != nil {
					if entry, err = loadEntry(b, row); err == nil {
						visit(location.cursor, origin, &entry)
					}
				}
				return err
			})
			return err
		}); err != nil {
			return 0, err
		}
	}
	return len(indexes), nil
}
