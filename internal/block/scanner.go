package block

import (
	"bytes"
	"fmt"
	"sync"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/split"
	"ringlog/internal/model"
)

// scanner decodes blocks and selects their rows.
type scanner struct {
	options ScanOptions
	stats   Stats
	decoder blockDecoder
	// lastMatches holds the last result of each matcher. Adjacent streams share most label values.
	lastMatches []matchResult
	// keep and proven back the fields of a split.Selection. spans is a scratch buffer.
	keep, proven []bool
	spans        []span
}

type matchResult struct {
	value            []byte
	isKnown, isMatch bool
}

var scanners = sync.Pool{New: func() any { return new(scanner) }}

func newScanner(options ScanOptions) *scanner {
	s := scanners.Get().(*scanner)
	s.options, s.stats, s.lastMatches = options, Stats{}, frame.Resize(s.lastMatches, len(options.Selector))
	for i := range s.lastMatches {
		s.lastMatches[i].isKnown = false
	}
	return s
}

func (s *scanner) release() {
	s.options = ScanOptions{}
	s.decoder.Resume(nil) // Drops the reference to the last frame.
	scanners.Put(s)
}

func (s *scanner) matchesStream(key model.StreamKey) bool {
	if !s.options.KeyRange.Contains(key) {
		return false
	}
	for i := range s.options.Selector {
		matcher, last := &s.options.Selector[i], &s.lastMatches[i]
		if value := key.Get(matcher.Name); !last.isKnown || !bytes.Equal(value, last.value) {
			*last = matchResult{append(last.value[:0], value...), true, matcher.Matches(value)}
		}
		if !last.isMatch {
			return false
		}
	}
	return true
}

// openBlock decodes the head of a block and selects its rows by stream and time. The caller releases the block.
func (s *scanner) openBlock(source Source, index int) (*decodedBlock, error) {
	b := newDecodedBlock(source, index)
	head, err := source.readHead(index)
	if err == nil {
		err = s.selectRows(b, head)
	}
	if err != nil {
		b.release()
		return nil, fmt.Errorf("head of %s: %w", source.describeBlock(index), err)
	}
	return b, nil
}

func (s *scanner) selectRows(b *decodedBlock, head []byte) error {
	s.stats.HeadsDecoded++
	if err := s.decoder.decodeKeys(b, head); err != nil {
		return err
	}
	s.spans = s.spans[:0]
	for stream := range b.keys.Len() {
		if s.matchesStream(b.keys.Get(stream)) {
			s.spans = append(s.spans, span{stream: uint32(stream)})
		}
	}
	if len(s.spans) == 0 {
		return nil
	}
	if err := s.decoder.decodeColumns(b); err != nil {
		return err
	}
	timeRange := s.options.TimeRange
	for _, rows := range s.spans {
		rows.from, rows.to = b.streamOffsets[rows.stream], b.streamOffsets[rows.stream+1]
		if b.timestamps[rows.to-1] > timeRange.Max {
			rows.to = b.findRow(rows, timeRange.Max+1)
		}
		if b.timestamps[rows.from] < timeRange.Min {
			rows.from = b.findRow(rows, timeRange.Min)
		}
		if rows.from < rows.to {
			b.spans = append(b.spans, rows)
			s.stats.LinesProcessed += int64(rows.to - rows.from)
			s.stats.BytesProcessed += b.countRawBytes(rows)
		}
	}
	return nil
}

// loadParts decodes those of the given parts that are not loaded yet, at least for the rows of b.spans.
func (s *scanner) loadParts(b *decodedBlock, parts entryParts) error {
	if parts &^= b.loaded; parts == 0 {
		return nil
	}
	b.loaded |= parts // An error ends the scan.
	if parts&partIdentity != 0 {
		if err := s.decoder.decodeIdentity(b); err != nil {
			return fmt.Errorf("head of %s: %w", b.source.describeBlock(b.index), err)
		}
	}
	if parts&b.getStoredParts() == 0 {
		return nil
	}
	s.keep = b.markRows(s.keep)
	return s.loadBody(b, parts, split.Selection{Keep: s.keep})
}

func (s *scanner) loadBody(b *decodedBlock, parts entryParts, selection split.Selection) error {
	s.stats.BodiesDecoded++
	body, err := b.source.readBody(b.index, s.options.NeedsBodies())
	if err == nil {
		err = s.decoder.decodeBody(b, body, parts, selection)
	}
	if err != nil {
		return fmt.Errorf("body of %s: %w", b.source.describeBlock(b.index), err)
	}
	return nil
}

// visitBlocks calls visit with each block of source, with its rows selected by stream and time, and closes source.
func (s *scanner) visitBlocks(source Source, visit func(*decodedBlock) error) error {
	defer source.close()
	var c cursor
	if err := c.openSource(source); err != nil {
		return err
	}
	for ; ; c.index++ {
		if hasBlock, err := c.hasBlock(); !hasBlock {
			return err
		}
		b, err := s.openBlock(c.source, c.index)
		if err != nil {
			return err
		}
		err = visit(b)
		b.release()
		if err != nil {
			return err
		}
	}
}
