package block

import (
	"bytes"
	"encoding/binary"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
)

// cutSlice removes a length and that many bytes from data. Unless the length is positive, minimally encoded and fits,
// it returns nil.
func cutSlice(data []byte) (slice, rest []byte) {
	length, size := binary.Uvarint(data)
	if size <= 0 || data[size-1] == 0 || length > uint64(len(data)-size) {
		return nil, nil
	}
	return data[size:][:length], data[size:][length:]
}

// cutPair removes a pair from data if it has name, and returns its value. Otherwise it returns nil and data.
func cutPair(data, name []byte) (value, rest []byte) {
	// Both lengths usually have one byte.
	if start := len(name) + 2; start < min(len(data), 0x80) && int(data[0]) == len(name) && data[start-1]-1 < 0x7F {
		if end := start + int(data[start-1]); end <= len(data) && string(data[1:start-1]) == string(name) {
			return data[start:end], data[end:]
		}
	} else if actualName, rest := cutSlice(data); bytes.Equal(actualName, name) {
		if value, rest = cutSlice(rest); value != nil {
			return value, rest
		}
	}
	return nil, data
}

// collectMetadataNames sets e.metadataNames and e.metadataPairCount.
func (e *blockEncoder) collectMetadataNames(metadata *shred.Strings) {
	e.sortedNames = e.sortedNames[:0]
	e.metadataPairCount = 0
	e.metadataNames.list.Reset()
	e.metadataNames.isUnlisted = false
	for row := 0; row < metadata.Len() && len(metadata.Data) > 0; row++ {
		if !e.addMetadataNames(metadata.Get(row)) {
			e.metadataPairCount = 0
			e.metadataNames.isUnlisted = true
			return
		}
	}
	for _, name := range e.sortedNames {
		e.metadataNames.list.Append(name)
	}
}

// addMetadataNames adds the names of one entry. It returns false if they are not canonical or too many.
func (e *blockEncoder) addMetadataNames(metadata []byte) bool {
	for index := 0; len(metadata) > 0; index++ {
		e.metadataPairCount++
		var name, value []byte
		if index < len(e.sortedNames) {
			if value, metadata = cutPair(metadata, e.sortedNames[index]); value != nil {
				continue
			}
		}
		name, metadata = cutSlice(metadata)
		if value, metadata = cutSlice(metadata); value == nil {
			return false
		}
		position, isFound := slices.BinarySearchFunc(e.sortedNames, name, bytes.Compare)
		if position < index || !isFound && len(e.sortedNames) == maxMetadataNames {
			return false
		}
		if !isFound {
			e.sortedNames = slices.Insert(e.sortedNames, position, name)
		}
		index = position
	}
	return true
}

// suitsMetadataColumns reports whether the metadata is canonical, and dense enough for a value in each column and row.
func (e *blockEncoder) suitsMetadataColumns(content *blockContent) bool {
	const maxValuesPerPair = 32
	return e.metadataPairCount > 0 && e.metadataNames.list.Len()*len(content.timestamps) <= maxValuesPerPair*e.metadataPairCount
}

// addMetadataColumns adds a column for each of names, with the empty value in the rows that lack it.
func (s *shredder) addMetadataColumns(metadata *shred.Strings, names *frame.Strings) {
	// maxPassColumns bounds the memory for the columns that one pass over the metadata collects.
	const maxPassColumns = 32
	rowCount := metadata.Len()
	s.pairOffsets = append(s.pairOffsets[:0], metadata.Offsets[:rowCount]...)
	for first := 0; first < names.Len(); first += maxPassColumns {
		s.metadataValues = frame.Resize(s.metadataValues, min(names.Len()-first, maxPassColumns)*rowCount)
		for row := range rowCount {
			s.collectValues(metadata, row, names, first)
		}
		for column := range slices.Chunk(s.metadataValues, rowCount) {
			s.AddValues(metadata.Data, column)
		}
	}
}

// collectValues sets the values of row in s.metadataValues, whose columns are those of names from nameIndex on. A long value
// that equals that of the previous row, as a resource attribute does, gets the same span, so it is not hashed again.
func (s *shredder) collectValues(metadata *shred.Strings, row int, names *frame.Strings, nameIndex int) {
	const minSharedValueBytes = 16
	end, values := metadata.Offsets[row+1], s.metadataValues
	pairs := metadata.Data[s.pairOffsets[row]:end]
	for position := row; position < len(values); position, nameIndex = position+len(s.pairOffsets), nameIndex+1 {
		var value []byte
		value, pairs = cutPair(pairs, names.Get(nameIndex))
		values[position] = shred.Span{Start: end - uint32(len(pairs)+len(value)), Length: uint32(len(value))}
		if row == 0 || len(value) < minSharedValueBytes {
			continue
		}
		if previous := values[position-1]; bytes.Equal(value, metadata.Data[previous.Start:previous.GetEnd()]) {
			values[position] = previous
		}
	}
	s.pairOffsets[row] = end - uint32(len(pairs))
}

// encodeNames encodes frameNames.
func (e *blockEncoder) encodeNames() {
	e.sortedNames = e.sortedNames[:0]
	for label := range e.keys.getLabels("") {
		if count := len(e.sortedNames); count == 0 || !bytes.Equal(e.sortedNames[count-1], label.name) {
			e.sortedNames = append(e.sortedNames, label.name)
		}
	}
	slices.SortFunc(e.sortedNames, bytes.Compare)
	var labelNames frame.Strings
	for _, name := range slices.CompactFunc(e.sortedNames, bytes.Equal) {
		labelNames.Append(name)
	}
	// Every lookup decodes this frame, so it has the fastest codec.
	e.output.BeginVersion(e.data, frame.CodecMinLZ, frameVersion)
	e.metadataNames.write(&e.output)
	e.output.WriteCount(labelNames.Len())
	e.output.WriteStrings(&labelNames)
	e.endFrame(frameNames)
}
