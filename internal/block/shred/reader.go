package shred

import (
	"encoding/binary"
	"fmt"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/sched/checkpoint"
)

// maxDepth bounds the depth of a tree. The encoder stays well below it.
const maxDepth = 24

// node is a sequence of strings. Its stored data is decoded at the first use. After an error, which the Reader keeps,
// the methods return any result, but neither panic nor take long.
type node interface {
	// rebuildStrings returns the selected strings, of which there is at least one. The caller may change the spans.
	rebuildStrings(r *Reader, selected selection) batch
	searcher
}

// chunk is a range of a section. For SectionDirectory, it is a range of the decompressed directory.
type chunk struct {
	section        Section
	offset, length uint32
}

// Reader reads one block at a time. The zero value is ready for Open, and reuse avoids allocation. It is not safe for
// concurrent use. An error for invalid data wraps frame.ErrCorrupt.
type Reader struct {
	// Checkpoints, if not nil, lets other work run during long calls, which return its error.
	Checkpoints *checkpoint.Counter

	source               Source
	isVersion2           bool
	rowCount, totalBytes int
	roots                []node
	err                  error
	// sections holds the sections that have been read, and the decompressed directory.
	sections   Sections
	timestamps []int64

	// position is that of the parser in the directory, and sectionEnds the end of the last chunk of each section.
	position    int
	sectionEnds [SectionCount]uint32
	// valueBudget is the number of strings that further nodes may have. It bounds the memory for an invalid block.
	valueBudget int

	// work is the sum of the arguments of addWork.
	work int
	// timeNodeCount is the number of the parsed nodes that are relative to the timestamps.
	timeNodeCount int
	// batchBudget is the number of further strings and bytes that the nodes may rebuild for the current batch.
	batchBudget int

	// row is the row of the string that a leaf appends.
	row    uint32
	search search

	fields frame.Decoder
	readerMemory
}

// readerMemory holds the memory of the open block.
type readerMemory struct {
	textNodes       frame.Arena[textNode]
	numberNodes     frame.Arena[numberNode]
	idNodes         frame.Arena[idNode]
	dictionaryNodes frame.Arena[dictionaryNode]
	listNodes       frame.Arena[listNode]
	shapesNodes     frame.Arena[shapesNode]
	shapes          frame.Arena[shape]
	pieces          frame.Arena[piece]
	edges           frame.Arena[edge]
	indexes         frame.Arena[uint32]
	numbers         frame.Arena[int64]
	bytes           frame.Arena[byte]
	directory       []byte
	fieldIndexes    []uint32
	lazyNodes       frame.Arena[lazyNode]
	publicPieces    frame.Arena[Piece]
	publicShapes    frame.Arena[[]uint32]
	spans           frame.Arena[Span]
	columns         frame.ColumnReader
	sketchValues    []uint32
	sketchBitmap    []uint64

	// The following fields hold the memory of one batch, or of one call.
	batchIndexes     frame.Arena[uint32]
	batchSpans       frame.Arena[Span]
	batchData        frame.Arena[byte]
	batchChildren    frame.Arena[childBatch]
	batchNumbers     []int64
	digitGroups      []uint32
	parts, pairParts []part
	emptySpans       []Span
	selected         selection
	isSelected       []bool
}

func (m *readerMemory) releaseAll() {
	for _, memory := range [...]interface{ Release(int) }{&m.textNodes, &m.numberNodes, &m.idNodes, &m.dictionaryNodes,
		&m.lazyNodes, &m.publicPieces, &m.publicShapes,
		&m.listNodes, &m.shapesNodes, &m.shapes, &m.pieces, &m.edges, &m.indexes, &m.numbers, &m.bytes, &m.spans} {
		memory.Release(0)
	}
}

// Open reads the directory of a block with rowCount rows and columnCount columns. It invalidates all that r returned
// for the previous block, except what it appended to the caller's buffers.
func (r *Reader) Open(source Source, rowCount, columnCount int) error {
	r.releaseAll()
	r.source = source
	r.search.reader = r
	r.rowCount = rowCount
	r.row = 0
	r.timestamps = nil
	r.roots = r.roots[:0]
	if r.err = r.loadDirectory(); r.err != nil {
		return r.err
	}
	if uint(rowCount) > MaxRows || uint(columnCount) > uint(len(r.directory)) {
		r.failf("%d rows or %d columns exceed the limit", rowCount, columnCount)
	}
	r.valueBudget = maxDepth * (r.totalBytes + rowCount*columnCount)
	for len(r.roots) < columnCount && r.err == nil {
		r.roots = append(r.roots, r.parseNode(rowCount, 0))
	}
	if r.position != len(r.directory) {
		r.failf("directory has %d bytes after %d columns", len(r.directory)-r.position, columnCount)
	}
	return r.err
}

