package block

import (
	"cmp"
	"fmt"
)

// batchBytes is the size of the frames that a Scanner or the result of NewRefSource fetches at once.
const batchBytes = 8 << 20

// SectionSource reads blocks of a section, several in each round trip.
type SectionSource struct {
	// Name, if set, names the object in errors.
	Name string
	// Next, if set, is called once after the last block. It returns a source whose entries all follow those of this
	// one, or nil. A chain of sections takes the memory of one.
	Next func() (*SectionSource, error)

	frameBuffer
	// order holds the index of each block.
	order    []int
	expected frameSet
}

// NewRefSource returns a source for refs, which are a subsequence of the blocks of one Index. It holds up to 8 MiB of
// frames, or those of one block if that is more.
func NewRefSource(refs []Ref, fetch FetchFunc) *SectionSource {
	s := newSectionSource(len(refs), fetch, batchBytes)
	for index, ref := range refs {
		s.blocks[index].Ref = ref
	}
	return s
}

// NewSectionSource is NewRefSource for an object that read reads. It holds up to readAheadBytes of frames, or those of
// one block if that is more.
func NewSectionSource(blocks []Info, read ReadFunc, readAheadBytes int) *SectionSource {
	fetch := newJoiningFetchFunc(func(string) ReadFunc { return read }, int64(readAheadBytes))
	s := newSectionSource(len(blocks), fetch, int64(readAheadBytes))
	for index := range blocks {
		s.blocks[index].Info = &blocks[index]
	}
	return s
}

func newSectionSource(blockCount int, fetch FetchFunc, capacity int64) *SectionSource {
	s := &SectionSource{
		frameBuffer: frameBuffer{fetch: fetch, capacity: capacity, blocks: make([]bufferedBlock, blockCount)},
		order:       make([]int, blockCount),
	}
	for index := range s.order {
		s.order[index] = index
	}
	return s
}

// SumKeyBytes returns the sum of Info.GetKeyBytes over the blocks of s.
func (s *SectionSource) SumKeyBytes() (size int64) {
	for index := range s.blocks {
		size += s.blocks[index].Info.GetKeyBytes()
	}
	return size
}

// SetReadAhead replaces the limit on the size of the frames that s holds.
func (s *SectionSource) SetReadAhead(size int64) { s.capacity = size }

// Prefetch makes the first read of heads or, if withBodies is set, of whole blocks. It is optional: Merge reads its
// sources one after another, so a caller hides latency by first calling Prefetch on all of them concurrently.
func (s *SectionSource) Prefetch(withBodies bool) error {
	switch {
	case len(s.blocks) == 0:
		return nil
	case withBodies:
		return s.prefetch(s.order, allFrames)
	}
	return s.prefetch(s.order, headFrames)
}

func (s *SectionSource) open(expected frameSet) (int, error) {
	s.expected = expected
	return len(s.blocks), nil
}

// fetchFrames reads ahead when a head is needed. That starts the use of a block, so no other frame is in use.
func (s *SectionSource) fetchFrames(index int, frames frameSet) error {
	if frames&(1<<frameHead) != 0 {
		return s.prefetch(s.order[index:], frames|s.expected)
	}
	return s.addFrames(s.order[index:index+1], frames)
}

func (s *SectionSource) describeBlock(index int) string {
	block := &s.blocks[index]
	return fmt.Sprintf("the block with its head at offset %d of %s",
		block.Info.getExtent(frameHead).Offset, cmp.Or(s.Name, block.Object, "an object"))
}

func (s *SectionSource) getSuccessor() (Source, error) {
	if s.Next == nil {
		return nil, nil
	}
	next, err := s.Next()
	if next == nil {
		return nil, err
	}
	return next, err
}
