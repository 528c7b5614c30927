package block

import (
	"slices"
	"sync"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

// decodedBlock holds the columns of one block. It is decoded in stages, each only if a scan needs it: the keys, the
// timestamps, levels and lengths, and each of the entryParts. A row is the index of an entry in the block.
type decodedBlock struct {
	// source and index locate the block, so that its body can be read later.
	source Source
	index  int

	keys frame.Strings
	// Stream i has the rows from streamOffsets[i] to streamOffsets[i+1].
	streamOffsets                              []uint32
	timestamps, levels, positions, occurrences []int64
	pushIndexes                                []int64
	pushes                                     []push
	lineOffsets, metadataOffsets               []uint32
	lines, metadata                            []byte
	// encodedIdentity holds the last fields of the head, from which partIdentity is decoded.
	encodedIdentity []byte
	loaded          entryParts

	// spans holds the rows that the scan selected, in order.
	spans []span
}

// span is a non-empty range of rows of one stream.
type span struct {
	stream, from, to uint32
}

// entryParts is a set of the parts of entries that are decoded on demand.
type entryParts uint8

const (
	partLines entryParts = 1 << iota
	partMetadata
	// partIdentity is the pushes, the positions and the occurrences.
	partIdentity
	bodyParts = partLines | partMetadata
)

var decodedBlocks = sync.Pool{New: func() any { return new(decodedBlock) }}

func newDecodedBlock(source Source, index int) *decodedBlock {
	b := decodedBlocks.Get().(*decodedBlock)
	b.source, b.index, b.loaded, b.spans = source, index, 0, b.spans[:0]
	return b
}

func (b *decodedBlock) release() {
	b.source = nil
	if cap(b.lines)+cap(b.metadata) <= maxPooledBytes {
		decodedBlocks.Put(b)
	}
}

// getStoredParts returns the parts of the body that have at least one byte.
func (b *decodedBlock) getStoredParts() (parts entryParts) {
	if b.lineOffsets[len(b.timestamps)] > 0 {
		parts |= partLines
	}
	if b.metadataOffsets[len(b.timestamps)] > 0 {
		parts |= partMetadata
	}
	return parts
}

// markRows returns, in the memory of buffer, whether each row is in b.spans.
func (b *decodedBlock) markRows(buffer []bool) []bool {
	marks := frame.ResizeZeroed(buffer, len(b.timestamps))
	for _, rows := range b.spans {
		for row := rows.from; row < rows.to; row++ {
			marks[row] = true
		}
	}
	return marks
}

// countRawBytes returns the size of the lines and the metadata of rows.
func (b *decodedBlock) countRawBytes(rows span) int64 {
	return int64(b.lineOffsets[rows.to]-b.lineOffsets[rows.from]) +
		int64(b.metadataOffsets[rows.to]-b.metadataOffsets[rows.from])
}

// fillEntries sets entries to the rows that start at from. The given parts must be loaded.
func (b *decodedBlock) fillEntries(entries []model.Entry, from uint32, parts entryParts) {
	for i := range entries {
		entry, row := &entries[i], int(from)+i
		entry.Timestamp, entry.Level = b.timestamps[row], model.Level(b.levels[row])
		if parts&partIdentity != 0 {
			entryPush := &b.pushes[b.pushIndexes[row]]
			entry.Arrival, entry.Origin = entryPush.arrival, entryPush.origin
			entry.Position, entry.Occurrence = uint32(b.positions[row]), uint32(b.occurrences[row])
		} else {
			entry.Arrival, entry.Origin, entry.Position, entry.Occurrence = 0, 0, 0, 0
		}
		entry.Line = slicePart(b.lines, b.lineOffsets, row, parts&partLines != 0)
		entry.Metadata = slicePart(b.metadata, b.metadataOffsets, row, parts&partMetadata != 0)
	}
}

// slicePart returns the bytes of row, or nil if there are none or they are not needed.
func slicePart(data []byte, offsets []uint32, row int, isNeeded bool) []byte {
	if !isNeeded || offsets[row] == offsets[row+1] {
		return nil
	}
	return data[offsets[row]:offsets[row+1]:offsets[row+1]]
}

// findRow returns the first of rows whose timestamp is not less than timestamp, or rows.to.
func (b *decodedBlock) findRow(rows span, timestamp int64) uint32 {
	index, _ := slices.BinarySearch(b.timestamps[rows.from:rows.to], timestamp)
	return rows.from + uint32(index)
}

// getKey returns the stream key of rows. It aliases b.
func (b *decodedBlock) getKey(rows span) model.StreamKey { return b.keys.Get(int(rows.stream)) }

func (b *decodedBlock) getTimeRange(rows span) model.TimeRange {
	return model.TimeRange{Min: b.timestamps[rows.from], Max: b.timestamps[rows.to-1]}
}

func (b *decodedBlock) hasMetadata(rows span) bool {
	return b.metadataOffsets[rows.from] != b.metadataOffsets[rows.to]
}
