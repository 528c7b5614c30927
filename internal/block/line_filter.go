package block

import (
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/split"
)

// chooseLineFilter returns the strictest filter that holds for the selected rows of b, or nil.
func (s *scanner) chooseLineFilter(b *decodedBlock) LineFilter {
	mayStoreLabel := func(rows span) bool {
		return b.hasMetadata(rows) || len(b.getKey(rows).Get(s.options.ParsedLabel)) > 0
	}
	if s.options.ParsedLabelFilter == nil || slices.ContainsFunc(b.spans, mayStoreLabel) {
		return s.options.LineFilter
	}
	return s.options.ParsedLabelFilter
}

// filterRows removes the rows that do not pass the line filter from the spans of b.
func (s *scanner) filterRows(b *decodedBlock) error {
	filter := s.chooseLineFilter(b)
	if filter == nil || len(b.spans) == 0 {
		return nil
	}
	s.keep, s.proven = b.markRows(s.keep), s.proven[:0]
	if s.options.SkipLines {
		s.proven = frame.ResizeZeroed(s.proven, len(s.keep))
	}
	if b.getStoredParts()&partLines != 0 {
		selection := split.Selection{Keep: s.keep, Requirement: filter.Requirement(), Proven: s.proven}
		if err := s.loadBody(b, partLines, selection); err != nil {
			return err
		}
	}
	if slices.Contains(s.keep, true) {
		filter.FilterLines(b.lines[:b.lineOffsets[len(s.keep)]], b.lineOffsets, s.keep)
	}
	b.loaded |= partLines
	for row, isProven := range s.proven {
		if isProven {
			s.keep[row] = true
			// Proven lines are not decoded, so a comparison of duplicates has to load the lines again.
			b.loaded &^= partLines
		}
	}
	s.spans = append(s.spans[:0], b.spans...)
	b.spans = appendKeptSpans(b.spans[:0], s.spans, s.keep)
	return nil
}

// appendKeptSpans appends to dst each maximal range of rows of spans for which keep is true.
func appendKeptSpans(dst, spans []span, keep []bool) []span {
	for _, rows := range spans {
		for row := rows.from; row < rows.to; row++ {
			from := row
			for row < rows.to && keep[row] {
				row++
			}
			if from < row {
				dst = append(dst, span{rows.stream, from, row})
			}
		}
	}
	return dst
}
