package block

import (
	"encoding/binary"
	"fmt"
	"slices"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

// recordEnd terminates a record. It takes the position of the length of a head, which is never 0.
const recordEnd = 0

// AppendRecord appends the record of runs to dst. The runs must be sorted by key, with unique keys, sorted entries,
// no two entries of one identity, and no entry above MaxEntryBytes. It panics if the order or the limit is violated,
// since such a record would be acknowledged but unreadable.
func AppendRecord(dst []byte, runs []model.Run) []byte {
	return appendRecord(dst, runs, recordOptions)
}

func appendRecord(dst []byte, runs []model.Run, options WriterOptions) []byte {
	dst, err := appendRecordBlocks(append(dst, recordVersion), runs, options)
	if err != nil {
		panic(fmt.Errorf("invalid runs passed to AppendRecord: %w", err))
	}
	return append(dst, recordEnd)
}

// appendRecordBlocks appends the blocks of runs to the unterminated record in dst.
func appendRecordBlocks(dst []byte, runs []model.Run, options WriterOptions) ([]byte, error) {
	encoder := blockEncoders.Get().(*blockEncoder)
	defer encoder.release()
	b := newBuilder(options, func(content *blockContent) error {
		encoder.encodePlain(content, options.Codec.getFrameCodec())
		dst = slices.Grow(dst, len(encoder.data)+int(plainFrameCount)*binary.MaxVarintLen32)
		for kind := range plainFrameCount {
			dst = appendSlice(dst, encoder.getFrame(kind))
		}
		return nil
	})
	defer b.release()
	var err error
	for index := 0; index < len(runs) && err == nil; index++ {
		err = b.addRun(runs[index])
	}
	if err == nil {
		err = b.flush()
	}
	return dst, err
}

type recordSource struct {
	record []byte
	blocks []Info
	// extents is the memory of the Frames of blocks.
	extents []Extent
}

// NewRecordSource returns a source for a record, which must not change while the source is in use.
func NewRecordSource(record []byte) Source { return &recordSource{record: record} }

// open locates the frames of the record.
func (s *recordSource) open(frameSet) (blockCount int, err error) {
	if len(s.record) == 0 {
		return 0, newCorruptionError("record is empty")
	}
	frameCount := int(plainFrameCount)
	if s.record[0] == version1 {
		frameCount = version1FrameCount
	} else if err := envelope.CheckVersion(int(s.record[0]), recordVersion); err != nil {
		return 0, fmt.Errorf("record: %w", err)
	}
	s.blocks = s.blocks[:0]
	s.extents = slices.Grow(s.extents[:0], frameCount)
	for offset := 1; offset != len(s.record)-1 || s.record[offset] != recordEnd; {
		for index := range frameCount {
			length, size := binary.Uvarint(s.record[offset:])
			if size <= 0 || length >= uint64(len(s.record)-offset-size) || index == 0 && length == 0 {
				return 0, newCorruptionError("block %d of a record of %d bytes is truncated", len(s.blocks), len(s.record))
			}
			s.extents = append(s.extents, Extent{int64(offset + size), int64(length)})
			offset += size + int(length)
		}
		s.blocks = append(s.blocks, Info{Frames: s.extents[len(s.extents)-frameCount:]})
	}
	return len(s.blocks), nil
}

func (s *recordSource) getInfo(index int) *Info       { return &s.blocks[index] }
func (s *recordSource) getSuccessor() (Source, error) { return nil, nil }
func (s *recordSource) close()                        {}

func (s *recordSource) fetchFrames(int, frameSet) error { return nil }

func (s *recordSource) getFrame(index int, kind frameKind) []byte {
	extent := s.blocks[index].getExtent(kind)
	return s.record[extent.Offset:extent.getEnd()]
}

func (s *recordSource) describeBlock(index int) string {
	return fmt.Sprintf("block %d of a record", index)
}

// ReduceRecord appends to dst a record with the entries of record that the selector, the key range and the time range of
// options select. If there is none, it returns dst unchanged. A block of version 1 that has a selected entry, or one with
// a very long selected line, keeps its unselected entries.
func ReduceRecord(dst, record []byte, options ScanOptions) ([]byte, error) {
	s := NewScanner(ScanOptions{Selector: options.Selector, KeyRange: options.KeyRange, TimeRange: options.TimeRange})
	defer s.Close()
	start := len(dst)
	err := s.ScanRecord(record, func(r *Rows) (err error) {
		if len(dst) == start {
			dst = append(dst, record[0])
		}
		var selectedCount int
		for _, span := range r.Spans {
			selectedCount += int(span.To - span.From)
		}
		if selectedCount < r.rowCount && !r.info.isVersion1() {
			if err := r.Load(PartSizes); err != nil {
				return err
			}
			var selectedBytes int64
			for _, span := range r.Spans {
				selectedBytes += r.CountRawBytes(span)
			}
			// Encoding copies the selected rows, and a reader of records reserves twice the block size.
			if selectedBytes <= 2*DefaultBlockBytes {
				dst, err = appendSelectedRows(dst, r)
				return err
			}
		}
		for _, extent := range r.info.Frames {
			dst = appendSlice(dst, record[extent.Offset:extent.getEnd()])
		}
		return nil
	})
	if err != nil || len(dst) == start {
		return dst[:start], err
	}
	return append(dst, recordEnd), nil
}

// appendSelectedRows encodes the selected rows of r as blocks of the unterminated record in dst.
func appendSelectedRows(dst []byte, r *Rows) ([]byte, error) {
	const parts = bodyParts | PartIdentity
	if err := r.Load(parts); err != nil {
		return dst, err
	}
	r.buildKeys()
	runs := make([]model.Run, len(r.Spans))
	for index, span := range r.Spans {
		runs[index] = model.Run{Key: r.GetKey(span.Stream), Entries: make([]model.Entry, span.To-span.From)}
		r.fillEntries(runs[index].Entries, span.From, parts)
	}
	dst, err := appendRecordBlocks(dst, runs, recordOptions)
	if err != nil {
		return dst, r.explainError(newCorruptionError("%v", err))
	}
	return dst, nil
}
