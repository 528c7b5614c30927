package block

import (
	"bytes"
	"cmp"
	"slices"

	"ringlog/internal/model"
)

// tie is one of the entries of a stream that share a timestamp across sources.
type tie struct {
	block *Rows
	row   uint32
	// The parts of the identity that the head holds. Only ties that agree in all of them can be duplicates.
	occurrence, lineLength, metadataLength uint32
	origin                                 uint64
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

func compareEntries(a, b model.Entry) int { return model.CompareEntries(&a, &b) }

// mergeTies appends to the run all entries of the current stream that have the given timestamp, deduplicated and
// sorted. Copies of an entry may differ in Arrival and Position, so they are found by sorting on identity.
func (it *Iterator) mergeTies(timestamp int64) error {
	if err := it.collectTies(timestamp); err != nil {
		return err
	}
	slices.SortFunc(it.ties, compareHeadIdentities)
	start := len(it.run.Entries)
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

// collectTies moves every active cursor past timestamp, and sets it.ties to the rows that they passed.
func (it *Iterator) collectTies(timestamp int64) (err error) {
	it.ties = it.ties[:0]
	// An unopened block's lower bound may precede timestamp even though its rows do not.
	for err == nil && len(it.active) > 0 && it.active[0].rank <= timestamp {
		c := it.active[0].cursor
		if c.block == nil {
			err = it.openTop()
			continue
		}
		if err := c.block.Load(PartIdentity | PartSizes); err != nil {
			return err
		}
		row := c.rows.From
		for ; row < c.rows.To && c.block.Timestamps[row] <= timestamp; row++ {
			it.ties = append(it.ties, newTie(c.block, row))
		}
		err = it.skipRows(c, row)
	}
	return err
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
	distinct := slices.CompactFunc(entries, func(a, b model.Entry) bool { return a.HasSameIdentity(&b) })
	duplicateCount := len(entries) - len(distinct)
	it.run.Entries = it.run.Entries[:len(it.run.Entries)-duplicateCount]
	it.scanner.stats.Duplicates += int64(duplicateCount)
	return nil
}
