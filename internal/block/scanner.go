package block

import (
	"bytes"
	"slices"
	"sort"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
	"ringlog/internal/model"
	"ringlog/internal/sched/checkpoint"
)

// Scanner decodes blocks and selects their rows. It merges nothing, so it visits every copy of an entry.
type Scanner struct {
	options     ScanOptions
	visitFrames frameSet
	stats       Stats
	decoder     blockDecoder
	checkpoints *checkpoint.Counter
	// current is the block whose frames were read last. The frames of other blocks may have been overwritten, so
	// lineReader and metadataReader can be open only for this one.
	current                    *Rows
	lineReader, metadataReader shredReader
	prefilter                  prefilter
	record                     recordSource
	local                      localFrames
	// sharedRecord is set during ScanSharedRecord.
	sharedRecord *SharedRecord
	// bodyBytes is the sum of Rows.bodyBytes over the blocks that are not released.
	bodyBytes int64

	// The other fields are scratch buffers.
	labelColumn            Column
	keep, isMatch          []bool
	spans                  []Span
	streams, rows, offsets []uint32
	key                    []byte
	values                 shred.Values
}

// Any scanner may meet large blocks.
var scanners pool[Scanner]

// NewScanner returns a scanner of the entries that options select. The caller must call Close.
func NewScanner(options ScanOptions) *Scanner {
	s := scanners.getLarge()
	s.options = options
	s.visitFrames = options.getVisitFrames()
	s.stats, s.bodyBytes = Stats{}, 0
	s.setCheckpoints(newCounter(options.Checkpoint))
	s.prefilter.isPrepared = false
	return s
}

// Stats returns the work done so far.
func (s *Scanner) Stats() Stats { return s.stats }

// Close releases s, which must not be used again.
func (s *Scanner) Close() {
	s.options = ScanOptions{}
	s.record.record = nil
	s.setCheckpoints(nil)
	s.setCurrent(nil)
	s.decoder.Resume(nil) // Drops the reference to the last frame.
	scanners.putLarge(s)
}

// blockWork is the work that a block counts as, so that a checkpoint precedes each.
const blockWork = 1 << 20

// newCounter returns nil, which never yields, if function is nil.
func newCounter(function func() error) *checkpoint.Counter {
	if function == nil {
		return nil
	}
	return checkpoint.NewCounter(function)
}

func (s *Scanner) setCheckpoints(checkpoints *checkpoint.Counter) {
	s.checkpoints = checkpoints
	s.lineReader.reader.Checkpoints = checkpoints
	s.metadataReader.reader.Checkpoints = checkpoints
}

func (s *Scanner) setCurrent(block *Rows) {
	if s.current != block {
		s.current = block
		s.lineReader.block, s.metadataReader.block = nil, nil
	}
}

// ScanRecord calls visit for each block of record that has a selected row, until visit returns an error.
func (s *Scanner) ScanRecord(record []byte, visit func(*Rows) error) error {
	s.record.record = record
	blockCount, err := s.record.open(allFrames)
	for index := 0; index < blockCount && err == nil; index++ {
		err = s.visitBlock(s.newRows(&s.record, index), prefilterResult{}, visit)
	}
	return err
}

// visitBlock calls visit if block has a selected row, and releases block.
func (s *Scanner) visitBlock(block *Rows, prefiltered prefilterResult, visit func(*Rows) error) error {
	defer func() {
		if (block.readFrames|prefiltered.readFrames)&bodyFrames != 0 {
			s.stats.BytesProcessed += block.selectedBytes
		}
		block.release()
	}()
	if mayHaveRow, err := s.mayHaveSelectedTimestamp(block); !mayHaveRow {
		return block.explainError(err)
	}
	if err := s.selectRows(block); err != nil || len(block.Spans) == 0 || !block.mayHaveLabels(s.options.MetadataEquals) {
		return block.explainError(err)
	}
	if prefiltered.matches != nil {
		block.KeepRows(prefiltered.matches)
	}
	if !prefiltered.isLineFilterApplied {
		if err := s.filterRows(block); err != nil {
			return err
		}
	}
	if err := s.applyExclusions(block); err != nil || len(block.Spans) == 0 {
		return block.explainError(err)
	}
	if !s.options.SkipTimes || !s.options.SkipIdentity {
		if err := block.Load(headParts); err != nil {
			return err
		}
	}
	return visit(block)
}

// mayHaveLabels returns false if the head shows that one of labels is neither a stream label nor metadata.
func (r *Rows) mayHaveLabels(labels []RequiredLabel) bool {
	for _, label := range labels {
		isPossible := label.Values[0] == "" || r.MayHaveMetadata(label.Name)
		for stored := range r.keys.getLabels(label.Name) {
			if !isPossible {
				_, isPossible = slices.BinarySearch(label.Values, string(stored.value))
			}
		}
		if !isPossible {
			return false
		}
	}
	return true
}

