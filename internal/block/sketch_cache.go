package block

import "ringlog/internal/block/shred"

// MinIDBytes is the length from which the value of a label is probably an ID.
const MinIDBytes = 10

// SketchKey identifies a sketch of the shredded lines or metadata whose first frame is at Offset of Object.
type SketchKey struct {
	Object string
	Offset int64
	// Label is empty for the text of the lines. Otherwise, it is a metadata name or a ParsedLabelTest.Source.
	Label string
}

// SketchCache holds sketches of blocks, with which ScanBlocks skips most blocks of a search for a rare text or label value.
type SketchCache interface {
	// GetSketch returns nil if there is none.
	GetSketch(key SketchKey) *shred.Sketch
	// RecordSearch counts a search of a local block that a sketch might have saved, and reports whether to call SetSketch.
	RecordSearch(key SketchKey) (needsSketch bool)
	// SetSketch receives nil if the block cannot have a sketch.
	SetSketch(key SketchKey, sketch *shred.Sketch)
}

// sketchWork is the work that the test of a sketch counts as.
const sketchWork = blockWork / 64

func (r Ref) getSketchKey(firstFrame frameKind, label string) SketchKey {
	return SketchKey{r.Object, r.Info.getExtent(firstFrame).Offset, label}
}

// excludeBySketch reports whether a cached sketch shows that no row of ref passes the prefilter.
func (s *Scanner) excludeBySketch(ref Ref) bool {
	if s.options.Sketches == nil || s.mayPassSketches(ref) {
		return false
	}
	s.countExcludedBlock(ref.Info)
	return true
}

func (s *Scanner) mayPassSketches(ref Ref) bool {
	lacksValue := func(firstFrame frameKind, label, value string) bool {
		if len(value) < MinIDBytes || !ref.Info.hasFrame(firstFrame) {
			return false
		}
		sketch := s.options.Sketches.GetSketch(ref.getSketchKey(firstFrame, label))
		return sketch != nil && !sketch.MayHaveValue(value)
	}
	for _, label := range s.options.MetadataEquals {
		if lacksValue(firstMetadataFrame, label.Name, label.Value) {
			return false
		}
	}
	if test := s.options.ParsedLabel; test != nil && lacksValue(firstLineFrame, test.Source, test.Value) {
		return false
	}
	if !s.prefilter.appliesToLines(ref.Info) {
		return true
	}
	sketch := s.options.Sketches.GetSketch(ref.getSketchKey(firstLineFrame, ""))
	return sketch == nil || sketch.MaySatisfy(s.prefilter.lineRequirement)
}

// offerSketch follows the exclusion of a local block by the prefilter.
func (s *Scanner) offerSketch(object string, block *Rows) error {
	if s.options.Sketches == nil || !s.prefilter.appliesToLines(block.info) {
		return nil
	}
	key := Ref{Object: object, Info: block.info}.getSketchKey(firstLineFrame, "")
	if !s.options.Sketches.RecordSearch(key) {
		return nil
	}
	column, err := block.OpenShredded()
	if err != nil {
		return err
	}
	sketch, err := column.BuildSketch()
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
	if buffered.getMissingFrames(allFrames) != 0 || !s.options.Sketches.RecordSearch(key) {
		return nil
	}
	sketch, err := column.BuildValueSketch(listValues)
	if err == nil {
		s.options.Sketches.SetSketch(key, sketch)
	}
	return err
}
