package block

import "ringlog/internal/block/frame"

// filterRows deselects the rows that do not pass the line filter.
func (s *Scanner) filterRows(r *Rows) error {
	if len(r.Spans) == 0 || s.options.LineFilter == nil {
		return nil
	}
	if !s.cachesMatches(r) || r.info.hasFrame(firstLineFrame) {
		return r.ApplyLineFilter(s.options.LineFilter)
	}
	if !s.loadCachedMatches(r) {
		// All lines are decompressed anyway, which takes longer than searching them.
		if err := r.Load(PartLines); err != nil {
			return err
		}
		s.keep = frame.Resize(s.keep, r.rowCount)
		frame.Fill(s.keep, true)
		s.options.LineFilter.FilterLines(r.lines.Data, r.lines.Offsets, s.keep)
		s.cacheMatches(r)
	}
	r.KeepRows(s.keep)
	return nil
}

// ApplyLineFilter deselects the rows whose lines do not pass filter. If filter has a requirement, it rebuilds no
// shredded line.
func (r *Rows) ApplyLineFilter(filter LineFilter) error {
	s := r.scanner
	s.keep = r.MarkRows(s.keep)
	if requirement := filter.Requirement(); len(requirement) > 0 && r.info.hasFrame(firstLineFrame) {
		column, err := r.OpenShredded()
		if err != nil {
			return err
		}
		if err := column.Filter(requirement, s.keep); err != nil {
			return r.explainError(err)
		}
	} else {
		if err := r.Load(PartLines); err != nil {
			return err
		}
		filter.FilterLines(r.lines.Data, r.lines.Offsets, s.keep)
	}
	r.KeepRows(s.keep)
	return nil
}
