package block

import (
	"iter"
	"math/bits"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
)

// The versions of the stored structures. Each frame starts with the version of its structure.
const (
	version1      = 1
	recordVersion = 2
	indexVersion  = 2
	// termlessIndexVersion is an index that ends before its terms.
	termlessIndexVersion = 3
	// frameVersion is the version of the block frames before firstLineFrame, and shreddedFrameVersion that of the others.
	// A copied block keeps its frames, so one section may have shredded frames of both versions.
	frameVersion         = 2
	shreddedFrameVersion = 3
)

// frameKind identifies a part of a block that is checksummed and read by itself. The numbers are stored. A frame
// without content has the length 0. The lines are in either frameLines or the shredded frames, and so is the metadata.
type frameKind uint8

const (
	// frameHead holds the stream keys, the timestamps, the levels and the metadata names.
	frameHead frameKind = iota
	frameIdentity
	// frameSizes holds the length of each line and of each entry's metadata.
	frameSizes
	// frameLines and frameMetadata are byte-compressed. In version 1, frameLines is the body, which holds both.
	frameLines
	frameMetadata
	// frameNames holds the names of the shredded metadata columns and of the stream labels, for the prefilter.
	frameNames
	// firstLineFrame and firstMetadataFrame are each followed by the other values of shred.Section.
	firstLineFrame
	firstMetadataFrame = firstLineFrame + frameKind(shred.SectionCount)
	frameKindCount     = firstMetadataFrame + frameKind(shred.SectionCount)

	// plainFrameCount is the number of kinds that a byte-compressed block can have.
	plainFrameCount = frameNames
)

// frameSet has the bit 1<<kind for each of its kinds.
type frameSet uint32

const (
	allFrames  frameSet = 1<<frameKindCount - 1
	headFrames frameSet = 1<<frameHead | 1<<frameIdentity | 1<<frameSizes
	bodyFrames          = allFrames &^ (headFrames | 1<<frameNames)
)

// all yields the kinds of s in ascending order.
func (s frameSet) all() iter.Seq[frameKind] {
	return func(yield func(frameKind) bool) {
		for rest := uint32(s); rest != 0; rest &= rest - 1 {
			if !yield(frameKind(bits.TrailingZeros32(rest))) {
				return
			}
		}
	}
}

func (i *Info) isVersion1() bool { return len(i.Frames) == version1FrameCount }

func (i *Info) getExtent(kind frameKind) Extent {
	switch {
	case i.isVersion1() && kind == frameLines:
		return i.Frames[1]
	case i.isVersion1() && kind != frameHead, int(kind) >= len(i.Frames):
		return Extent{}
	}
	return i.Frames[kind]
}

func (i *Info) hasFrame(kind frameKind) bool { return i.getExtent(kind).Length > 0 }

// resolveFrames returns those of frames that the block has, and the frames that are needed to decode them.
func (i *Info) resolveFrames(frames frameSet) frameSet {
	if frames&(1<<frameHead) != 0 && i.Codec == CodecMinLZ {
		frames |= headFrames // They are adjacent, so this saves a later round trip at almost no cost.
	}
	for kind := range frames.all() {
		if !i.hasFrame(kind) {
			frames &^= 1 << kind
		}
	}
	if frames&(1<<frameLines|1<<frameMetadata) != 0 && i.hasFrame(frameSizes) {
		frames |= 1 << frameSizes
	}
	return frames
}

func (i *Info) sumLengths(frames frameSet) (size int64) {
	for kind := range frames.all() {
		size += i.getExtent(kind).Length
	}
	return size
}

// openFrame verifies data, which is a frame of the block, and returns its fields.
func (i *Info) openFrame(kind frameKind, data []byte) ([]byte, error) {
	version, seed := i.getFrameFormat(kind)
	if version == shreddedFrameVersion && isVersion2(data) {
		version = frameVersion
	}
	return frame.Open(data, version, seed)
}

func isVersion2(frameData []byte) bool { return len(frameData) > 0 && frameData[0] == frameVersion }

// getFrameFormat returns the newest version and the checksum seed of a frame of the block.
func (i *Info) getFrameFormat(kind frameKind) (version byte, seed uint32) {
	if i.isVersion1() {
		return version1, 0
	}
	if kind >= firstLineFrame {
		return shreddedFrameVersion, getFrameSeed(i.ChecksumSeed, kind)
	}
	return frameVersion, getFrameSeed(i.ChecksumSeed, kind)
}

// getFrameSeed returns a different seed for each kind, except for the block seed 0 of records.
func getFrameSeed(blockSeed uint32, kind frameKind) uint32 {
	return bits.RotateLeft32(blockSeed, int(kind))
}

// listFramesInOrder yields the block and the kind of each frame of a section in the order of their offsets: by the
// group of the kind, then by block, then by kind.
func listFramesInOrder(groups []int64, blockCount int) iter.Seq2[int, frameKind] {
	return func(yield func(int, frameKind) bool) {
		for _, group := range slices.Compact(slices.Sorted(slices.Values(groups))) {
			var kinds frameSet
			for kind := range groups {
				if groups[kind] == group {
					kinds |= 1 << kind
				}
			}
			for block := range blockCount {
				for kind := range kinds.all() {
					if !yield(block, kind) {
						return
					}
				}
			}
		}
	}
}
