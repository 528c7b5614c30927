package block

import (
	"slices"

	"ringlog/internal/block/split"
	"ringlog/internal/model"
)

// chooseLineFilter returns the strictest filter that holds for the selected rows of b, or nil.
func (s *scanner) chooseLineFilter(b *decodedBlock) LineFilter {
	mayStoreLabel := func(rows span) bool {
		return b.metadataOffsets[rows.from] != b.metadataOffsets[rows.to] || len(model.StreamKey(b.keys.Get(int(rows.stream))).Get(s.options.ParsedLabel)) > 0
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
		s.proven = append(s.proven, make([]bool, len(s.keep))...)
	}
	if b.getStoredParts()&partLines != 0 {
		if err := s.loadBody(b, partLines, split.Selection{Keep: s.keep, Requirement: filter.Requirement(), Proven: s.proven}); err != nil {
			return err
		}
	}
	if slices.Contains(s.keep, true) {
		filter.FilterLines(b.lines[:b.lineOffsets[len(s.keep)]], b.lineOffsets, s.keep)
	}
	// Proven lines are not decoded, so a comparison of duplicates has to load the lines again.
	b.loaded |= partLines
	for row, isProven := range s.proven {
		if isProven {
			s.keep[row], b.loaded = true, b.loaded&^partLines
		}
	}
	s.spans, b.spans = append(s.spans[:0], b.spans...), b.spans[:0]
	for _, rows := range s.spans {
		for row := rows.from; row < rows.to; row++ {
			from := row
			for row < rows.to && s.keep[row] {
				row++
			}
			if from < row {
				b.spans = append(b.spans, span{rows.stream, from, row})
			}
		}
	}
	return nil
}
