package block

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync"

	"ringlog/internal/block/frame"
)

const (
	minTermTableLength = 64
	// The memory of a name, a term and a posting, from its first use until the index is encoded, without its text.
	nameOverheadBytes, termOverheadBytes, postingBytes = 160, 96, 16
	// textCopyCount is the number of copies of a name, a value or a key that exist while the index is encoded.
	textCopyCount = 3
)

var (
	termHashSeed  = maphash.MakeSeed()
	indexBuilders = sync.Pool{New: func() any { return new(indexBuilder) }}
)

// indexBuilder collects the label index of one section. termTable describes its terms.
type indexBuilder struct {
	// boundaryKeys holds the first and the last key of each block.
	boundaryKeys frame.Strings
	blockColumns [blockColumnCount][]int64
	frameLengths [frameKindCount][]int64

	// termBytes is the memory of the names, terms and postings. If it exceeds maxTermBytes, the section gets no terms.
	termBytes, maxTermBytes int64
	// peakBytes is the largest getMemoryBytes of any section, for which the buffers keep their capacity.
	peakBytes int64

	names   []indexName
	nameIDs map[string]uint32
	terms   []indexTerm
	// values holds the value of each term.
	values frame.Strings
	// termTable is a hash table with linear probing. An element is the upper half of the hash of a term and 1 more
	// than its index in terms, or 0. Unlike a map, it is cheap to reset and keeps its memory.
	termTable []uint64
	postings  []posting

	// The other fields are scratch buffers.
	blockNames, cellUseCounts              []uint32
	postedBlocks, postingEnds, sortedTerms []uint32
	smallTerms, largeTerms                 termTable
	encoder                                frame.Encoder
}

type indexName struct {
	name string
	// streamCount is the number of streams of the current block that have the name.
	streamCount int
	// termCount and valueBytes describe the terms of the name. termOffset is the position of the next one in sortedTerms.
	termCount, valueBytes, termOffset int
}

type indexTerm struct {
	nameID uint32
	// blockEnd is one more than the last block in the term's postings.
	blockEnd     uint32
	postingCount uint32
}

type posting struct {
	termID, block uint32
}

func (x *indexBuilder) reset(maxTermBytes int64) {
	x.termBytes, x.maxTermBytes = 0, maxTermBytes
	x.boundaryKeys.Reset()
	x.values.Reset()
	for i := range x.blockColumns {
		x.blockColumns[i] = x.blockColumns[i][:0]
	}
	for kind := range x.frameLengths {
		x.frameLengths[kind] = x.frameLengths[kind][:0]
	}
	x.names, x.terms, x.postings = x.names[:0], x.terms[:0], x.postings[:0]
	x.nameIDs, x.termTable = map[string]uint32{}, frame.ResizeZeroed(x.termTable, minTermTableLength)
}

func (x *indexBuilder) release() {
	if x.peakBytes <= maxPooledBytes {
		indexBuilders.Put(x)
	}
}

func (x *indexBuilder) hasTerms() bool { return x.termBytes <= x.maxTermBytes }

// getMemoryBytes returns the memory that the index of the blocks so far needs until it is encoded.
func (x *indexBuilder) getMemoryBytes() int64 {
	return x.termBytes + textCopyCount*int64(x.boundaryKeys.Size())
}

func (x *indexBuilder) countBlocks() int { return x.boundaryKeys.Len() / 2 }

// countFrameKinds returns the number of kinds that the frame directory must list.
func (x *indexBuilder) countFrameKinds() frameKind {
	count := frameKindCount
	for count > plainFrameCount && slices.Max(x.frameLengths[count-1]) == 0 {
		count--
	}
	return count
}

