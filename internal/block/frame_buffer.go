package block

import "ringlog/internal/memory/bufferpool"

// frameBuffer holds fetched frames of a list of blocks. It fetches the frames of many blocks in one round trip, and
// drops all frames when it is full.
type frameBuffer struct {
	fetch FetchFunc
	// capacity is the limit on usedBytes. The frames of one block may exceed it.
	capacity, usedBytes int64
	blocks              []bufferedBlock
	// fetchedBlocks lists the blocks that have a frame in frames.
	fetchedBlocks []int
	frames        [][]byte
	chunks        [][]byte
	reads         []Read
}

type bufferedBlock struct {
	Ref
	// available is the frames that are fetched, or that the block does not have.
	available frameSet
	// requested is the frames to fetch for this block in addition to those for all blocks.
	requested frameSet
	// frameIndexes holds 1 more than the index of each fetched frame in frameBuffer.frames.
	frameIndexes [frameKindCount]int32
	// cachedLines, if not nil, replaces frameLines.
	cachedLines []byte
	// cachedMatches, if not empty, holds the rows that pass the line filter.
	cachedMatches Bitmap
	// local is the frames that are not fetched into the buffer. See localFrames.
	local frameSet
}

// getMissingFrames returns the stored frames that must be fetched to make frames available.
func (b *bufferedBlock) getMissingFrames(frames frameSet) frameSet {
	if b.cachedLines != nil {
		frames &^= 1 << frameLines
	}
	return b.Info.resolveFrames((frames|b.requested)&^b.available) &^ b.available &^ b.local
}

func (f *frameBuffer) getInfo(index int) *Info { return f.blocks[index].Info }

func (f *frameBuffer) getFrame(index int, kind frameKind) []byte {
	if frameIndex := f.blocks[index].frameIndexes[kind]; frameIndex > 0 {
		return f.frames[frameIndex-1]
	}
	return nil
}

// close drops all frames.
func (f *frameBuffer) close() {
	for _, index := range f.fetchedBlocks {
		f.blocks[index].available = 0
		clear(f.blocks[index].frameIndexes[:])
	}
	for _, chunk := range f.chunks {
		bufferpool.Put(chunk)
	}
	f.fetchedBlocks = f.fetchedBlocks[:0]
	f.frames, f.chunks, f.reads = nil, nil, nil
	f.usedBytes = 0
}

func (f *frameBuffer) allocate(size int64) []byte {
	chunk := bufferpool.Get(int(size))[:size]
	f.chunks = append(f.chunks, chunk)
	f.usedBytes += size
	return chunk
}

// prefetch makes frames of the block indexes[0] available. If that takes a round trip, it includes the same frames of
// as many of the other blocks as fit. It may drop the frames of any block.
func (f *frameBuffer) prefetch(indexes []int, frames frameSet) error {
	if f.blocks[indexes[0]].getMissingFrames(frames) == 0 {
		return nil
	}
	count := f.countFittingBlocks(indexes, frames)
	if count == 0 || count < len(indexes) && f.usedBytes > f.capacity/2 {
		f.close()
		count = max(f.countFittingBlocks(indexes, frames), 1)
	}
	return f.addFrames(indexes[:count], frames)
}

func (f *frameBuffer) countFittingBlocks(indexes []int, frames frameSet) int {
	size := f.usedBytes
	for count, index := range indexes {
		block := &f.blocks[index]
		size += block.Info.sumLengths(block.getMissingFrames(frames))
		if size > f.capacity {
			return count
		}
	}
	return len(indexes)
}

// addFrames fetches the missing frames of the given blocks, and drops nothing.
func (f *frameBuffer) addFrames(indexes []int, frames frameSet) error {
	var size int64
	for _, index := range indexes {
		block := &f.blocks[index]
		size += block.Info.sumLengths(block.getMissingFrames(frames))
	}
	if size == 0 {
		return nil
	}
	memory := f.allocate(size)
	f.reads = f.reads[:0]
	for _, index := range indexes {
		block := &f.blocks[index]
		missing := block.getMissingFrames(frames)
		for kind := range missing.all() {
			extent := block.Info.getExtent(kind)
			data := memory[:extent.Length:extent.Length]
			memory = memory[extent.Length:]
			f.reads = append(f.reads, Read{block.Object, extent.Offset, data})
			f.frames = append(f.frames, data)
			block.frameIndexes[kind] = int32(len(f.frames))
		}
		block.available |= frames | missing
		f.fetchedBlocks = append(f.fetchedBlocks, index)
	}
	sortReads(f.reads)
	return f.fetch(f.reads)
}
