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
	local  *localFrames
}

func (b *batchSource) fetchFrames(index int, frames frameSet) error {
	block := &b.blocks[index]
	if missing := block.getMissingFrames(frames); missing != 0 {
		b.missed |= missing
		if b.isDeferring {
			return errFramesRequested
		}
		if err := b.addFrames(b.order[index:index+1], frames); err != nil {
			return err
		}
	}
	if block.cachedLines != nil {
		frames &^= 1 << frameLines
	}
	b.local.setBlock(block)
	// The frames that accompany a head only save a round trip.
	return b.local.readFrames(b.fetch, (frames&(1<<frameHead)|block.Info.resolveFrames(frames&^(1<<frameHead)))&block.local)
}

func (b *batchSource) getFrame(index int, kind frameKind) []byte {
	if b.local.block == &b.blocks[index] && b.local.frames[kind] != nil {
		return b.local.frames[kind]
	}
	return b.SectionSource.getFrame(index, kind)
}

// isUnreadLocal reports whether a frame of the current block is local, and has not been read whole.
func (b *batchSource) isUnreadLocal(index int, kind frameKind) bool {
	return b.blocks[index].local&(1<<kind) != 0 && b.getFrame(index, kind) == nil
}

// findLocalFrames sets the local frames of the block with index, and reports whether those are all of its frames.
func (b *batchSource) findLocalFrames(findLocal FindLocalFunc, index int) bool {
	block := &b.blocks[index]
	if findLocal == nil || block.Info.isVersion1() {
		return false
	}
	block.local = frameSet(findLocal(block.Object, block.Info.Frames))
	return block.getMissingFrames(allFrames) == 0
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
// two consecutive blocks have needed it. The scan holds up to 8 MiB of frames, and one decoded block. A block whose frames
// are all local passes both stages by itself, so that it is opened once.
func (s *Scanner) ScanBlocks(refs []Ref, fetch FetchFunc, visit func(*Rows) error) error {
	source := &batchSource{SectionSource: NewRefSource(refs, fetch), local: &s.local}
	defer source.close()
	defer s.local.setBlock(nil)
	s.prefilter.prepare(&s.options)
	prediction := framePrediction{frames: s.visitFrames}
	for start := 0; start < len(refs); {
		if s.excludeByCaches(&source.blocks[start]) {
			start++
			if err := s.checkpoints.AddWork(sketchWork); err != nil {
				return err
			}
			continue
		}
		if source.findLocalFrames(s.options.FindLocal, start) {
			if err := s.scanLocalBlock(source, start, visit); err != nil {
				return source.wrapCorruption(start, err)
			}
			start++
			continue
		}
		end := start
		for rowCount := int64(0); end < len(refs) && rowCount < maxPrefilterRows; end++ {
			source.findLocalFrames(s.options.FindLocal, end)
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
			if err := s.visitBlock(s.newRows(source, index), s.prefilter.results[index-start], visit); err != nil {
				return source.wrapCorruption(index, err)
			}
			prediction.addMissed(source.missed)
		}
		start = end
	}
	return nil
}

func (s *Scanner) scanLocalBlock(source *batchSource, index int, visit func(*Rows) error) error {
	block := s.newRows(source, index)
	s.prefilter.matches = s.prefilter.matches[:0]
	result, err := s.prefilterBatchBlock(source, block)
	if err != nil || result.isExcluded {
		block.release()
		return err
	}
	source.findCachedLines(s.options.LineCache, source.order[index:index+1])
	return s.visitBlock(block, result, visit)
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

// prefilterBatchBlock is prefilterBlock for a block of source, which may then get a sketch.
func (s *Scanner) prefilterBatchBlock(source *batchSource, block *Rows) (prefilterResult, error) {
	result, err := s.prefilterBlock(block)
	if result.isExcluded {
		err = s.offerSketch(&source.blocks[block.Block], block)
	}
	return result, err
}
