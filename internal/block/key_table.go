package block

import (
	"bytes"
	"iter"
	"math/bits"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

// maxKeyCodes is the limit on the product of the stream count and the column count of a keyTable.
const maxKeyCodes = 1 << 22

// The stored codes of a key column and of the push column. The code codeFirstIndex+i refers to distinct value i.
const (
	codeRepeat = iota
	codeNew
	codeFirstIndex
)

var (
	keySeparator      = []byte{model.KeySeparator}
	leadingLabelNames = [...][]byte{[]byte(model.ServiceNameLabel), []byte(model.NamespaceLabel)}
)

// keyTable holds the stream keys of a block as dictionary-coded columns. Most streams have one or two entries in a
// block and differ from the others in few labels, so a selector is evaluated once for each distinct label, and a key
// is built only if it is needed.
//
// A cell is the bytes of one label in a key, with its separators. Column i holds the i-th cell of each key, or an
// empty cell if the key is shorter, so a key is the concatenation of its cells.
type keyTable struct {
	streamCount int
	// Column i has the distinct cells from columnOffsets[i] to columnOffsets[i+1], in the order of their first use.
	cells         frame.Strings
	columnOffsets []uint32
	// codes holds an index in cells for each stream, column after column.
	codes []uint32

	// hashTable, unreadKeys and storedCodes are scratch buffers.
	hashTable   []uint32
	unreadKeys  [][]byte
	storedCodes []int64
}

func (t *keyTable) countColumns() int { return len(t.columnOffsets) - 1 }

func (t *keyTable) getCodes(column int) []uint32 {
	return t.codes[column*t.streamCount:][:t.streamCount]
}

// countKeyColumns returns an upper bound on the number of cells of key.
func countKeyColumns(key []byte) int {
	return bytes.Count(key, keySeparator)/2 + len(leadingLabelNames)
}

// setKeys replaces the content of t.
func (t *keyTable) setKeys(keys *frame.Strings) {
	t.streamCount = keys.Len()
	t.cells.Reset()
	t.columnOffsets = append(t.columnOffsets[:0], 0)
	t.codes = t.codes[:0]
	t.hashTable = frame.ResizeZeroed(t.hashTable, 2<<bits.Len(uint(keys.Len())))
	t.unreadKeys = frame.Resize(t.unreadKeys, keys.Len())
	for stream := range t.unreadKeys {
		t.unreadKeys[stream] = keys.Get(stream)
	}
	for unreadBytes := keys.Size(); unreadBytes > 0; {
		unreadBytes -= t.addColumn()
	}
}

// addColumn moves the first cell of each of t.unreadKeys to a new column, and returns their total length.
func (t *keyTable) addColumn() (size int) {
	fieldCount := 2
	if t.countColumns() < len(leadingLabelNames) {
		fieldCount = 1
	}
	firstCode := uint32(t.cells.Len())
	var cell []byte
	var code uint32
	isTerminated := false
	for stream, key := range t.unreadKeys {
		if !isTerminated || !bytes.HasPrefix(key, cell) {
			cell, isTerminated = cutFields(key, fieldCount)
			code = t.internCell(cell, firstCode)
		}
		t.codes = append(t.codes, code)
		t.unreadKeys[stream] = key[len(cell):]
		size += len(cell)
	}
	t.columnOffsets = append(t.columnOffsets, uint32(t.cells.Len()))
	return size
}

// cutFields returns the first fieldCount fields of key with their separators, or all of key if it has fewer.
func cutFields(key []byte, fieldCount int) (fields []byte, isTerminated bool) {
	end := 0
	for range fieldCount {
		length := bytes.IndexByte(key[end:], model.KeySeparator)
		if length < 0 {
			return key, false
		}
		end += length + 1
	}
	return key[:end], true
}

// internCell returns the code of cell in the column that starts at firstCode. An element of t.hashTable is a code plus
// 1, and counts as free if it belongs to an earlier column.
func (t *keyTable) internCell(cell []byte, firstCode uint32) uint32 {
	mask := uint64(len(t.hashTable) - 1)
	slot := xxh3.HashSeed(cell, processHashSeed) & mask
	for ; t.hashTable[slot] > firstCode; slot = (slot + 1) & mask {
		if code := t.hashTable[slot] - 1; bytes.Equal(t.cells.Get(int(code)), cell) {
			return code
		}
	}
	t.cells.Append(cell)
	t.hashTable[slot] = uint32(t.cells.Len())
	return uint32(t.cells.Len() - 1)
}

func (t *keyTable) appendKey(dst []byte, stream int) []byte {
	for index := stream; index < len(t.codes); index += t.streamCount {
		dst = t.cells.AppendTo(dst, int(t.codes[index]))
	}
	return dst
}

// sumKeyBytes returns the total length of the keys, or MaxBlockBytes if that is less.
func (t *keyTable) sumKeyBytes() (size int) {
	for _, code := range t.codes {
		size += len(t.cells.Get(int(code)))
	}
	return min(size, MaxBlockBytes)
}

// keyLabel is a cell with a value.
type keyLabel struct {
	column, code int
	name, value  []byte
}

// getLabels yields the cells of the label name, or of all labels if name is empty, column after column.
func (t *keyTable) getLabels(name string) iter.Seq[keyLabel] {
	return func(yield func(keyLabel) bool) {
		columnCount := t.countColumns()
		if name == model.ServiceNameLabel || name == model.NamespaceLabel {
			columnCount = min(columnCount, len(leadingLabelNames))
		}
		for column := range columnCount {
			for code := int(t.columnOffsets[column]); code < int(t.columnOffsets[column+1]); code++ {
				label := keyLabel{column: column, code: code, value: t.cells.Get(code)}
				switch cell := label.value; {
				case column < len(leadingLabelNames):
					label.name = leadingLabelNames[column]
				case name != "" && (len(cell) <= len(name) || cell[len(name)] != model.KeySeparator || cell[0] != name[0]):
					continue
				default:
					label.name, label.value, _ = bytes.Cut(cell, keySeparator)
				}
				label.value = bytes.TrimSuffix(label.value, keySeparator)
				if len(label.value) > 0 && (name == "" || string(label.name) == name) && !yield(label) {
					return
				}
			}
		}
	}
}

// fillLabelColumn sets dst to the value of the label name in each stream.
func (t *keyTable) fillLabelColumn(dst *Column, name string) {
	dst.reset(t.streamCount)
	if name == "" {
		return
	}
	t.hashTable = frame.ResizeZeroed(t.hashTable, t.cells.Len())
	valueCodes := t.hashTable
	firstColumn, lastColumn := t.countColumns(), -1
	for label := range t.getLabels(name) {
		valueCodes[label.code] = uint32(dst.Values.Len())
		dst.Values.Append(label.value)
		firstColumn, lastColumn = min(firstColumn, label.column), label.column
	}
	for column := firstColumn; column <= lastColumn; column++ {
		for stream, code := range t.getCodes(column) {
			dst.Codes[stream] = max(dst.Codes[stream], valueCodes[code])
		}
	}
}

// hasStoredCodes reports whether the codes of column do not follow from the number of its distinct cells.
func (t *keyTable) hasStoredCodes(column int) bool {
	cellCount := int(t.columnOffsets[column+1] - t.columnOffsets[column])
	return cellCount != 1 && cellCount != t.streamCount
}

func (t *keyTable) write(encoder *frame.Encoder) {
	encoder.WriteCount(t.streamCount)
	encoder.WriteCount(t.countColumns())
	encoder.WriteOffsets(t.columnOffsets)
	encoder.WriteStrings(&t.cells)
	t.storedCodes = frame.Resize(t.storedCodes, t.streamCount-1)
	for column := range t.countColumns() {
		if !t.hasStoredCodes(column) {
			continue
		}
		encodeCodes(t.storedCodes, t.getCodes(column))
		encoder.WriteColumn(t.storedCodes)
	}
}

// encodeCodes sets stored to the stored form of codes[1:]. Each code is at most 1 more than the largest before it.
func encodeCodes(stored []int64, codes []uint32) {
	largest := codes[0]
	for index, code := range codes[1:] {
		// These conditions are unpredictable, and compile to conditional moves.
		storedCode := codeFirstIndex + int64(code-codes[0])
		if code > largest {
			storedCode = codeNew
		}
		if code == codes[index] {
			storedCode = codeRepeat
		}
		stored[index], largest = storedCode, max(largest, code)
	}
}

// decodeCodes reverses encodeCodes, and reports whether the codes use exactly the values from first to end.
func decodeCodes(codes []uint32, stored []int64, first, end uint32) bool {
	current, largest := first, first
	codes[0] = first
	for index, code := range stored {
		if uint64(code) > uint64(largest-first)+codeFirstIndex {
			return false
		}
		decoded := first + uint32(code-codeFirstIndex)
		if code == codeNew {
			decoded = largest + 1
		}
		if code != codeRepeat {
			current = decoded
		}
		largest = max(largest, current)
		codes[index+1] = current
	}
	return largest+1 == end
}

// readDimensions sets t.streamCount and t.columnOffsets, and reports whether decoder has no error.
func (t *keyTable) readDimensions(decoder *frame.Decoder) bool {
	t.streamCount = decoder.ReadCount(maxBlockEntries)
	if t.streamCount == 0 {
		decoder.Failf("block has no stream")
		return false
	}
	columnCount := decoder.ReadCount(maxKeyCodes / t.streamCount)
	t.columnOffsets = decoder.ReadOffsets(t.columnOffsets, columnCount, columnCount*t.streamCount)
	return decoder.Err() == nil
}

// skip passes over a table. It leaves only t.streamCount valid.
func (t *keyTable) skip(decoder *frame.Decoder) {
	if !t.readDimensions(decoder) {
		return
	}
	decoder.SkipStrings(int(t.columnOffsets[t.countColumns()]))
	for column := range t.countColumns() {
		if t.hasStoredCodes(column) {
			decoder.SkipColumn(t.streamCount - 1)
		}
	}
}

func (t *keyTable) read(decoder *frame.Decoder) {
	if !t.readDimensions(decoder) {
		return
	}
	columnCount := t.countColumns()
	decoder.ReadStrings(&t.cells, int(t.columnOffsets[columnCount]))
	t.codes = frame.Resize(t.codes, columnCount*t.streamCount)
	for column := 0; column < columnCount && decoder.Err() == nil; column++ {
		codes := t.getCodes(column)
		first, end := t.columnOffsets[column], t.columnOffsets[column+1]
		if !t.hasStoredCodes(column) {
			for stream := range codes {
				codes[stream] = min(first+uint32(stream), end-1)
			}
			continue
		}
		t.storedCodes = decoder.ReadColumn(t.storedCodes, t.streamCount-1)
		if !decodeCodes(codes, t.storedCodes, first, end) {
			decoder.Failf("codes of key column %d do not match its %d cells", column, end-first)
		}
	}
}
