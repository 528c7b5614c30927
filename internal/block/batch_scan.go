package block

import "errors"

// maxPrefilterRows bounds the memory of the results of the prefilter that wait for their visit.
const maxPrefilterRows = 1 << 22

// errFramesRequested interrupts the prefilter of a block until the frames that it needs are fetched.
var errFramesRequested = errors.New("frames are not fetched yet")

// ObjectError is an error of ScanBlocks that wraps ErrCorrupt. A caller with a cache should drop Object from it.
type ObjectError struct {
	Object string
	Err    error
}

func (e *ObjectError) Error() string { return e.Err.Error() }

func (e *ObjectError) Unwrap() error { return e.Err }

// batchSource is the source of ScanBlocks, which decides itself when to read ahead.
type batchSource struct {
	*SectionSource
	// isDeferring makes fetchFrames return errFramesRequested instead of making a round trip.
	isDeferring bool
	// missed collects the frames that were needed but not fetched.
	missed frameSet
}

func (b *batchSource) fetchFrames(index int, frames frameSet) error {
	missing := b.blocks[index].getMissingFrames(frames)
	if missing == 0 {
		return nil
	}
	b.missed |= missing
	if b.isDeferring {
		return errFramesRequested
	}
	return b.addFrames(b.order[index:index+1], frames)
}

func (b *batchSource) wrapCorruption(index int, err error) error {
	if errors.Is(err, ErrCorrupt) {
		return &ObjectError{b.blocks[index].Object, err}
	}
	return err
}

// ScanBlocks calls visit for each of refs that has a selected row, in order, until visit returns an error.
//
// It works in two stages, each of which fetches frames of many blocks at once. The prefilter applies the line filter and
// ScanOptions.MetadataEquals to shredded blocks, without their heads. The second stage fetches the heads and the parts
// that the options predict, only for the blocks that remain. Either stage adds a kind of frame to its prediction when
// two consecutive blocks have needed it. The scan holds up to 8 MiB of frames, and one decoded block.
func (s *Scanner) ScanBlocks(refs []Ref, fetch FetchFunc, visit func(*Rows) error) error {
	source := &batchSource{SectionSource: NewRefSource(refs, fetch)}
	defer source.close()
	s.prefilter.prepare(&s.options)
	prediction := framePrediction{frames: s.options.getVisitFrames()}
	for start := 0; start < len(refs); {
		end := start
		for rowCount := int64(0); end < len(refs) && rowCount < maxPrefilterRows; end++ {
			rowCount += refs[end].Info.EntryCount
		}
		candidates, err := s.selectCandidates(source, source.order[start:end])
		if err != nil {
			return err
		}
		source.findCachedLines(s.options.LineCache, candidates)
		for position, index := range candidates {
			if err := source.prefetch(candidates[position:], prediction.frames); err != nil {
				return err
			}
			source.missed = 0
			if err := s.visitBlock(source, index, s.prefilter.results[index-start], visit); err != nil {
				return source.wrapCorruption(index, err)
			}
			prediction.addMissed(source.missed)
		}
		start = end
	}
	return nil
}

// framePrediction is the frames that a stage of ScanBlocks fetches for all blocks.
type framePrediction struct {
	frames, previousMissed frameSet
}

// addMissed records the frames that a block needed in addition to p.frames.
func (p *framePrediction) addMissed(missed frameSet) {
	p.frames |= missed & p.previousMissed
	p.previousMissed = missed
}
