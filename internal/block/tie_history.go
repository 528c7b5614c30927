package block

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
)

// pushKey orders the entries of one timestamp by Arrival and Origin, as model.CompareEntries does.
type pushKey [16]byte

func getPushKey(b *Rows, row uint32) (key pushKey) {
	push := &b.pushes[b.pushIndexes[row]]
	binary.BigEndian.PutUint64(key[:], uint64(push.arrival)^1<<63)
	binary.BigEndian.PutUint64(key[8:], push.origin)
	return key
}

// tieHistory lets a merge take any number of entries on one timestamp in batches of whole pushes. A copy may arrive long after
// the first one, so the history records which blocks hold the entries of each origin, and a batch that repeats an origin
// reads those blocks again. Its memory grows with the pushes, not with their entries.
type tieHistory struct {
	// blocks is by getHistoryKey. It is nil unless a further batch of the current timestamp follows.
	blocks map[uint64][]blockLocation
	// lastPush ends the previous batch.
	lastPush pushKey
}

type blockLocation struct {
	source Source
	index  int
}

// tieIdentity identifies an entry among those of one stream and timestamp.
type tieIdentity struct {
	origin         uint64
	occurrence     uint32
	line, metadata string
}

func loadTieIdentity(b *Rows, row uint32) (tieIdentity, error) {
	entry, err := loadEntry(b, row)
	return tieIdentity{entry.Origin, entry.Occurrence, string(entry.Line), string(entry.Metadata)}, err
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

// getHistoryKey returns a value that all copies of an entry share. Unrelated entries have the origin 0, so their lines count.
func getHistoryKey(candidate tie) (uint64, error) {
	if candidate.origin != 0 {
		return candidate.origin, nil
	}
	entry, err := loadEntry(candidate.block, candidate.row)
	return xxh3.HashSeed(entry.Line, xxh3.Hash(entry.Metadata)), err
}

// applyTieHistory removes from it.ties the copies of earlier batches' entries, and records the rest if hasMore is set.
func (it *Iterator) applyTieHistory(hasMore bool) error {
	history := &it.tieHistory
	if history.blocks == nil && !hasMore {
		return nil
	}
	last := it.ties[len(it.ties)-1]
	if err := it.dropEarlierCopies(); err != nil || !hasMore {
		history.blocks = nil
		return err
	}
	if history.blocks == nil {
		history.blocks = map[uint64][]blockLocation{}
	}
	history.lastPush = getPushKey(last.block, last.row)
	for _, kept := range it.ties {
		key, err := getHistoryKey(kept)
		if err != nil {
			return err
		}
		if location := (blockLocation{kept.block.source, kept.block.Block}); !slices.Contains(history.blocks[key], location) {
			history.blocks[key] = append(history.blocks[key], location)
		}
	}
	return nil
}

func (it *Iterator) dropEarlierCopies() error {
	candidates, isKeyListed := map[tieIdentity][]*tie{}, map[uint64]bool{}
	var locations []blockLocation
	for index := range it.ties {
		candidate := &it.ties[index]
		key, err := getHistoryKey(*candidate)
		if err == nil && it.tieHistory.blocks[key] == nil {
			continue
		}
		identity, loadError := loadTieIdentity(candidate.block, candidate.row)
		if err := cmp.Or(err, loadError); err != nil {
			return err
		}
		candidates[identity] = append(candidates[identity], candidate)
		if !isKeyListed[key] {
			isKeyListed[key] = true
			locations = append(locations, it.tieHistory.blocks[key]...)
		}
	}
	isCompared := map[blockLocation]bool{}
	for _, location := range locations {
		if isCompared[location] {
			continue
		}
		isCompared[location] = true
		if err := it.dropCopiesOfBlock(location, candidates); err != nil {
			return err
		}
	}
	it.ties = slices.DeleteFunc(it.ties, func(candidate tie) bool { return candidate.block == nil })
	return nil
}

// dropCopiesOfBlock clears the block of each candidate that an earlier batch took from location.
func (it *Iterator) dropCopiesOfBlock(location blockLocation, candidates map[tieIdentity][]*tie) error {
	b, err := it.scanner.openBlock(location.source, location.index)
	if err != nil {
		return err
	}
	defer b.release()
	if err := b.Load(PartIdentity); err != nil {
		return err
	}
	for _, span := range b.Spans {
		if !bytes.Equal(b.keys.appendKey(nil, int(span.Stream)), it.run.Key) {
			continue
		}
		for row := b.findRow(span, it.tieTimestamp); row < span.To && b.Timestamps[row] == it.tieTimestamp; row++ {
			if key := getPushKey(b, row); bytes.Compare(key[:], it.tieHistory.lastPush[:]) > 0 {
				break
			}
			identity, err := loadTieIdentity(b, row)
			if err != nil {
				return err
			}
			for _, duplicate := range candidates[identity] {
				it.dropDuplicate(duplicate)
			}
			delete(candidates, identity)
		}
	}
	return nil
}

func (it *Iterator) dropDuplicate(duplicate *tie) {
	if report := it.scanner.options.OnDuplicate; report != nil {
		entry, _ := loadEntry(duplicate.block, duplicate.row) // dropEarlierCopies has loaded it.
		report(it.run.Key, &entry)
	}
	it.scanner.stats.Duplicates++
	duplicate.block = nil
}
