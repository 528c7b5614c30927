package block

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

// ErrNoBody means that a scan needs a body that ReduceRecord removed.
var ErrNoBody = errors.New("record was reduced to its heads")

// recordEnd terminates a record. It takes the position of the length of a head, which is never 0.
const recordEnd = 0

// AppendRecord appends the record of runs to dst. The runs must be sorted by key, with unique keys, sorted entries,
// no two entries of one identity, and no entry above MaxEntryBytes. It panics if the order or the limit is violated,
// since such a record would be acknowledged but unreadable.
func AppendRecord(dst []byte, runs []model.Run) []byte {
	return appendRecord(dst, runs, DefaultBlockBytes)
}

func appendRecord(dst []byte, runs []model.Run, blockBytes int) []byte {
	b := newBuilder(CodecMinLZ, blockBytes)
	defer b.release()
	dst = append(dst, frame.Version)
	flush := func() {
		b.record = b.appendHead(b.record[:0])
		headLength := len(b.record)
		b.record = b.appendBody(b.record)
		dst = appendRecordBlock(dst, recordBlock{b.record[:headLength], b.record[headLength:]})
		b.startNextBlock()
	}
	for _, run := range runs {
		if err := b.addRun(run, flush); err != nil {
			panic(fmt.Errorf("invalid runs passed to AppendRecord: %w", err))
		}
	}
	if !b.isEmpty() {
		flush()
	}
	return append(dst, recordEnd)
}

// recordBlock holds the frames of a block. The body is empty if the record was reduced to its heads.
type recordBlock struct {
	head, body []byte
}

func appendRecordBlock(dst []byte, b recordBlock) []byte {
	dst = append(binary.AppendUvarint(dst, uint64(len(b.head))), b.head...)
	return append(binary.AppendUvarint(dst, uint64(len(b.body))), b.body...)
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
		frameCount = 2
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
		info := Info{Frames: s.extents[len(s.extents)-frameCount:]}
		if s.record[0] == version1 {
			info = Info{Head: info.Frames[0], Body: info.Frames[1]}
		}
		s.blocks = append(s.blocks, info)
	}
	return len(s.blocks), nil
}

func (s *recordSource) getInfo(index int) *Info       { return &s.blocks[index] }
func (s *recordSource) getSuccessor() (Source, error) { return nil, nil }
func (s *recordSource) close()                        {}

func (s *recordSource) fetchFrames(index int, frames frameSet) error {
	if frames == 1<<frameLines && !s.blocks[index].hasFrame(frameLines) {
		return ErrNoBody
	}
	return nil
}

func (s *recordSource) getFrame(index int, kind frameKind) []byte {
	extent := s.blocks[index].getExtent(kind)
	return s.record[extent.Offset:extent.getEnd()]
}

func (s *recordSource) describeBlock(index int) string {
	return fmt.Sprintf("block %d of a record", index)
}

// ReduceRecord appends to dst a record with those blocks of record that have an entry selected by the selector, the
// key range and the time range of options. It omits the bodies unless options.NeedsBodies. If no block is selected,
// it returns dst unchanged. It decompresses no body.
func ReduceRecord(dst, record []byte, options ScanOptions) ([]byte, error) {
	start := len(dst)
	err := visitSelectedBlocks(record, options, func(b recordBlock) {
		if len(dst) == start {
			dst = append(dst, frame.Version)
		}
		if !options.NeedsBodies() {
			b.body = nil
		}
		dst = appendRecordBlock(dst, b)
	})
	if err != nil || len(dst) == start {
		return dst[:start], err
	}
	return append(dst, recordEnd), nil
}

// visitSelectedBlocks calls visit for each block that has a selected entry.
func visitSelectedBlocks(record []byte, options ScanOptions, visit func(recordBlock)) error {
	s := NewScanner(options.withSizesOnly())
	defer s.Close()
	return s.ScanRecord(record, func(r *Rows) error {
		visit(recordBlock{r.source.getFrame(r.Block, frameHead), r.source.getFrame(r.Block, frameLines)})
		return nil
	})
}