// openBlock decodes the head of a block and selects its rows by stream and time. The caller releases the block.
func (s *Scanner) openBlock(source Source, index int) (*Rows, error) {
	block := s.newRows(source, index)
	err := s.selectRows(block)
	s.stats.BytesProcessed += block.selectedBytes
	if err == nil && block.rowCount > 0 {
		err = block.decodeParts(headParts)
	}
	if err == nil {
		err = s.applyExclusions(block)
	}
	if err := block.explainError(err); err != nil {
		block.release()
		return nil, err
	}
	block.countBodyBytes()
	return block, nil
}

func (s *Scanner) selectRows(r *Rows) error {
	if err := s.checkpoints.AddWork(blockWork); err != nil {
		return err
	}
	s.stats.HeadsDecoded++
	if err := r.decodeKeys(); err != nil {
		return err
	}
	s.selectStreams(&r.keys)
	if err := s.checkpoints.Err(); err != nil || len(s.streams) == 0 {
		return err
	}
	if err := r.decodeColumns(); err != nil {
		return err
	}
	timeRange := s.options.TimeRange
	isCut := !timeRange.ContainsRange(r.GetTimeBounds())
	if isCut {
		if err := r.decodeParts(PartTimestamps); err != nil {
			return err
		}
	}
	var rowCount int64
	for _, stream := range s.streams {
		span := Span{stream, r.streamOffsets[stream], r.streamOffsets[stream+1]}
		if isCut && r.Timestamps[span.To-1] > timeRange.Max {
			span.To = r.findRow(span, timeRange.Max+1)
		}
		if isCut && r.Timestamps[span.From] < timeRange.Min {
			span.From = r.findRow(span, timeRange.Min)
		}
		if span.From < span.To {
			r.Spans = append(r.Spans, span)
			rowCount += int64(span.To - span.From)
		}
	}
	s.stats.LinesProcessed += rowCount
	return s.measureSelectedRows(r, rowCount)
}

// measureSelectedRows sets r.selectedBytes to the size of the rowCount selected rows. It estimates the size rather than
// fetch a frame for it.
func (s *Scanner) measureSelectedRows(r *Rows, rowCount int64) error {
	hasSizes := r.loaded&PartSizes != 0 || len(r.source.getFrame(r.Block, frameSizes)) > 0 ||
		r.info.resolveFrames(s.visitFrames)&(1<<frameSizes) != 0
	if rowCount == 0 || rowCount == int64(r.rowCount) || !hasSizes {
		r.selectedBytes = r.rawBytes * rowCount / int64(r.rowCount)
		return nil
	}
	if err := r.decodeParts(PartSizes); err != nil {
		return err
	}
	for _, span := range r.Spans {
		r.selectedBytes += r.CountRawBytes(span)
	}
	return nil
}

// selectStreams sets s.streams to the streams of keys that the key range and the selector select.
func (s *Scanner) selectStreams(keys *keyTable) {
	from, to := 0, keys.streamCount
	if bound := s.options.KeyRange.From; len(bound) > 0 {
		from = s.findStream(keys, bound)
	}
	if bound := s.options.KeyRange.To; len(bound) > 0 {
		to = s.findStream(keys, bound)
	}
	s.streams = frame.Resize(s.streams, max(to-from, 0))
	for index := range s.streams {
		s.streams[index] = uint32(from + index)
	}
	for index := 0; index < len(s.options.Selector) && len(s.streams) > 0; index++ {
		s.applyMatcher(keys, &s.options.Selector[index])
	}
}

// findStream returns the number of keys that precede bound.
func (s *Scanner) findStream(keys *keyTable, bound model.StreamKey) int {
	return sort.Search(keys.streamCount, func(stream int) bool {
		s.key = keys.appendKey(s.key[:0], stream)
		return bytes.Compare(s.key, bound) >= 0
	})
}

// applyMatcher removes the streams that do not satisfy matcher from s.streams.
func (s *Scanner) applyMatcher(keys *keyTable, matcher *model.Matcher) {
	column := &s.labelColumn
	keys.fillLabelColumn(column, matcher.Name)
	s.isMatch = frame.Resize(s.isMatch, column.Values.Len())
	for code := range s.isMatch {
		s.isMatch[code] = mayMatch(matcher, column.Values.Get(code), s.checkpoints)
	}
	kept := s.streams[:0]
	for _, stream := range s.streams {
		if s.isMatch[column.Codes[stream]] {
			kept = append(kept, stream)
		}
	}
	s.streams = kept
}
