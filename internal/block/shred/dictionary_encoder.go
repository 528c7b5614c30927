package shred

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block/frame"
)

// minRepeatedPercent holds the share of repeated bytes below which the encoder abandons a dictionary, for the values up
// to number 256, from there to 1,024, and so on. It rises because a dictionary that pays is complete at some point.
var minRepeatedPercent = [...]int{2, 8, 25, 40}

const (
	minTotalRepeatedPercent = 12
	// An ID does not compress, so even a few repeats outweigh the codes.
	minRepeatedIDPercent = 4
	checkpointValues     = 4096
)

// writeDictionary writes nothing and returns false if too few values repeat.
func (e *Encoder) writeDictionary(values []Span, allowed methods) bool {
	defer e.spans.Release(e.spans.Len())
	defer e.integers.Release(e.integers.Len())
	codes, t := e.integers.Allocate(len(values)), &e.entryTable
	t.reset(e.data, len(values))
	totalBytes, maxPercent := 0, 100
	if e.isID(values[len(values)/2]) {
		maxPercent = minRepeatedIDPercent
	}
	for start, end, round := 0, 256, 0; start < len(values); start, end, round = end, 4*end, round+1 {
		batch, entryCount := values[start:min(end, len(values))], len(t.entries)
		for offset := 0; offset < len(batch); offset += checkpointValues {
			part := batch[offset:min(offset+checkpointValues, len(batch))]
			if !e.addWork(valueWork * len(part)) {
				return false
			}
			t.assignCodes(codes[start+offset:], part)
		}
		batchBytes := sumLengths(batch)
		totalBytes += batchBytes
		repeatedBytes := batchBytes - sumLengths(t.entries[entryCount:])
		if end < len(values) && repeatedBytes*100 < batchBytes*min(maxPercent, minRepeatedPercent[min(round, len(minRepeatedPercent)-1)]) {
			return false
		}
	}
	if (totalBytes-sumLengths(t.entries))*100 < totalBytes*min(maxPercent, minTotalRepeatedPercent) {
		return false
	}
	entries := append(e.spans.Allocate(len(t.entries))[:0], t.entries...)
	e.writeCount(nodeDictionary)
	hasRuns := len(entries) > 1 && detectRuns(codes)
	coding := selectCoding(codes, len(entries), hasRuns)
	e.writeCount(coding)
	if coding != codingDirect {
		makeCodesRelative(codes, coding, hasRuns)
	}
	e.writeIntegers(SectionCodes, codes)
	e.writeCount(len(entries))
	e.writeNode(entries, nil, allowed&^methodDictionary)
	return true
}

// entryKey is a value of less than keyBytes, padded with zeros, with its length in the last byte. For a longer value it
// is its hash, and the complement of its length.
type entryKey struct{ low, high uint64 }

const keyBytes = 16

// keyMasks holds the bits of the bytes of a key for each length.
var keyMasks = func() (masks [keyBytes]entryKey) {
	for length := range masks {
		masks[length] = entryKey{1<<(8*length) - 1, 1<<(8*max(length-8, 0)) - 1}
	}
	return masks
}()

// entryTable numbers distinct values in the order of their arrival. It probes linearly.
type entryTable struct {
	data    []byte
	entries []Span
	keys    []entryKey
	// cells holds one more than an index of entries, or 0. Its length is a power of two.
	cells []uint32
	seed  entryKey
}

func (t *entryTable) reset(data []byte, valueCount int) {
	const maxInitialCells = 2048
	t.data = data
	t.entries = t.entries[:0]
	t.keys = t.keys[:0]
	t.seed = entryKey{hashSeed, mixHash(hashSeed, 0)}
	t.cells = frame.ResizeZeroed(t.cells, min(4<<bits.Len(uint(valueCount)), maxInitialCells))
}

func (t *entryTable) hashKey(key entryKey) int {
	high, low := bits.Mul64(key.low^t.seed.low, key.high^t.seed.high)
	return int((high ^ low) * t.seed.low >> 32)
}

