package block

import (
	"bytes"
	"cmp"
	"slices"

	"ringlog/internal/model"
)

const (
	// A batch of ties ends after the pushKey with which it reaches tieBatchBytes. Each tie counts tieOverheadBytes and its text.
	tieBatchBytes    = 4 << 20
	tieOverheadBytes = 192
)

// tie is one of the entries of a stream that share a timestamp across sources.
type tie struct {
	block *Rows
	row   uint32
	// The parts of the identity that the head holds. Only ties that agree in all of them can be duplicates.
	occurrence, lineLength, metadataLength uint32
	origin                                 uint64
	// resendDelay is the time from the entry's arrival to the last one of its copies, or 0 without a tieHistory.
	resendDelay int64
}

func newTie(b *Rows, row uint32) tie {
	return tie{
		block: b, row: row, origin: b.pushes[b.pushIndexes[row]].origin, occurrence: uint32(b.occurrences[row]),
		lineLength: b.lineOffsets[row+1] - b.lineOffsets[row], metadataLength: b.metadataOffsets[row+1] - b.metadataOffsets[row],
	}
}

func compareHeadIdentities(a, b tie) int {
	return cmp.Or(cmp.Compare(a.origin, b.origin), cmp.Compare(a.occurrence, b.occurrence),
		cmp.Compare(a.lineLength, b.lineLength), cmp.Compare(a.metadataLength, b.metadataLength))
}

// countHeadIdentities takes ties in the order of compareHeadIdentities.
func countHeadIdentities(ties []tie) (count int) {
	for index := range ties {
		if index == 0 || compareHeadIdentities(ties[index-1], ties[index]) != 0 {
			count++
		}
	}
	return count
}

func compareEntries(a, b model.Entry) int { return model.CompareEntries(&a, &b) }

// mergeTies appends to the run the next batch of the current stream's entries that have the given timestamp, deduplicated
// and sorted. Copies of an entry may differ in Arrival and Position, so they are found by sorting on identity.
func (it *Iterator) mergeTies(timestamp int64) error {
	it.tieTimestamp = timestamp
	hasMore, err := it.collectTies()
	if err != nil {
		return err
	}
	if err := it.applyTieHistory(hasMore); err != nil {
		return err
	}
	if len(it.ties)+len(it.run.Entries) == 0 {
		// An empty run would end the iteration.
		it.releaseConsumed()
	}
	slices.SortFunc(it.ties, compareHeadIdentities)
	start := len(it.run.Entries)
	if len(it.ties) > cap(it.run.Entries)-start {
		// Growing in steps would leave four times the batch's entries as garbage.
		it.run.Entries = slices.Grow(it.run.Entries, countHeadIdentities(it.ties))
	}
	for ties := it.ties; len(ties) > 0; {
		count := 1
		for count < len(ties) && compareHeadIdentities(ties[0], ties[count]) == 0 {
			count++
		}
		if err := it.emitDistinct(ties[:count]); err != nil {
			return err
		}
		ties = ties[count:]
	}
	entries := it.run.Entries[start:]
	slices.SortFunc(entries, compareEntries)
	it.scanner.options.clearSkippedFields(entries)
	return nil
}

// collectTies moves the active cursors past the next pushes at it.tieTimestamp, and sets it.ties to the rows that they passed.
// A cursor precedes all others of its timestamp until its heap item has a key.
func (it *Iterator) collectTies() (hasMore bool, err error) {
	it.ties = it.ties[:0]
	var size int
	var lastPush pushKey
	// An unopened block's lower bound may precede the timestamp even though its rows do not.
	for err == nil && len(it.active) > 0 && it.active[0].rank <= it.tieTimestamp {
		switch c := it.active[0].cursor; {
		case c.block == nil:
			err = it.openTop()
		case it.active[0].key == nil:
			if err := c.block.Load(PartIdentity | PartSizes); err != nil {
				return false, err
			}
			c.pushKey = getPushKey(c.block, c.rows.From)
			it.active.replaceTop(heapItem{c.timestamp, c.pushKey[:], c})
		case size >= tieBatchBytes && c.pushKey != lastPush:
			return true, nil
		default:
			lastPush = c.pushKey
			row := c.rows.From
			for ; row < c.rows.To && c.block.Timestamps[row] <= it.tieTimestamp && getPushKey(c.block, row) == lastPush; row++ {
				added := newTie(c.block, row)
				it.ties = append(it.ties, added)
				size += tieOverheadBytes + int(added.lineLength+added.metadataLength)
			}
			err = it.skipRows(c, row)
		}
	}
	return false, err
}

// emitDistinct appends to the run the distinct entries of candidates, whose heads do not tell them apart.
func (it *Iterator) emitDistinct(candidates []tie) error {
	options := &it.scanner.options
	parts := options.getEntryParts() | PartIdentity
	// A source has no duplicates of its own.
	mayHaveDuplicates := slices.ContainsFunc(candidates, func(other tie) bool { return other.block.source != candidates[0].block.source })
	if mayHaveDuplicates {
		parts |= bodyParts
	}
	entries := it.growRun(len(candidates))
	for i, candidate := range candidates {
		if err := candidate.block.Load(parts); err != nil {
			return err
		}
		candidate.block.fillEntries(entries[i:i+1], candidate.row, parts)
		entries[i].ResendDelay = max(entries[i].ResendDelay, candidate.resendDelay)
	}
	if !mayHaveDuplicates {
		return nil
	}
	slices.SortFunc(entries, func(a, b model.Entry) int {
		return cmp.Or(bytes.Compare(a.Line, b.Line), bytes.Compare(a.Metadata, b.Metadata),
			cmp.Compare(a.Arrival, b.Arrival), cmp.Compare(a.Position, b.Position))
	})
	if report := options.OnDuplicate; report != nil {
		for i := 1; i < len(entries); i++ {
			if entries[i].HasSameIdentity(&entries[i-1]) {
				report(it.run.Key, &entries[i])
			}
		}
	}
	distinct := entries[:1]
	for i := 1; i < len(entries); i++ {
		if kept := &distinct[len(distinct)-1]; kept.HasSameIdentity(&entries[i]) {
			kept.MergeCopy(&entries[i])
		} else {
			distinct = append(distinct, entries[i])
		}
	}
	duplicateCount := len(entries) - len(distinct)
	it.run.Entries = it.run.Entries[:len(it.run.Entries)-duplicateCount]
	it.scanner.stats.Duplicates += int64(duplicateCount)
	return nil
}
