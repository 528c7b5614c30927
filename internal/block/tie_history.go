package block

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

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

func comparePushKeys(a, b pushKey) int { return bytes.Compare(a[:], b[:]) }

// tieHistory lets a merge take any number of entries on one timestamp in batches. A copy may arrive long after the first
// one, so the history records in advance which blocks hold the entries of each origin, and a batch whose origin is also in
// another source reads those blocks again. Its memory grows with the pushes, and by 8 bytes with each entry of the current one.
type tieHistory struct {
	// blockIndexes holds indexes in blocks, by getHistoryKey. It is nil unless a further batch of the current timestamp follows.
	blockIndexes map[uint64][]int32
	blocks       []tieBlock
	// isLarge holds the origins of which a push has several pushKeys. fingerprints holds those of them that the last batch needed.
	isLarge      map[uint64]bool
	fingerprints map[uint64]tieFingerprints
}

// tieBlock locates up to positionsPerPushKey rows of a block at the current stream and timestamp, and bounds their keys.
type tieBlock struct {
	source            Source
	index             int
	firstRow, lastRow uint32
	first, last       pushKey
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

// hashTieIdentity returns a value that copies among the entries of one stream and timestamp share.
func hashTieIdentity(entry *model.Entry) uint64 {
	return xxh3.HashSeed(entry.Line, xxh3.HashSeed(entry.Metadata, entry.Origin)+uint64(entry.Occurrence))
}

// getHistoryKey returns a value that all copies of an entry share. Unrelated entries have the origin 0, so their lines count.
func getHistoryKey(b *Rows, row uint32) (uint64, error) {
	if origin := b.pushes[b.pushIndexes[row]].origin; origin != 0 {
		return origin, nil
	}
	entry, err := loadEntry(b, row)
	return hashTieIdentity(&entry), err
}

// applyTieHistory removes from it.ties the copies of earlier batches' entries, and gives the rest the arrivals of their
// copies in later batches.
func (it *Iterator) applyTieHistory(hasMore bool) (err error) {
	if it.tieHistory.blockIndexes == nil {
		if !hasMore {
			return nil
		}
		err = it.buildTieHistory()
	}
	if err == nil {
		err = it.compareOtherBatches()
	}
	if !hasMore {
		it.tieHistory = tieHistory{}
	}
	return err
}

// buildTieHistory records the blocks of the first batch, and all later ones with the current stream and timestamp.
func (it *Iterator) buildTieHistory() error {
	it.tieHistory = tieHistory{blockIndexes: map[uint64][]int32{}, isLarge: map[uint64]bool{}}
	for _, b := range it.consumed {
		if _, err := it.recordTieBlock(b); err != nil {
			return err
		}
	}
	for index := range it.cursors {
		c := &it.cursors[index]
		if c.block != nil {
			if _, err := it.recordTieBlock(c.block); err != nil {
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
			isLast, err = it.recordTieBlock(b)
			return err
		})
		index++
	}
	return err
}

// recordTieBlock adds b to the history, and reports whether it has an entry after the current stream and timestamp.
func (it *Iterator) recordTieBlock(b *Rows) (isLast bool, _ error) {
	history := &it.tieHistory
	blockIndex := int32(-1)
	return it.visitTies(b, func(row uint32) error {
		if err := b.Load(PartIdentity); err != nil {
			return err
		}
		if blockIndex < 0 || row-history.blocks[blockIndex].firstRow >= positionsPerPushKey {
			blockIndex = int32(len(history.blocks))
			history.blocks = append(history.blocks, tieBlock{source: b.source, index: b.Block, firstRow: row, first: getPushKey(b, row)})
		}
		history.blocks[blockIndex].lastRow, history.blocks[blockIndex].last = row, getPushKey(b, row)
		key, err := getHistoryKey(b, row)
		if indexes := history.blockIndexes[key]; len(indexes) == 0 || indexes[len(indexes)-1] != blockIndex {
			history.blockIndexes[key] = append(indexes, blockIndex)
		}
		if b.positions[row] >= positionsPerPushKey && b.pushes[b.pushIndexes[row]].origin != 0 {
			history.isLarge[key] = true
		}
		return err
	})
}

// visitTies calls visit with each row of b at the current stream and timestamp, and reports whether b has a later one.
func (it *Iterator) visitTies(b *Rows, visit func(row uint32) error) (hasLaterRow bool, _ error) {
	var key []byte
	for _, span := range b.Spans {
		key = b.keys.appendKey(key[:0], int(span.Stream))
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

// visitTieEntries calls visit with each entry of the elements of the history's blocks that have the ascending indexes.
func (it *Iterator) visitTieEntries(indexes []int32, visit func(blockIndex int32, key pushKey, entry model.Entry)) (err error) {
	blocks := it.tieHistory.blocks
	for len(indexes) > 0 && err == nil {
		opened := &blocks[indexes[0]]
		err = it.visitTieBlock(opened.source, opened.index, func(b *Rows) error {
			for ; len(indexes) > 0 && blocks[indexes[0]].source == opened.source && blocks[indexes[0]].index == opened.index; indexes = indexes[1:] {
				for row := blocks[indexes[0]].firstRow; row <= blocks[indexes[0]].lastRow; row++ {
					entry, err := loadEntry(b, row)
					if err != nil {
						return err
					}
					visit(indexes[0], getPushKey(b, row), entry)
				}
			}
			return nil
		})
	}
	return err
}

// tieBatch is the range of keys of it.ties, and those of them that may have a copy outside it, by hashTieIdentity.
type tieBatch struct {
	first, last pushKey
	candidates  map[uint64][]*tie
	// isSelected is set for each element of tieHistory.blocks that may have such a copy.
	isSelected []bool
}

func (it *Iterator) compareOtherBatches() error {
	first, last := it.ties[0], it.ties[len(it.ties)-1]
	batch := tieBatch{
		first: getPushKey(first.block, first.row), last: getPushKey(last.block, last.row),
		candidates: map[uint64][]*tie{}, isSelected: make([]bool, len(it.tieHistory.blocks)),
	}
	if err := it.findCandidates(&batch); err != nil {
		return err
	}
	var selected []int32
	for index, isSelected := range batch.isSelected {
		if isSelected {
			selected = append(selected, int32(index))
		}
	}
	err := it.visitTieEntries(selected, func(_ int32, key pushKey, other model.Entry) { it.compareEntry(&batch, key, &other) })
	it.ties = slices.DeleteFunc(it.ties, func(candidate tie) bool { return candidate.block == nil })
	return err
}

// findCandidates sets batch.candidates and batch.isSelected.
func (it *Iterator) findCandidates(batch *tieBatch) error {
	type sourceKey struct {
		source Source
		key    uint64
	}
	history, otherBlocks := &it.tieHistory, map[sourceKey][]int32{}
	previous := history.fingerprints
	history.fingerprints = map[uint64]tieFingerprints{}
	for index := range it.ties {
		candidate := &it.ties[index]
		source := candidate.block.source
		key, err := getHistoryKey(candidate.block, candidate.row)
		if err != nil {
			return err
		}
		indexes, isKnown := otherBlocks[sourceKey{source, key}]
		if !isKnown {
			indexes = history.keepOtherBlocks(slices.Clone(history.blockIndexes[key]), source, batch)
			otherBlocks[sourceKey{source, key}] = indexes
		}
		if len(indexes) == 0 {
			continue
		}
		entry, err := loadEntry(candidate.block, candidate.row)
		if err != nil {
			return err
		}
		identity := hashTieIdentity(&entry)
		if history.isLarge[key] {
			if err := it.loadFingerprints(key, previous); err != nil {
				return err
			}
			indexes = history.keepOtherBlocks(history.fingerprints[key].appendBlockIndexes(nil, identity), source, batch)
		}
		for _, blockIndex := range indexes {
			batch.isSelected[blockIndex] = true
		}
		if len(indexes) > 0 {
			batch.candidates[identity] = append(batch.candidates[identity], candidate)
		}
	}
	return nil
}

// loadFingerprints adds those of origin to the history, from previous if that has them.
func (it *Iterator) loadFingerprints(origin uint64, previous map[uint64]tieFingerprints) (err error) {
	current := it.tieHistory.fingerprints
	if current[origin] == nil {
		current[origin] = previous[origin]
	}
	if current[origin] == nil {
		current[origin], err = it.readFingerprints(origin)
	}
	return err
}

// keepOtherBlocks removes from indexes the blocks that can have no copy, outside batch, of an entry of source. A source has
// no duplicates of its own.
func (h *tieHistory) keepOtherBlocks(indexes []int32, source Source, batch *tieBatch) []int32 {
	return slices.DeleteFunc(indexes, func(index int32) bool {
		other := &h.blocks[index]
		return other.source == source || comparePushKeys(other.first, batch.first) >= 0 && comparePushKeys(other.last, batch.last) <= 0
	})
}

// compareEntry finds the candidates that are copies of other. It clears their block if key precedes batch, and raises their
// resendDelay if it follows batch.
func (it *Iterator) compareEntry(batch *tieBatch, key pushKey, other *model.Entry) {
	isEarlier := comparePushKeys(key, batch.first) < 0
	if !isEarlier && comparePushKeys(key, batch.last) <= 0 {
		return
	}
	for _, candidate := range batch.candidates[hashTieIdentity(other)] {
		if candidate.block == nil {
			continue
		}
		switch entry, _ := loadEntry(candidate.block, candidate.row); { // findCandidates has loaded it.
		case !entry.HasSameIdentity(other):
		case isEarlier:
			it.dropDuplicate(candidate, entry)
		default:
			candidate.resendDelay = max(candidate.resendDelay, other.GetLastArrival()-entry.Arrival)
		}
	}
}

func (it *Iterator) dropDuplicate(duplicate *tie, entry model.Entry) {
	if report := it.scanner.options.OnDuplicate; report != nil {
		report(it.run.Key, &entry)
	}
	it.scanner.stats.Duplicates++
	duplicate.block = nil
}
