package block

import (
	"slices"

	"ringlog/internal/block/frame"
)

// A frame is local if reading it takes no round trip. ScanBlocks does not read such a frame in advance, but when it is
// needed, and into memory that the next block uses again. It thus reads nothing that it does not use, and the bytes are still
// in the CPU cache when they are decoded.

// FindLocalFunc returns the bit 1<<i for each extents[i] of object that the FetchFunc of a scan would read without a round
// trip. A wrong answer costs only time.
type FindLocalFunc func(object string, extents []Extent) uint32

// localFrames holds the local frames of one block that have been read.
type localFrames struct {
	block  *bufferedBlock
	frames [frameKindCount][]byte
	memory frame.Arena[byte]
	reads  []Read
}

// setBlock drops the frames of any other block.
func (l *localFrames) setBlock(block *bufferedBlock) {
	if l.block != block {
		l.block = block
		clear(l.frames[:])
		l.memory.Release(0)
	}
}

// readFrames reads those of frames of l.block that l lacks.
func (l *localFrames) readFrames(fetch FetchFunc, frames frameSet) error {
	l.reads = l.reads[:0]
	for kind := range frames.all() {
		if l.frames[kind] == nil {
			l.frames[kind] = l.addRead(l.block.Info.getExtent(kind))
		}
	}
	if len(l.reads) == 0 {
		return nil
	}
	sortReads(l.reads)
	return fetch(l.reads)
}

// readExtent reads a part of a frame of l.block.
func (l *localFrames) readExtent(fetch FetchFunc, extent Extent) ([]byte, error) {
	l.reads = l.reads[:0]
	data := l.addRead(extent)
	return data, fetch(l.reads)
}

func (l *localFrames) addRead(extent Extent) (data []byte) {
	data = slices.Clip(l.memory.Allocate(int(extent.Length)))
	l.reads = append(l.reads, Read{l.block.Object, extent.Offset, data})
	return data
}
