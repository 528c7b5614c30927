package block

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
)

// SharedRecord is a record whose lines are decompressed once for any number of scans, which may be concurrent. Each block
// is decompressed by the first scan that needs its lines.
//
// A record has few lines of each service, so decoding its heads costs far more than searching those. A scan of one service
// therefore opens only the blocks in which the lines of that service contain the literals of its line filter.
type SharedRecord struct {
	source recordSource
	// runs is in the order of the rows.
	runs []serviceRun
	// lines has an element for each block. No scan modifies the bytes.
	lines []atomic.Pointer[[]byte]
}

// serviceRun is the rows of one service in one block.
type serviceRun struct {
	serviceHash, block, rowCount, rawBytes uint32
	// lineStart and lineEnd are offsets in the lines of the block.
	lineStart, lineEnd uint32
}

// NewSharedRecord copies record. checkpoint is as in ScanOptions.
func NewSharedRecord(record []byte, checkpoint func() error) (*SharedRecord, error) {
	shared := &SharedRecord{source: recordSource{record: bytes.Clone(record)}}
	blockCount, err := shared.source.open(allFrames)
	if err != nil {
		return nil, err
	}
	shared.lines = make([]atomic.Pointer[[]byte], blockCount)
	scanner := NewScanner(ScanOptions{TimeRange: model.AllTime, SkipTimes: true, SkipIdentity: true, Checkpoint: checkpoint})
	defer scanner.Close()
	return shared, scanner.ScanRecord(record, shared.addRuns)
}

func (s *SharedRecord) addRuns(r *Rows) error {
	if err := r.Load(PartSizes); err != nil {
		return err
	}
	services := r.GetLabelColumn(model.ServiceNameLabel)
	for index, span := range r.Spans {
		if index == 0 || services.Codes[span.Stream] != services.Codes[span.Stream-1] {
			hash := uint32(xxh3.Hash(services.Get(span.Stream)))
			s.runs = append(s.runs, serviceRun{serviceHash: hash, block: uint32(r.Block), lineStart: r.lineOffsets[span.From]})
		}
		run := &s.runs[len(s.runs)-1]
		run.rowCount += span.To - span.From
		run.rawBytes += uint32(r.CountRawBytes(span))
		run.lineEnd = r.lineOffsets[span.To]
	}
	return nil
}

// GetMemoryBytes returns the size of s without its decompressed lines.
func (s *SharedRecord) GetMemoryBytes() int64 {
	const runBytes, blockBytes = 24, 256
	return int64(len(s.source.record) + runBytes*cap(s.runs) + blockBytes*len(s.lines))
}

// ScanSharedRecord is ScanRecord for a SharedRecord.
func (s *Scanner) ScanSharedRecord(record *SharedRecord, visit func(*Rows) error) error {
	s.sharedRecord = record
	defer func() { s.sharedRecord = nil }()
	var serviceHash uint32
	matcherIndex := slices.IndexFunc(s.options.Selector, isServiceEquality)
	if matcherIndex >= 0 {
		serviceHash = uint32(xxh3.HashString(s.options.Selector[matcherIndex].Value))
	}
	var nextBlock uint32
	for _, run := range record.runs {
		if run.block < nextBlock || matcherIndex >= 0 && (run.serviceHash != serviceHash || s.excludeRun(run)) {
			continue
		}
		nextBlock = run.block + 1
		if err := s.visitBlock(s.newRows(&record.source, int(run.block)), prefilterResult{}, visit); err != nil {
			return err
		}
	}
	return nil
}

// excludeRun reports whether no line of a run of s.sharedRecord can pass the line filter, and then counts the run as processed.
// It leaves any error to the visit of the block.
func (s *Scanner) excludeRun(run serviceRun) bool {
	requirement := s.options.getRequirement()
	if len(requirement) == 0 || s.sharedRecord.source.blocks[run.block].isVersion1() {
		return false
	}
	lines, err := s.loadSharedLines(int(run.block))
	if err != nil || len(lines) < int(run.lineEnd) {
		return false
	}
	for _, clause := range requirement {
		if !clause.Match(lines[run.lineStart:run.lineEnd]) {
			s.stats.LinesProcessed += int64(run.rowCount)
			s.stats.BytesProcessed += int64(run.rawBytes)
			return true
		}
	}
	return false
}

// loadSharedLines returns the lines of a block of s.sharedRecord.
func (s *Scanner) loadSharedLines(index int) ([]byte, error) {
	record := s.sharedRecord
	if lines := record.lines[index].Load(); lines != nil {
		return *lines, nil
	}
	fields, err := record.source.blocks[index].openFrame(frameLines, record.source.getFrame(index, frameLines))
	if err != nil {
		return nil, err
	}
	s.decoder.Resume(fields)
	lines := s.decoder.ReadBytes(nil)
	if err := s.decoder.End(); err != nil {
		return nil, err
	}
	record.lines[index].Store(&lines)
	return lines, nil
}

// aliasLines makes r.lines.Data refer to lines, which other scans share, until r is released.
func (r *Rows) aliasLines(lines []byte) {
	r.restoreLineBuffer()
	r.lineBuffer, r.lines.Data, r.hasSharedLines = r.lines.Data, lines, true
}

// restoreLineBuffer keeps the next user of r from overwriting shared lines.
func (r *Rows) restoreLineBuffer() {
	if r.hasSharedLines {
		r.lines.Data, r.lineBuffer, r.hasSharedLines = r.lineBuffer, nil, false
	}
}
