package block

import (
	"fmt"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
	"ringlog/internal/model"
)

// Rows holds the columns of one block, and the rows that a scan selected. A row is the index of an entry in the block,
// and a stream is the index of a key. Only the head is decoded at first; Load decodes the other parts.
//
// A Rows, and everything that its methods return, is valid only during the call of the visitor that received it.
type Rows struct {
	// Block is the index of the block in the argument of Scanner.ScanBlocks, or in its record.
	Block int
	// Spans holds the selected rows, in order.
	Spans []Span
	// Timestamps and Levels have an element for each row, selected or not. Each level is a valid model.Level. With
	// ScanOptions.SkipTimes, they may be nil until PartTimestamps and PartLevels are loaded.
	Timestamps, Levels []int64

	scanner *Scanner
	source  Source
	info    *Info
	// cursor is the cursor of a merge that has opened the block, or nil.
	cursor *cursor

	keys keyTable
	// builtKeys holds each key that GetKey has built, or nil. They refer to keyBytes.
	builtKeys [][]byte
	keyBytes  []byte
	// Stream i has the rows from streamOffsets[i] to streamOffsets[i+1].
	streamOffsets []uint32
	rowCount      int
	rawBytes      int64
	metadataNames metadataNames
	// encodedTimestamps and encodedLevels alias the head.
	encodedTimestamps, encodedLevels []byte
	// timestampMemory and levelMemory are kept apart, so that no caller can reslice the values of an earlier block.
	timestampMemory, levelMemory []int64

	loaded Parts
	// readFrames is the frames that were used, and selectedBytes the raw bytes of the selected streams and time range.
	readFrames    frameSet
	selectedBytes int64
	// lineOffsets and metadataOffsets are PartSizes, as prefix sums.
	lineOffsets, metadataOffsets []uint32
	// lines and metadata have a string for each row. Those of unselected rows are unspecified.
	lines, metadata shred.Strings
	// hasSharedLines means that lines.Data belongs to a cache. lineBuffer then holds the memory that it replaced.
	hasSharedLines bool
	lineBuffer     []byte
	// pushes, pushIndexes, positions and occurrences are PartIdentity.
	pushes                 []push
	pushIndexes            []uint32
	positions, occurrences []int64
	// encodedIdentity holds the last fields of a head of version 1.
	encodedIdentity []byte

	// columns holds the memory of the results of GetLabelColumn and ReadMetadataColumn. columnCount are in use.
	columns     []*Column
	columnCount int
	// bodyBytes is the size of the decoded lines, metadata and columns.
	bodyBytes int64
}

// Span is the non-empty range of rows From <= row < To of one stream.
type Span struct {
	Stream, From, To uint32
}

// Column holds a string for each row or for each stream.
type Column struct {
	// Values may have duplicates. Value 0, and no other, is empty, which means that the label is absent.
	Values frame.Strings
	// Codes holds indexes in Values.
	Codes []uint32
}

// Get returns the value of a row or a stream.
func (c *Column) Get(index uint32) []byte { return c.Values.Get(int(c.Codes[index])) }

// reset makes c hold count empty strings.
func (c *Column) reset(count int) {
	c.Values.Reset()
	c.Values.Append(nil)
	c.Codes = frame.ResizeZeroed(c.Codes, count)
}

// Parts is a set of the parts of entries that are decoded on demand.
type Parts uint8

// The parts.
const (
	PartLines Parts = 1 << iota
	PartMetadata
	// PartIdentity is Arrival, ResendDelay, Origin, Position and Occurrence. Loading it also loads headParts.
	PartIdentity
	// PartSizes is the lengths of the line and of the metadata.
	PartSizes
	PartLevels
	PartTimestamps

	headParts = PartLevels | PartTimestamps
	bodyParts = PartLines | PartMetadata
)

// getFrames returns the frames that may hold p.
func (p Parts) getFrames() (frames frameSet) {
	for index, partFrames := range [...]frameSet{
		1<<frameLines | frameSet(shred.AllSections)<<firstLineFrame,
		1<<frameMetadata | frameSet(shred.AllSections)<<firstMetadataFrame,
		1 << frameIdentity,
		1 << frameSizes,
	} {
		if p&(1<<index) != 0 {
			frames |= partFrames
		}
	}
	return frames
}

var rowsPool pool[Rows]

// newRows returns a block of source with nothing decoded. The caller releases it.
func (s *Scanner) newRows(source Source, index int) *Rows {
	info := source.getInfo(index)
	r := rowsPool.get(int(info.RawBytes))
	r.Block = index
	r.scanner = s
	r.source = source
	r.info = info
	r.Spans = r.Spans[:0]
	r.rowCount = 0
	r.Timestamps, r.Levels = nil, nil
	r.builtKeys = r.builtKeys[:0]
	r.loaded, r.readFrames, r.selectedBytes = 0, 0, 0
	r.columnCount = 0
	return r
}