// addBlock indexes the next block, except for the lengths of its frames.
func (x *indexBuilder) addBlock(info Info, keys *keyTable) {
	x.addLabels(keys, uint32(x.countBlocks()))
	x.boundaryKeys.Append(info.FirstKey)
	x.boundaryKeys.Append(info.LastKey)
	x.peakBytes = max(x.peakBytes, x.getMemoryBytes())
	for column, value := range [blockColumnCount]int64{
		columnMinTimestamp: info.TimeRange.Min, columnTimeSpan: info.TimeRange.Max - info.TimeRange.Min,
		columnEntryCount: info.EntryCount, columnRawBytes: info.RawBytes,
	} {
		x.blockColumns[column] = append(x.blockColumns[column], value)
	}
}

func (x *indexBuilder) addLabels(keys *keyTable, block uint32) {
	x.cellUseCounts = frame.ResizeZeroed(x.cellUseCounts, keys.cells.Len())
	for _, code := range keys.codes {
		x.cellUseCounts[code]++
	}
	x.blockNames = x.blockNames[:0]
	var nameID uint32
	for label := range keys.getLabels("") {
		if !x.hasTerms() {
			return
		}
		if len(x.blockNames) == 0 || x.names[nameID].name != string(label.name) {
			nameID = x.internName(label.name)
		}
		if x.names[nameID].streamCount == 0 {
			x.blockNames = append(x.blockNames, nameID)
		}
		x.names[nameID].streamCount += int(x.cellUseCounts[label.code])
		x.addPosting(nameID, label.value, block)
	}
	for _, nameID := range x.blockNames {
		if !x.hasTerms() {
			return
		}
		if x.names[nameID].streamCount == keys.streamCount {
			x.addPosting(nameID, nil, block)
		}
		x.addPosting(nameID, anyValue, block)
		x.names[nameID].streamCount = 0
	}
}

func (x *indexBuilder) internName(name []byte) uint32 {
	nameID, isKnown := x.nameIDs[string(name)]
	if !isKnown {
		nameID = uint32(len(x.names))
		x.names = append(x.names, indexName{name: string(name)})
		x.nameIDs[x.names[nameID].name] = nameID
		x.termBytes += nameOverheadBytes + textCopyCount*int64(len(name))
	}
	return nameID
}

func (x *indexBuilder) internTerm(nameID uint32, value []byte) uint32 {
	if 2*len(x.terms) >= len(x.termTable) {
		x.growTermTable()
	}
	hash, mask := uint32(maphash.Bytes(termHashSeed, value))+nameID*0x9E3779B1, uint32(len(x.termTable)-1)
	slot := hash & mask
	for ; x.termTable[slot] != 0; slot = (slot + 1) & mask {
		termID := uint32(x.termTable[slot]) - 1
		if uint32(x.termTable[slot]>>32) == hash && x.terms[termID].nameID == nameID && bytes.Equal(x.values.Get(int(termID)), value) {
			return termID
		}
	}
	x.terms = append(x.terms, indexTerm{nameID: nameID})
	x.values.Append(value)
	x.termBytes += termOverheadBytes + textCopyCount*int64(len(value))
	x.names[nameID].termCount++
	x.names[nameID].valueBytes += len(value)
	x.termTable[slot] = uint64(hash)<<32 | uint64(len(x.terms))
	return uint32(len(x.terms) - 1)
}

func (x *indexBuilder) growTermTable() {
	elements := slices.DeleteFunc(slices.Clone(x.termTable), func(element uint64) bool { return element == 0 })
	x.termTable = frame.ResizeZeroed(x.termTable, 4*len(x.termTable))
	mask := uint32(len(x.termTable) - 1)
	for _, element := range elements {
		slot := uint32(element>>32) & mask
		for x.termTable[slot] != 0 {
			slot = (slot + 1) & mask
		}
		x.termTable[slot] = element
	}
}

func (x *indexBuilder) addPosting(nameID uint32, value []byte, block uint32) {
	termID := x.internTerm(nameID, value)
	if term := &x.terms[termID]; term.blockEnd <= block {
		term.blockEnd = block + 1
		term.postingCount++
		x.postings = append(x.postings, posting{termID, block})
		x.termBytes += postingBytes
	}
}
