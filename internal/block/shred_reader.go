package block

import "ringlog/internal/block/shred"

// shredReader reads the shredded lines or metadata of the current block of a Scanner. It is its own shred.Source.
type shredReader struct {
	reader shred.Reader
	// block is nil unless reader is open.
	block      *Rows
	firstFrame frameKind
	isVersion2 bool
	sections   [shred.SectionCount]pagedSection
}

func (s *shredReader) open(block *Rows, firstFrame frameKind, columnCount int) (*shred.Reader, error) {
	block.scanner.setCurrent(block)
	if s.block == block {
		return &s.reader, nil
	}
	s.block = block
	s.firstFrame = firstFrame
	// The Info of a record has no count, and the prefilter of an object has decoded no head.
	err := s.reader.Open(s, max(int(block.info.EntryCount), block.rowCount), columnCount)
	if err != nil {
		s.block = nil
	}
	return &s.reader, err
}

// ReadSection implements shred.Source.
func (s *shredReader) ReadSection(section shred.Section) ([]byte, error) {
	kind := s.firstFrame + frameKind(section)
	if !s.block.info.hasFrame(kind) {
		return nil, nil
	}
	content, err := s.block.readFrame(kind)
	if err != nil || section != shred.SectionDirectory {
		return content, err
	}
	if s.isVersion2 = isVersion2(s.block.source.getFrame(s.block.Block, kind)); s.isVersion2 {
		clear(s.sections[:]) // Version 2 has no page checksums, so its sections are read whole.
		return content, nil
	}
	return s.cutPageChecksums(content)
}

// IsVersion2 implements shred.Source.
func (s *shredReader) IsVersion2() bool { return s.isVersion2 }

// ReadTimestamps implements shred.Source. The prefilter calls it before the head is decoded.
func (s *shredReader) ReadTimestamps() ([]int64, error) {
	if s.block.rowCount == 0 {
		s.block.scanner.stats.HeadsDecoded++
		if err := s.block.decodeKeys(); err != nil {
			return nil, err
		}
		if err := s.block.decodeColumns(); err != nil {
			return nil, err
		}
	}
	err := s.block.decodeParts(PartTimestamps)
	return s.block.Timestamps, err
}