func (r *Rows) release() {
	r.restoreLineBuffer()
	r.setBodyBytes(0)
	if r.scanner.current == r {
		r.scanner.current = nil
	}
	size := max(cap(r.lines.Data), cap(r.metadata.Data), int(r.info.RawBytes))
	if size <= maxSmallBytes && cap(r.keyBytes)+r.keys.cells.Size() > maxSmallBytes {
		// A merge would otherwise hold such buffers for each of its small blocks.
		r.keys, r.builtKeys, r.keyBytes = keyTable{}, nil, nil
	}
	r.scanner, r.source, r.info, r.cursor = nil, nil, nil, nil
	r.encodedTimestamps, r.encodedLevels = nil, nil
	rowsPool.put(r, size)
}

// columnBytesPerRow covers the timestamp, the level, the identity and the offsets of a row.
const columnBytesPerRow = 52

// countBodyBytes updates r.bodyBytes after a decode.
func (r *Rows) countBodyBytes() {
	size := columnBytesPerRow * r.rowCount
	if r.loaded&PartLines != 0 {
		size += len(r.lines.Data)
	}
	if r.loaded&PartMetadata != 0 {
		size += len(r.metadata.Data)
	}
	r.setBodyBytes(int64(size))
}

func (r *Rows) setBodyBytes(size int64) {
	r.scanner.bodyBytes += size - r.bodyBytes
	r.bodyBytes = size
}

// explainError adds the location of the block to err, which may be nil.
func (r *Rows) explainError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", r.source.describeBlock(r.Block), err)
}

// CountRows returns the number of rows of the block, selected or not.
func (r *Rows) CountRows() int { return r.rowCount }

// GetTimeBounds returns a range that contains all timestamps of the block, without decoding them.
func (r *Rows) GetTimeBounds() model.TimeRange {
	if isRecord := r.info.EntryCount == 0; isRecord {
		return model.AllTime
	}
	return r.info.TimeRange
}

// CountStreams returns the number of streams of the block, selected or not.
func (r *Rows) CountStreams() int { return r.keys.streamCount }

// maxGrownKeyBytes is the size of the built keys from which GetKey allocates memory for all keys at once, because each key
// retains the buffer that it was appended to.
const maxGrownKeyBytes = 64 << 10

// AppendKey appends the key of a stream to dst. Unlike GetKey, it retains nothing.
func (r *Rows) AppendKey(dst []byte, stream uint32) model.StreamKey {
	return r.keys.appendKey(dst, int(stream))
}

// FindStream returns the stream of row.
func (r *Rows) FindStream(row uint32) uint32 {
	stream, _ := slices.BinarySearch(r.streamOffsets[1:], row+1)
	return uint32(stream)
}

// GetKey returns the key of a stream. GetLabelColumn is cheaper for a few labels of many streams.
func (r *Rows) GetKey(stream uint32) model.StreamKey {
	if len(r.builtKeys) == 0 {
		r.builtKeys = frame.ResizeZeroed(r.builtKeys, r.keys.streamCount)
		r.keyBytes = r.keyBytes[:0]
	}
	if r.builtKeys[stream] == nil {
		start, capacity := len(r.keyBytes), cap(r.keyBytes)
		r.keyBytes = r.keys.appendKey(r.keyBytes, int(stream))
		r.builtKeys[stream] = slices.Clip(r.keyBytes[start:])
		if cap(r.keyBytes) > capacity && len(r.keyBytes) >= maxGrownKeyBytes {
			if size := r.keys.sumKeyBytes(); size > cap(r.keyBytes) {
				r.keyBytes = append(make([]byte, 0, size), r.keyBytes...)
			}
		}
	}
	return r.builtKeys[stream]
}

// buildKeys calls GetKey for each selected stream. It allocates their memory at once, because each key would retain the
// buffer that it was appended to.
func (r *Rows) buildKeys() {
	if len(r.builtKeys) == 0 {
		r.keyBytes = slices.Grow(r.keyBytes[:0], r.sumSelectedKeyBytes())
	}
	for _, span := range r.Spans {
		r.GetKey(span.Stream)
	}
}

