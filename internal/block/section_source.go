package block

import (
	"cmp"
	"fmt"

	"ringlog/internal/block/frame"
)

// maxGapBytes is the largest unneeded range that is read to join two needed ranges into one request.
const maxGapBytes = 128 << 10

// SectionSource reads blocks of a section, and coalesces the reads of nearby heads and of nearby bodies.
type SectionSource struct {
	// Name, if set, names the object in errors.
	Name string
	// Next, if set, is called once after the last block. It returns a source whose entries all follow those of this
	// one, or nil. A chain of sections takes the memory of one.
	Next func() (*SectionSource, error)

	blocks         []Info
	read           ReadFunc
	readAheadBytes int64
	heads, bodies  window
	// getExtent, if not nil, replaces read and the windows.
	getExtent func(Extent) ([]byte, error)
}

// window is a buffered range of an object.
type window struct {
	offset int64
	data   []byte
}

// get returns the bytes of extent, or nil if the window does not hold them.
func (w *window) get(extent Extent) []byte {
	if extent.Offset < w.offset || extent.getEnd() > w.offset+int64(len(w.data)) {
		return nil
	}
	return w.data[extent.Offset-w.offset:][:extent.Length]
}

// NewSectionSource returns a source for blocks, which are a subsequence of the blocks of one Index. One call of read
// requests at most readAheadBytes, or one head or body if that is larger. The source buffers two such reads.
func NewSectionSource(blocks []Info, read ReadFunc, readAheadBytes int) *SectionSource {
	return &SectionSource{blocks: blocks, read: read, readAheadBytes: int64(readAheadBytes)}
}

// NewMemorySource is NewSectionSource for blocks that are in memory. getExtent returns a head or a body, which the
// source neither copies nor modifies.
func NewMemorySource(blocks []Info, getExtent func(Extent) ([]byte, error)) *SectionSource {
	return &SectionSource{blocks: blocks, getExtent: getExtent}
}

// Prefetch makes the first read of heads and, if withBodies is set, of bodies. It is optional: Merge reads its
// sources one after another, so a caller hides latency by first calling Prefetch on all of them concurrently.
func (s *SectionSource) Prefetch(withBodies bool) error {
	if len(s.blocks) == 0 {
		return nil
	}
	if withBodies {
		if _, err := s.readBody(0, true); err != nil {
			return err
		}
	}
	_, err := s.readHead(0)
	return err
}

func (s *SectionSource) open() (int, error)      { return len(s.blocks), nil }
func (s *SectionSource) getInfo(index int) *Info { return &s.blocks[index] }
func (s *SectionSource) close()                  { s.heads, s.bodies = window{}, window{} }

func (s *SectionSource) describeBlock(index int) string {
	return fmt.Sprintf("the block at offset %d of %s", s.blocks[index].Body.Offset, cmp.Or(s.Name, "an object"))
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

func (s *SectionSource) readHead(index int) ([]byte, error) {
	if head := s.bodies.get(s.blocks[index].Head); head != nil {
		return head, nil
	}
	return s.readExtent(&s.heads, s.blocks[index].Head, func(extent *Extent) { s.extendOverHeads(extent, index+1) })
}

func (s *SectionSource) readBody(index int, readAhead bool) ([]byte, error) {
	return s.readExtent(&s.bodies, s.blocks[index].Body, func(extent *Extent) {
		if !readAhead {
			return
		}
		for i := index + 1; i < len(s.blocks); i++ {
			if !s.extend(extent, s.blocks[i].Body) {
				return
			}
		}
		// The heads follow the bodies, so a small section needs only one read.
		if len(s.heads.data) == 0 {
			s.extendOverHeads(extent, 0)
		}
	})
}

// extendOverHeads grows extent over as many heads as it can, starting with that of the block firstIndex.
func (s *SectionSource) extendOverHeads(extent *Extent, firstIndex int) {
	for i := firstIndex; i < len(s.blocks); i++ {
		if !s.extend(extent, s.blocks[i].Head) {
			return
		}
	}
}

// extend grows extent to the end of next, unless the gap or the result would be too large.
func (s *SectionSource) extend(extent *Extent, next Extent) bool {
	gap, length := next.Offset-extent.getEnd(), next.getEnd()-extent.Offset
	if gap < 0 || gap > maxGapBytes || length > s.readAheadBytes {
		return false
	}
	extent.Length = length
	return true
}

// readExtent returns the bytes of needed. If buffer does not hold them, it reads the range that planRead grows.
func (s *SectionSource) readExtent(buffer *window, needed Extent, planRead func(*Extent)) ([]byte, error) {
	if s.getExtent != nil {
		return s.getExtent(needed)
	}
	if data := buffer.get(needed); data != nil {
		return data, nil
	}
	extent := needed
	planRead(&extent)
	buffer.offset, buffer.data = extent.Offset, frame.Resize(buffer.data, int(extent.Length))
	if err := s.read(extent.Offset, buffer.data); err != nil {
		buffer.data = buffer.data[:0]
		return nil, err
	}
	return buffer.data[:needed.Length], nil
}