// assignCodes sets the index of the entry of each value, and adds the missing entries.
func (t *entryTable) assignCodes(codes []int64, values []Span) {
	for position := 0; position < len(values); position++ {
		if values[position].Length < keyBytes {
			if position += findShortCodes(t, codes[position:], values[position:]); position == len(values) {
				return
			}
		}
		if position > 0 && values[position] == values[position-1] {
			codes[position] = codes[position-1]
			continue
		}
		if position%prefetchCount == 0 {
			prefetchValues(t.data, values[position:])
		}
		codes[position] = t.insertValue(values[position])
	}
}

// insertValue returns the index of the entry of value, which it adds if necessary.
func (t *entryTable) insertValue(value Span) int64 {
	text := t.data[value.Start:value.GetEnd()]
	var key entryKey
	if len(text) < keyBytes {
		padded, mask := text[:keyBytes], &keyMasks[len(text)]
		key = entryKey{binary.LittleEndian.Uint64(padded) & mask.low, binary.LittleEndian.Uint64(padded[8:])&mask.high | uint64(len(text))<<56}
	} else {
		key = entryKey{xxh3.Hash(text), ^uint64(len(text))}
	}
	cell := t.findCell(key)
	if *cell != 0 {
		if entry := t.entries[*cell-1]; len(text) < keyBytes || string(text) == string(t.data[entry.Start:entry.GetEnd()]) {
			return int64(*cell - 1)
		}
	}
	t.entries = append(t.entries, value)
	t.keys = append(t.keys, key)
	*cell = uint32(len(t.keys))
	if len(t.keys)*4 > len(t.cells) {
		t.cells = frame.ResizeZeroed(t.cells, 4*len(t.cells))
		for index, key := range t.keys {
			*t.findCell(key) = uint32(index + 1)
		}
	}
	return int64(len(t.keys) - 1)
}

// findCell returns the cell with key, or the empty one in which it belongs.
func (t *entryTable) findCell(key entryKey) *uint32 {
	for position := t.hashKey(key); ; position++ {
		if cell := &t.cells[position&(len(t.cells)-1)]; *cell == 0 || t.keys[*cell-1] == key {
			return cell
		}
	}
}

// selectCoding returns codingDirect unless another coding of the indexes in codes is clearly smaller.
func selectCoding(codes []int64, entryCount int, hasRuns bool) int {
	// From minUsesPerEntry on, codeNextEntry saves little, unless codes of two bytes keep getting new entries.
	const minUsesPerEntry, minUsesPerLateEntry = 8, 128
	hasFewEntries := !hasRuns && (entryCount-1)*minUsesPerEntry <= len(codes)
	if hasFewEntries && entryCount <= 256 {
		return codingDirect
	}
	half := len(codes) / 2
	newest := slices.Max(codes[:half])
	if hasFewEntries && (entryCount-int(newest))*minUsesPerLateEntry <= len(codes) {
		return codingDirect
	}
	savedBits := 0
	for _, index := range codes[half:min(half+256, len(codes))] {
		if index <= newest {
			savedBits += bits.Len64(uint64(index)) - bits.Len64(uint64(newest-index)) - 1
		}
		newest = max(newest, index)
	}
	if savedBits > 0 && (!hasRuns || entryCount > 256) {
		return codingFromNewest
	}
	return codingFromOldest
}

// detectRuns reports whether adjacent codes differ clearly less often than distant ones.
func detectRuns(codes []int64) bool {
	adjacentChanges, distantChanges, half := 0, 0, len(codes)/2
	for index := 1; index < half; index += half/128 + 1 {
		if codes[half+index] != codes[half+index-1] {
			adjacentChanges++
		}
		if codes[half+index] != codes[index] {
			distantChanges++
		}
	}
	return adjacentChanges*4 < distantChanges*3
}

// makeCodesRelative replaces the indexes of entries with relative codes. It uses codePreviousEntry if hasRuns.
func makeCodesRelative(codes []int64, coding int, hasRuns bool) {
	previous, next := int64(-1), int64(0)
	for position, index := range codes {
		code := codeFirstEntry + index
		if coding == codingFromNewest {
			code = codeFirstEntry + next - 1 - index
		}
		if index == previous {
			code = codePreviousEntry
		}
		if index == next {
			code = codeNextEntry
		}
		next = max(next, index+1)
		if hasRuns {
			previous = index
		}
		codes[position] = code
	}
}
