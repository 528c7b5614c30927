package block

import (
	"cmp"
	"fmt"
)

// codecMixed is stored in the index of a section whose blocks have first CodecMinLZ and then CodecShred.
const codecMixed = codecCount

// EndSortedRun ends the current block. The entries that are written next may overlap or precede the earlier ones, but must
// not repeat them. Such a section can be scanned, but Merge needs a source for each of its sorted runs, and the keys of
// its SectionInfo are unspecified.
func (w *ObjectWriter) EndSortedRun() error {
	if w.err == nil {
		w.err = w.builder.flush()
		w.builder.startSection()
	}
	return w.err
}

// AppendBlock copies a block to the current section, as a sorted run of its own. It must have the writer's codec, except
// that a section with CodecMinLZ may end with blocks that have CodecShred.
func (w *ObjectWriter) AppendBlock(ref Ref, fetch FetchFunc) error {
	if w.options.Codec == CodecMinLZ && ref.Info.Codec == CodecShred {
		w.finalBlockCount++
	} else if ref.Info.Codec != w.options.Codec {
		w.err = cmp.Or(w.err, fmt.Errorf("a block of %s has codec %d, expected %d", ref.Object, ref.Info.Codec, w.options.Codec))
	}
	if err := w.EndSortedRun(); err != nil {
		return err
	}
	scanner := NewScanner(ScanOptions{})
	defer scanner.Close()
	source := NewRefSource([]Ref{ref}, fetch)
	defer source.close()
	w.err = w.copyBlock(scanner, &cursor{source: source})
	return w.EndSortedRun()
}
