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
	if len(data) > 0 && data[0]-1 < 0x7F && int(data[0]) < len(data) {
		return data[1 : 1+int(data[0])], data[1+int(data[0]):]
	}
	length, size := binary.Uvarint(data)
	if size <= 0 || data[size-1] == 0 || length > uint64(len(data)-size) {
		return nil, nil
	}
	return data[size:][:length], data[size:][length:]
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
		var name, value []byte
		name, metadata = cutSlice(metadata)
		value, metadata = cutSlice(metadata)
		if value == nil {
			return false
		}
		e.metadataPairCount++
		if index < len(e.sortedNames) && bytes.Equal(e.sortedNames[index], name) {
			continue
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
	s.pairOffsets = append(s.pairOffsets[:0], metadata.Offsets[:metadata.Len()]...)
	for index := range names.Len() {
		s.column.Reset()
		for row, offset := range s.pairOffsets {
			end := metadata.Offsets[row+1]
			var value []byte
			if name, rest := cutSlice(metadata.Data[offset:end]); bytes.Equal(name, names.Get(index)) {
				value, rest = cutSlice(rest)
				s.pairOffsets[row] = end - uint32(len(rest))
			}
			s.column.Append(value)
		}
		s.AddValues(s.column)
	}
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