// sumSelectedKeyBytes returns the total length of the keys of the selected streams, or MaxBlockBytes if that is less.
func (r *Rows) sumSelectedKeyBytes() (size int) {
	for column := range r.keys.countColumns() {
		codes := r.keys.getCodes(column)
		for index, span := range r.Spans {
			if index == 0 || span.Stream != r.Spans[index-1].Stream {
				size += len(r.keys.cells.Get(int(codes[span.Stream])))
			}
		}
	}
	return min(size, MaxBlockBytes)
}

// getKeyMemoryBytes returns the memory of the key table and of the built keys.
func (r *Rows) getKeyMemoryBytes() int64 {
	const offsetBytes, sliceBytes = 4, 24
	return int64(r.keys.cells.Size() + offsetBytes*(r.keys.cells.Len()+len(r.keys.codes)) + len(r.keyBytes) + sliceBytes*len(r.builtKeys))
}

// GetLabelColumn returns the value of the stream label name for each stream.
func (r *Rows) GetLabelColumn(name string) *Column {
	column := r.allocateColumn()
	r.keys.fillLabelColumn(column, name)
	return column
}

func (r *Rows) allocateColumn() *Column {
	if r.columnCount == len(r.columns) {
		r.columns = append(r.columns, new(Column))
	}
	r.columnCount++
	return r.columns[r.columnCount-1]
}

// GetLine returns the line of a selected row. It requires PartLines.
func (r *Rows) GetLine(row uint32) []byte { return getString(&r.lines, row) }

// GetMetadata returns the metadata of a selected row. It requires PartMetadata.
func (r *Rows) GetMetadata(row uint32) model.Metadata { return getString(&r.metadata, row) }

// GetLines returns the lines in the form that LineFilter.FilterLines takes. It requires PartLines.
func (r *Rows) GetLines() (lines []byte, offsets []uint32) { return r.lines.Data, r.lines.Offsets }

// getString returns the string of row, or nil if it is empty.
func getString(list *shred.Strings, row uint32) []byte {
	start, end := list.Offsets[row], list.Offsets[row+1]
	if start == end {
		return nil
	}
	return list.Data[start:end:end]
}

// GetLineBytes returns the length of the line of row. It requires PartSizes.
func (r *Rows) GetLineBytes(row uint32) int { return int(r.lineOffsets[row+1] - r.lineOffsets[row]) }

// CountRawBytes returns the size of the lines and the metadata of span. It requires PartSizes.
func (r *Rows) CountRawBytes(span Span) int64 {
	return int64(r.lineOffsets[span.To]-r.lineOffsets[span.From]) +
		int64(r.metadataOffsets[span.To]-r.metadataOffsets[span.From])
}

// GetEntry returns a selected row, with the parts that are loaded.
func (r *Rows) GetEntry(row uint32) model.Entry {
	var entries [1]model.Entry
	r.fillEntries(entries[:], row, r.loaded)
	return entries[0]
}

// fillEntries sets entries to the rows that start at from. The given parts must be loaded.
func (r *Rows) fillEntries(entries []model.Entry, from uint32, parts Parts) {
	for index := range entries {
		row := from + uint32(index)
		entry := &entries[index]
		*entry = model.Entry{Timestamp: r.Timestamps[row], Level: model.Level(r.Levels[row])}
		if parts&PartIdentity != 0 {
			entryPush := r.getPush(row)
			entry.Arrival, entry.Origin, entry.ResendDelay = entryPush.arrival, entryPush.origin, entryPush.resendDelay
			entry.Position, entry.Occurrence = uint32(r.positions[row]), uint32(r.occurrences[row])
		}
		if parts&PartLines != 0 {
			entry.Line = r.GetLine(row)
		}
		if parts&PartMetadata != 0 {
			entry.Metadata = r.GetMetadata(row)
		}
	}
}

// GetIdentity returns the Origin and the Occurrence of row. It requires PartIdentity.
func (r *Rows) GetIdentity(row uint32) (origin uint64, occurrence uint32) {
	return r.getPush(row).origin, uint32(r.occurrences[row])
}

// GetLastArrival is model.Entry.GetLastArrival of row. It requires PartIdentity.
func (r *Rows) GetLastArrival(row uint32) int64 {
	return r.getPush(row).arrival + r.getPush(row).resendDelay
}

func (r *Rows) getPush(row uint32) push { return r.pushes[r.pushIndexes[row]] }

// findRow returns the first row of span whose timestamp is not less than timestamp, or span.To.
func (r *Rows) findRow(span Span, timestamp int64) uint32 {
	index, _ := slices.BinarySearch(r.Timestamps[span.From:span.To], timestamp)
	return span.From + uint32(index)
}

func (r *Rows) getTimeRange(span Span) model.TimeRange {
	return model.TimeRange{Min: r.Timestamps[span.From], Max: r.Timestamps[span.To-1]}
}
