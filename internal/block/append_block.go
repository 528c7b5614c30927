package block

import (
	"bytes"
	"cmp"
	"fmt"
)

// AppendBlock copies a block that was written with the writer's codec to the current section. The block may overlap or
// precede the earlier ones. Such a section can be scanned, but Merge needs a source for each of its blocks.
func (w *ObjectWriter) AppendBlock(ref Ref, fetch FetchFunc) error {
	if ref.Info.Codec != w.options.Codec {
		w.err = cmp.Or(w.err, fmt.Errorf("a block of %s has codec %d, expected %d", ref.Object, ref.Info.Codec, w.options.Codec))
	}
	if w.err != nil {
		return w.err
	}
	scanner := NewScanner(ScanOptions{})
	defer scanner.Close()
	source := NewRefSource([]Ref{ref}, fetch)
	defer source.close()
	largestKey := w.builder.lastKey
	w.builder.lastKey = nil
	w.err = w.copyBlock(scanner, &cursor{source: source})
	if bytes.Compare(largestKey, w.builder.lastKey) > 0 {
		w.builder.lastKey = largestKey
	}
	return w.err
}
