package tokengraph

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// The dictionary codes. The code codeFirstIndex+i refers to stored value i.
const (
	codeNew = iota
	codeRepeat
	codeFirstIndex
)

const (
	keyBytes             = 16
	initialTableLength   = 64
	maxDictionaryEntries = 1 << 15
)

// column collects the values of one field. It deduplicates them as they arrive, while the line is in the CPU cache.
// If too few repeat, it stops the lookups, and stores every later value.
type column struct {
	name         string
	nameHash     uint64
	index, count int
	// values holds the stored values, as ranges of text.
	values []value
	text   []byte
	// codes has an element for each value that arrived before the lookups stopped.
	codes []uint16
	// table maps hashes of keys to codes, by linear probing. It is empty once the lookups have stopped.
	table []uint16
	keys  []dictionaryKey
}

// dictionaryKey is a value of less than keyBytes with its length, or the hash of a longer value.
type dictionaryKey struct{ low, high uint64 }

const hashedKeyMarker = 0xff << 56

var keyMasks = func() (masks [keyBytes]dictionaryKey) {
	for length := range masks {
		masks[length] = dictionaryKey{1<<(8*min(length, 8)) - 1, 1<<(8*max(length-8, 0)) - 1}
	}
	return masks
}()

func (k dictionaryKey) computeHash() int {
	high, low := bits.Mul64(k.low^0xa0761d6478bd642f, k.high^0x9e3779b97f4a7c15)
	return int(high ^ low)
}

func (c *column) reset(name string, index int) {
	*c = column{name: name, nameHash: xxh3.HashString(name), index: index, values: c.values[:0], text: c.text[:0],
		codes: c.codes[:0], table: resize(c.table, initialTableLength), keys: c.keys[:0]}
	clear(c.table)
}

func (c *column) addValue(text []byte, row uint32) {
	c.count++
	if len(c.table) > 0 {
		var key dictionaryKey
		if len(text) < keyBytes && cap(text) >= keyBytes {
			padded, mask := text[:keyBytes], keyMasks[len(text)]
			key.low = binary.LittleEndian.Uint64(padded) & mask.low
			key.high = binary.LittleEndian.Uint64(padded[8:])&mask.high | uint64(len(text))<<56
		} else {
			key = dictionaryKey{xxh3.Hash(text), hashedKeyMarker}
		}
		slot := key.computeHash() & (len(c.table) - 1)
		for ; c.table[slot] != codeNew; slot = (slot + 1) & (len(c.table) - 1) {
			code := c.table[slot]
			if c.keys[code-codeFirstIndex] == key && (key.high != hashedKeyMarker || c.isStoredAs(text, code)) {
				c.codes = append(c.codes, code)
				return
			}
		}
		c.insertKey(key, slot, text)
	}
	c.values = append(c.values, value{uint32(len(c.text)), uint32(len(c.text) + len(text)), row})
	c.text = append(c.text, text...)
}

func (c *column) isStoredAs(text []byte, code uint16) bool {
	stored := c.values[code-codeFirstIndex]
	return string(c.text[stored.start:stored.end]) == string(text)
}

func (c *column) insertKey(key dictionaryKey, slot int, text []byte) {
	c.table[slot] = uint16(len(c.keys) + codeFirstIndex)
	c.keys = append(c.keys, key)
	c.codes = append(c.codes, codeNew)
	if c.count == 1 && hasClock(text) {
		c.table = c.table[:0]
	}
	if len(c.keys)*4 != len(c.table) {
		return
	}
	// Short values are mostly numbers, which are as small and faster without a dictionary.
	maxDistinctPercent := 97
	if len(c.text) < 6*len(c.keys) {
		maxDistinctPercent = 40
	} else if len(c.keys) >= 1024 {
		maxDistinctPercent = 87
	}
	if len(c.keys) >= maxDictionaryEntries || len(c.keys) >= 128 && len(c.keys)*100 > c.count*maxDistinctPercent {
		c.table = c.table[:0]
		return
	}
	c.table = resize(c.table, 2*len(c.table))
	clear(c.table)
	for index, key := range c.keys {
		for slot = key.computeHash() & (len(c.table) - 1); c.table[slot] != codeNew; {
			slot = (slot + 1) & (len(c.table) - 1)
		}
		c.table[slot] = uint16(index + codeFirstIndex)
	}
}
