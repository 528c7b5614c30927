package block

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

const minTermTableLength = 64

var (
	termHashSeed  = maphash.MakeSeed()
	indexBuilders = sync.Pool{New: func() any { return new(indexBuilder) }}
)

// indexBuilder collects the label index of one section. A term is a label name and value. The term with the empty
// value lists the blocks in which every stream has the name.
type indexBuilder struct {
	// boundaryKeys holds the first and the last key of each block.
	boundaryKeys frame.Strings
	blockColumns [blockColumnCount + 2][]int64

	names   []indexName
	nameIDs map[string]uint32
	terms   []indexTerm
	// values holds the value of each term.
	values frame.Strings
	// termTable is a hash table with linear probing. An element is the upper half of the hash of a term and 1 more
	// than its index in terms, or 0. Unlike a map, it is cheap to reset and keeps its memory.
	termTable []uint64
	postings  []posting

	// previousLabels holds the labels of the previous stream of the block, and blockNames the names in the block.
	previousLabels []indexLabel
	blockNames     []uint32
}

type indexName struct {
	name string
	// streamCount is the number of streams of the current block that have the name.
	streamCount int
}

type indexTerm struct {
	nameID uint32
	// blockEnd is one more than the last block in the term's postings.
	blockEnd     uint32
	postingCount uint32
}

type indexLabel struct {
	nameID uint32
	value  []byte
}

type posting struct {
	termID, block uint32
}

func (x *indexBuilder) reset() {
	x.boundaryKeys.Reset()
	x.values.Reset()
	for i := range x.blockColumns {
		x.blockColumns[i] = x.blockColumns[i][:0]
	}
	x.names, x.terms, x.postings = x.names[:0], x.terms[:0], x.postings[:0]
	x.nameIDs, x.termTable = map[string]uint32{}, frame.ResizeZeroed(x.termTable, minTermTableLength)
}

func (x *indexBuilder) release() {
	if 8*cap(x.termTable) <= maxPooledBytes {
		indexBuilders.Put(x)
	}
}

func (x *indexBuilder) countBlocks() int { return x.boundaryKeys.Len() / 2 }

// addBlock indexes the next block, whose stream keys are keys.
func (x *indexBuilder) addBlock(info Info, keys *frame.Strings) {
	block := uint32(x.countBlocks())
	x.previousLabels, x.blockNames = x.previousLabels[:0], x.blockNames[:0]
	for stream := range keys.Len() {
		x.addStream(keys.Get(stream), block)
	}
	for _, nameID := range x.blockNames {
		if x.names[nameID].streamCount == keys.Len() {
			x.addPosting(nameID, nil, block)
		}
		x.names[nameID].streamCount = 0
	}
	x.boundaryKeys.Append(info.FirstKey)
	x.boundaryKeys.Append(info.LastKey)
	for column, value := range [blockColumnCount + 2]int64{
		columnMinTimestamp: info.TimeRange.Min, columnTimeSpan: info.TimeRange.Max - info.TimeRange.Min,
		columnEntryCount: info.EntryCount, columnRawBytes: info.RawBytes,
		blockColumnCount: info.Head.Length, blockColumnCount + 1: info.Body.Length,
	} {
		x.blockColumns[column] = append(x.blockColumns[column], value)
	}
}

// addStream indexes the labels of key. Those that the previous stream has at the same position need no lookup.
func (x *indexBuilder) addStream(key model.StreamKey, block uint32) {
	position := 0
	for name, value := range key.All() {
		if position == len(x.previousLabels) {
			x.previousLabels = append(x.previousLabels, indexLabel{nameID: x.internName(name)})
		}
		label := &x.previousLabels[position]
		if x.names[label.nameID].name != string(name) {
			*label = indexLabel{nameID: x.internName(name)}
		}
		if !bytes.Equal(label.value, value) {
			label.value = value
			x.addPosting(label.nameID, value, block)
		}
		if x.names[label.nameID].streamCount++; x.names[label.nameID].streamCount == 1 {
			x.blockNames = append(x.blockNames, label.nameID)
		}
		position++
	}
}

