package block

import (
	"bytes"
	"sync/atomic"
)

// SharedRecord is a record whose lines are decompressed once for any number of scans, which may be concurrent. Each block
// is decompressed by the first scan that needs its lines.
type SharedRecord struct {
	payload []byte
	// lines has an element for each block. No scan modifies the bytes.
	lines []atomic.Pointer[[]byte]
}

// NewSharedRecord copies record.
func NewSharedRecord(record []byte) (*SharedRecord, error) {
	source := recordSource{record: record}
	blockCount, err := source.open(allFrames)
	if err != nil {
		return nil, err
	}
	return &SharedRecord{payload: bytes.Clone(record), lines: make([]atomic.Pointer[[]byte], blockCount)}, nil
}

// ScanSharedRecord is ScanRecord for a SharedRecord.
func (s *Scanner) ScanSharedRecord(record *SharedRecord, visit func(*Rows) error) error {
	s.sharedRecord = record
	defer func() { s.sharedRecord = nil }()
	return s.ScanRecord(record.payload, visit)
}

// aliasSharedLines makes r.lines.Data refer to the lines of the block in record, until r is released.
func (r *Rows) aliasSharedLines(record *SharedRecord) error {
	lines := record.lines[r.Block].Load()
	if lines == nil {
		d, err := r.beginFrame(frameLines)
		if err != nil {
			return err
		}
		lines = new(d.ReadBytes(nil))
		if err := d.End(); err != nil {
			return err
		}
		record.lines[r.Block].Store(lines)
	}
	r.restoreLineBuffer()
	r.lineBuffer, r.lines.Data, r.hasSharedLines = r.lines.Data, *lines, true
	return nil
}

// restoreLineBuffer keeps the next user of r from overwriting the lines of a SharedRecord.
func (r *Rows) restoreLineBuffer() {
	if r.hasSharedLines {
		r.lines.Data, r.lineBuffer, r.hasSharedLines = r.lineBuffer, nil, false
	}
}