func (r *Reader) loadDirectory() error {
	stored, err := r.source.ReadSection(SectionDirectory)
	if err != nil {
		return err
	}
	r.isVersion2 = r.source.IsVersion2()
	r.columns.Reset(r.isVersion2)
	r.fields.Resume(stored)
	r.totalBytes = r.fields.ReadCount(MaxBytes)
	r.directory = slices.Grow(r.fields.ReadBytes(r.directory), paddingBytes)
	r.position = 0
	r.sections = Sections{SectionDirectory: r.directory}
	clear(r.sectionEnds[:])
	return r.fields.End()
}

// failf records that the block is invalid, unless r already has an error, and ends the parser's input.
func (r *Reader) failf(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", frame.ErrCorrupt, fmt.Sprintf(format, arguments...))
	}
	r.position = len(r.directory)
}

// parseNode parses a node with count strings. The result is unusable if r has an error.
func (r *Reader) parseNode(count, depth int) node {
	r.valueBudget -= count
	if r.valueBudget < 0 || depth > maxDepth {
		r.failf("node of %d strings at depth %d exceeds the limits of a block of %d bytes", count, depth, r.totalBytes)
	}
	switch nodeType := r.readCount(nodeLazy); {
	case r.err != nil:
		return nil
	case nodeType == nodeText:
		return r.parseText(count)
	case nodeType == nodeNumber:
		return r.parseNumbers(count)
	case nodeType == nodeID:
		return r.parseIDs(count)
	case nodeType == nodeDictionary:
		return r.parseDictionary(count, depth)
	case nodeType == nodeList:
		return r.parseList(count, depth)
	case nodeType == nodeLazy:
		return r.skipNode(count, depth)
	}
	return r.parseShapes(count, depth)
}

// parseEdge parses the number of the strings of a child of a node at depth, and that child.
func (r *Reader) parseEdge(depth int) edge {
	count := r.readCount(r.totalBytes + r.rowCount)
	timeNodeCount := r.timeNodeCount
	child := r.parseNode(count, depth+1)
	return edge{node: child, count: uint32(count), hasTimestamps: r.timeNodeCount > timeNodeCount}
}

// readCount reads an integer from the directory. It returns 0 if that exceeds limit, which is an error.
func (r *Reader) readCount(limit int) int {
	if r.position < len(r.directory) {
		if count := int(r.directory[r.position]); count <= min(limit, 127) {
			r.position++
			return count
		}
	}
	count, length := binary.Uvarint(r.directory[r.position:])
	if length <= 0 || limit < 0 || count > uint64(limit) {
		if r.err == nil {
			r.failf("count at offset %d of the directory is truncated or exceeds %d", r.position, limit)
		}
		return 0
	}
	r.position += length
	return int(count)
}

func (r *Reader) readBytes(length int) []byte {
	if length > len(r.directory)-r.position {
		r.failf("%d bytes at offset %d exceed the directory", length, r.position)
		return nil
	}
	r.position += length
	return r.directory[r.position-length : r.position]
}

func (r *Reader) readSlice() []byte { return r.readBytes(r.readLength()) }

// readLength reads the number of some elements, each of which has at least one further byte in the directory.
func (r *Reader) readLength() int { return r.readCount(len(r.directory) - r.position) }

func (r *Reader) readChunk() chunk {
	descriptor := r.readCount(frame.MaxFieldBytes*int(SectionCount) - 1)
	result := chunk{section: Section(descriptor % int(SectionCount)), length: uint32(descriptor / int(SectionCount))}
	if result.section == SectionDirectory {
		result.offset = uint32(r.position)
		r.readBytes(int(result.length))
	} else {
		result.offset = r.sectionEnds[result.section]
		r.sectionEnds[result.section] += result.length
	}
	return result
}

// loadChunk returns the bytes of stored, or nil after an error.
func (r *Reader) loadChunk(stored chunk) []byte {
	section := &r.sections[stored.section]
	if *section == nil && stored.length > 0 && r.err == nil {
		var data []byte
		if data, r.err = r.source.ReadRange(stored.section, int(stored.offset), int(stored.length)); data != nil || r.err != nil {
			return data
		}
		*section, r.err = r.source.ReadSection(stored.section)
		*section = (*section)[:len(*section):len(*section)] // appendBytes reads spare capacity.
	}
	end := int(stored.offset) + int(stored.length)
	if end > len(*section) {
		r.failf("section %d has %d bytes, expected at least %d", stored.section, len(*section), end)
	}
	if r.err != nil {
		return nil
	}
	return (*section)[stored.offset:end]
}

// loadTimestamps sets r.timestamps, and reports whether r has no error.
func (r *Reader) loadTimestamps() bool {
	if r.timestamps == nil && r.err == nil {
		r.timestamps, r.err = r.source.ReadTimestamps()
		if len(r.timestamps) != r.rowCount {
			r.failf("block has %d timestamps for %d rows", len(r.timestamps), r.rowCount)
		}
	}
	return r.err == nil
}

// addWork reports whether r has no error.
func (r *Reader) addWork(work int) bool {
	if r.work += work; r.err == nil {
		r.err = r.Checkpoints.AddWork(work)
	}
	return r.err == nil
}
