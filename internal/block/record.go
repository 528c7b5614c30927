package block

import (
	"encoding/binary"
	"errors"
	"fmt"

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

// splitRecord appends the blocks of record to blocks.
func splitRecord(blocks []recordBlock, record []byte) ([]recordBlock, error) {
	if len(record) == 0 {
		return nil, fmt.Errorf("%w: record is empty", ErrCorrupt)
	}
	if err := envelope.CheckVersion(int(record[0]), frame.Version); err != nil {
		return nil, fmt.Errorf("record: %w", err)
	}
	for rest := record[1:]; len(rest) != 1 || rest[0] != recordEnd; {
		var b recordBlock
		b.head, rest = cutFrame(rest)
		b.body, rest = cutFrame(rest)
		if len(b.head) == 0 || len(rest) == 0 {
			return nil, fmt.Errorf("%w: block %d of a record of %d bytes is truncated", ErrCorrupt, len(blocks), len(record))
		}
		blocks = append(blocks, b)
	}
	return blocks, nil
}

// cutFrame removes a length and that many bytes from data. If data is too short, both results are empty.
func cutFrame(data []byte) (content, rest []byte) {
	length, size := binary.Uvarint(data)
	if size <= 0 || length > uint64(len(data)-size) {
		return nil, nil
	}
	return data[size:][:length], data[size:][length:]
}

type recordSource struct {
	record []byte
	blocks []recordBlock
	// firstBlock is the memory of blocks for a record with one block.
	firstBlock [1]recordBlock
}

// NewRecordSource returns a source for a record, which must not change while the source is in use.
func NewRecordSource(record []byte) Source { return &recordSource{record: record} }

func (s *recordSource) open() (blockCount int, err error) {
	s.blocks, err = splitRecord(s.firstBlock[:0], s.record)
	return len(s.blocks), err
}

func (s *recordSource) getInfo(int) *Info                  { return nil }
func (s *recordSource) readHead(index int) ([]byte, error) { return s.blocks[index].head, nil }
func (s *recordSource) getSuccessor() (Source, error)      { return nil, nil }
func (s *recordSource) close()                             {}

func (s *recordSource) describeBlock(index int) string {
	return fmt.Sprintf("block %d of a record", index)
}

func (s *recordSource) readBody(index int, _ bool) ([]byte, error) {
	if len(s.blocks[index].body) == 0 {
		return nil, ErrNoBody
	}
	return s.blocks[index].body, nil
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
	s, source := newScanner(options), &recordSource{record: record}
	defer s.release()
	if _, err := source.open(); err != nil {
		return err
	}
	for index, frames := range source.blocks {
		b, err := s.openBlock(source, index)
		if err != nil {
			return err
		}
		isSelected := len(b.spans) > 0
		b.release()
		if isSelected {
			visit(frames)
		}
	}
	return nil
}
