package block

import "ringlog/internal/block/shred"

// SketchCache holds sketches of the shredded lines of blocks, with which ScanBlocks skips most blocks of a search for a rare
// text. offset is that of the first frame of those lines in the object.
type SketchCache interface {
	// GetSketch returns nil if there is none.
	GetSketch(object string, offset int64) *shred.Sketch
	// RecordExclusion follows a search of a local block that found no row, and reports whether to call SetSketch.
	RecordExclusion(object string, offset int64) (needsSketch bool)
	// SetSketch receives nil if the block cannot have a sketch.
	SetSketch(object string, offset int64, sketch *shred.Sketch)
}

// sketchWork is the work that the test of a sketch counts as.
const sketchWork = blockWork / 64

// excludeBySketch reports whether a cached sketch shows that no line of ref passes the line filter.
func (s *Scanner) excludeBySketch(ref Ref) bool {
	if s.options.Sketches == nil || !s.prefilter.appliesToLines(ref.Info) {
		return false
	}
	sketch := s.options.Sketches.GetSketch(ref.Object, ref.Info.getExtent(firstLineFrame).Offset)
	if sketch == nil || sketch.MaySatisfy(s.prefilter.lineRequirement) {
		return false
	}
	s.countExcludedBlock(ref.Info)
	return true
}

// offerSketch follows the exclusion of a local block by the prefilter.
func (s *Scanner) offerSketch(object string, block *Rows) error {
	if s.options.Sketches == nil || !s.prefilter.appliesToLines(block.info) {
		return nil
	}
	offset := block.info.getExtent(firstLineFrame).Offset
	if !s.options.Sketches.RecordExclusion(object, offset) {
		return nil
	}
	column, err := block.OpenShredded()
	if err != nil {
		return err
	}
	sketch, err := column.BuildSketch()
	if err == nil {
		s.options.Sketches.SetSketch(object, offset, sketch)
	}
	return block.explainError(err)
}
