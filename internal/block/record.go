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
	encoder := blockEncoders.Get().(*blockEncoder)
	defer encoder.release()
	dst = append(dst, recordVersion)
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
	if err != nil {
		panic(fmt.Errorf("invalid runs passed to AppendRecord: %w", err))
	}
	return append(dst, recordEnd)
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

// ReduceRecord appends to dst a record with those blocks of record that have an entry selected by the selector, the
// key range and the time range of options. If there is none, it returns dst unchanged. It decodes only heads.
func ReduceRecord(dst, record []byte, options ScanOptions) ([]byte, error) {
	s := NewScanner(ScanOptions{Selector: options.Selector, KeyRange: options.KeyRange, TimeRange: options.TimeRange})
	defer s.Close()
	start := len(dst)
	err := s.ScanRecord(record, func(r *Rows) error {
		if len(dst) == start {
			dst = append(dst, record[0])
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
