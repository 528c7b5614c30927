package block

// EndSortedRun ends the current block. The entries that are written next may overlap or precede the earlier ones, as after
// AppendBlock. The keys of the SectionInfo are then unspecified.
func (w *ObjectWriter) EndSortedRun() error {
	if w.err == nil {
		w.err = w.builder.flush()
		w.builder.startSection()
	}
	return w.err
}