func (x *indexBuilder) internName(name []byte) uint32 {
	nameID, isKnown := x.nameIDs[string(name)]
	if !isKnown {
		nameID = uint32(len(x.names))
		x.names = append(x.names, indexName{name: string(name)})
		x.nameIDs[x.names[nameID].name] = nameID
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
	}
}

// sortTerms returns the names in order, the term IDs in the order of name and value, and the offset of each name's
// terms in that order.
func (x *indexBuilder) sortTerms() (names frame.Strings, termIDs, termOffsets []uint32) {
	nameIDs, cursors := make([]uint32, len(x.names)), make([]uint32, len(x.names))
	for nameID := range nameIDs {
		nameIDs[nameID] = uint32(nameID)
	}
	slices.SortFunc(nameIDs, func(a, b uint32) int { return cmp.Compare(x.names[a].name, x.names[b].name) })
	for _, term := range x.terms {
		cursors[term.nameID]++
	}
	termOffsets = make([]uint32, len(nameIDs)+1)
	for i, nameID := range nameIDs {
		names.Append([]byte(x.names[nameID].name))
		termOffsets[i+1], cursors[nameID] = termOffsets[i]+cursors[nameID], termOffsets[i]
	}
	termIDs = make([]uint32, len(x.terms))
	for termID, term := range x.terms {
		termIDs[cursors[term.nameID]] = uint32(termID)
		cursors[term.nameID]++
	}
	for i := range nameIDs {
		slices.SortFunc(termIDs[termOffsets[i]:termOffsets[i+1]], func(a, b uint32) int {
			return bytes.Compare(x.values.Get(int(a)), x.values.Get(int(b)))
		})
	}
	return names, termIDs, termOffsets
}

// encodePostings returns the postings of the terms termIDs, as gaps in varints, and the offset of each term's.
func (x *indexBuilder) encodePostings(termIDs []uint32) (encoded []byte, offsets []uint32) {
	blocks, ends := make([]uint32, len(x.postings)), make([]uint32, len(x.terms))
	total := uint32(0)
	for termID, term := range x.terms {
		ends[termID], total = total, total+term.postingCount
	}
	for _, p := range x.postings {
		blocks[ends[p.termID]] = p.block
		ends[p.termID]++
	}
	encoded, offsets = make([]byte, 0, len(blocks)), make([]uint32, 1, len(termIDs)+1)
	for _, termID := range termIDs {
		next := uint32(0)
		for _, block := range blocks[ends[termID]-x.terms[termID].postingCount : ends[termID]] {
			encoded, next = binary.AppendUvarint(encoded, uint64(block-next)), block+1
		}
		offsets = append(offsets, uint32(len(encoded)))
	}
	return encoded, offsets
}

// appendIndex appends the label index to dst.
func (x *indexBuilder) appendIndex(dst []byte, encoder *frame.Encoder, codec Codec) ([]byte, error) {
	names, termIDs, termOffsets := x.sortTerms()
	postings, postingOffsets := x.encodePostings(termIDs)
	if size := max(x.boundaryKeys.Size(), names.Size(), x.values.Size(), len(postings)); size > frame.MaxFieldBytes {
		return dst, fmt.Errorf("label index has a field of %d bytes; the limit is %d", size, frame.MaxFieldBytes)
	}
	var values frame.Strings
	values.Grow(x.values.Len(), x.values.Size())
	for _, termID := range termIDs {
		values.Append(x.values.Get(int(termID)))
	}
	encoder.Begin(dst, codec.getFrameCodec())
	encoder.WriteCount(int(codec))
	encoder.WriteCount(x.countBlocks())
	encoder.WriteStrings(&x.boundaryKeys)
	for _, column := range x.blockColumns {
		encoder.WriteColumn(column)
	}
	encoder.WriteBytes(postings)
	encoder.WriteCount(names.Len())
	encoder.WriteStrings(&names)
	encoder.WriteOffsets(termOffsets)
	encoder.WriteStrings(&values)
	encoder.WriteOffsets(postingOffsets)
	return encoder.End(), nil
}
