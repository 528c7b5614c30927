package block

import (
	"sync"

	"ringlog/internal/model"
)

// Columns holds the selected entries of one stream in one block, in timestamp order.
type Columns struct {
	Key model.StreamKey
	// Timestamps and Levels are parallel. Each level is a valid model.Level.
	Timestamps, Levels []int64
	HasMetadata        bool
}

// ScannedBlock is a block that has selected entries.
type ScannedBlock struct {
	// Source numbers the calls of HeadScanner.Scan, and Block is the index in that source.
	Source, Block int
	// TimeRange spans the selected entries.
	TimeRange model.TimeRange
}

// HeadScanner reads the heads of sources one after another. It builds no entries and merges nothing, so it visits every
// copy of an entry. FindSuspects then names the few blocks that Merge must compare to find the duplicates.
type HeadScanner struct {
	scanner      *Scanner
	tracksCopies bool
	sourceCount  int
	// hashes has an element for each visited entry. Those of blocks[i] end at blockEnds[i].
	hashes    []uint64
	blocks    []ScannedBlock
	blockEnds []int
	// bitmap is the scratch buffer of findRepeated.
	bitmap []struct{ isSeen, isRepeated uint64 }
}

var headScanners = sync.Pool{New: func() any { return new(HeadScanner) }}

// NewHeadScanner returns a scanner of the entries that the selector, the key range and the time range of options
// select. FindSuspects requires tracksCopies, which costs about 16 bytes of memory for each entry. The caller must call
// Close.
func NewHeadScanner(options ScanOptions, tracksCopies bool) *HeadScanner {
	h := headScanners.Get().(*HeadScanner)
	h.scanner, h.tracksCopies, h.sourceCount = NewScanner(options.withSizesOnly()), tracksCopies, 0
	h.hashes, h.blocks, h.blockEnds = h.hashes[:0], h.blocks[:0], h.blockEnds[:0]
	return h
}

// Stats returns the work done so far.
func (h *HeadScanner) Stats() Stats { return h.scanner.stats }

// Close releases h, which must not be used again.
func (h *HeadScanner) Close() {
	h.scanner.Close()
	h.scanner = nil
	headScanners.Put(h)
}

// Scan calls visit for each stream of each block of source, until visit returns an error. The columns are valid only
// during the call.
func (h *HeadScanner) Scan(source Source, visit func(Columns) error) error {
	h.sourceCount++
	return h.scanner.visitBlocks(source, func(b *Rows) error {
		timeRange := model.EmptyTimeRange
		for _, rows := range b.Spans {
			timeRange = timeRange.Union(b.getTimeRange(rows))
			err := visit(Columns{
				Key: b.GetKey(rows.Stream), Timestamps: b.Timestamps[rows.From:rows.To], Levels: b.Levels[rows.From:rows.To],
				HasMetadata: b.HasMetadata(),
			})
			if err == nil && h.tracksCopies {
				err = h.appendHashes(b, rows)
			}
			if err != nil {
				return err
			}
		}
		if h.tracksCopies {
			h.blocks = append(h.blocks, ScannedBlock{Source: h.sourceCount - 1, Block: b.Block, TimeRange: timeRange})
			h.blockEnds = append(h.blockEnds, len(h.hashes))
		}
		return nil
	})
}

// ReduceRecord appends record to dst if it has an entry selected by the selector, the key range and the time range of
// options.
func ReduceRecord(dst, record []byte, options ScanOptions) ([]byte, error) {
	s := NewScanner(options.withSizesOnly())
	defer s.Close()
	err := s.ScanRecord(record, func(*Rows) error { return nil })
	if err != nil || s.stats.LinesProcessed == 0 {
		return dst, err
	}
	return append(dst, record...), nil
}
