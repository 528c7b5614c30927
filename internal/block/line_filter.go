package block

// filterRows deselects the rows that do not pass the line filter.
func (s *Scanner) filterRows(r *Rows) error {
	if len(r.Spans) == 0 || s.options.LineFilter == nil {
		return nil
	}
	return r.ApplyLineFilter(s.options.LineFilter)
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
