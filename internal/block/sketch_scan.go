package block

import (
	"slices"

	"ringlog/internal/block/shred"
)

// MinIDBytes is the length from which the value of a label is probably an ID.
const MinIDBytes = 10

// SketchKey identifies a sketch of the shredded lines or metadata whose first frame is at Offset of Object.
type SketchKey struct {
	Object string
	Offset int64
	// Label is empty for the text of the lines. Otherwise, it is a metadata name or a ParsedLabelTest.Source.
	Label string
}

// SketchCache holds sketches of blocks, with which ScanBlocks skips most blocks of a search for a rare text or label value. Those of
// new objects come from their writers. A scan builds the others, and all sketches of labels, from frames that are local.
type SketchCache interface {
	// GetSketch returns nil if there is none.
	GetSketch(key SketchKey) *shred.Sketch
	// NeedsSketch follows a search that a sketch might have saved, and reports whether to call SetSketch.
	NeedsSketch(key SketchKey) bool
	SetSketch(key SketchKey, sketch *shred.Sketch)
}

// sketchWork is the work that the test of a sketch counts as.
const sketchWork = blockWork / 64

func (r Ref) getSketchKey(firstFrame frameKind, label string) SketchKey {
	return SketchKey{r.Object, r.Info.getExtent(firstFrame).Offset, label}
}

// mayPassSketches returns false only if no row of ref passes the prefilter.
func (s *Scanner) mayPassSketches(ref Ref) bool {
	if s.options.Sketches == nil {
		return true
	}
	lacksValue := func(firstFrame frameKind, label string, values []string) bool {
		if len(values[0]) < MinIDBytes || !ref.Info.hasFrame(firstFrame) {
			return false
		}
		sketch := s.options.Sketches.GetSketch(ref.getSketchKey(firstFrame, label))
		return sketch != nil && !slices.ContainsFunc(values, sketch.MayHaveValue)
	}
	for _, label := range s.options.MetadataEquals {
		if lacksValue(firstMetadataFrame, label.Name, label.Values) {
			return false
		}
	}
	if test := s.options.ParsedLabel; test != nil && lacksValue(firstLineFrame, test.Source, test.Values) {
		return false
	}
	if !s.prefilter.appliesToLines(ref.Info) {
		return true
	}
	sketch := s.options.Sketches.GetSketch(ref.getSketchKey(firstLineFrame, ""))
	return sketch == nil || sketch.MaySatisfy(s.prefilter.sketchQuery)
}

// offerSketch follows the exclusion of block, whose frames are in buffered, by the prefilter.
func (s *Scanner) offerSketch(buffered *bufferedBlock, block *Rows) error {
	const sketchFrames = frameSet(shred.SketchSections) << firstLineFrame
	if s.options.Sketches == nil || !s.prefilter.appliesToLines(block.info) || block.info.resolveFrames(sketchFrames)&^buffered.local != 0 {
		return nil
	}
	key := buffered.getSketchKey(firstLineFrame, "")
	if !s.options.Sketches.NeedsSketch(key) {
		return nil
	}
	column, err := block.OpenShredded()
	if err != nil {
		return err
	}
	sketch, err := column.BuildSketch(nil)
	if err == nil {
		s.options.Sketches.SetSketch(key, sketch)
	}
	return block.explainError(err)
}

// offerValueSketch precedes the search for an ID in column, which is the only source of label in block.
func (s *Scanner) offerValueSketch(block *Rows, firstFrame frameKind, label string, column shred.Column, listValues shred.ValueLister) error {
	source, isBatch := block.source.(*batchSource)
	if s.options.Sketches == nil || !isBatch {
		return nil
	}
	buffered := &source.blocks[block.Block]
	key := buffered.getSketchKey(firstFrame, label)
	if buffered.getMissingFrames(allFrames) != 0 || !s.options.Sketches.NeedsSketch(key) {
		return nil
	}
	sketch, err := column.BuildValueSketch(listValues)
	if err == nil {
		s.options.Sketches.SetSketch(key, sketch)
	}
	return err
}
