package block

import (
	"slices"

	"sync"

	"ringlog/internal/block/frame"
)

const (
	pushCacheBits = 14
	// plainKeysRatio is the ratio of a block's raw bytes to its keys from which the keys are stored for speed, and not for size.
	plainKeysRatio = 256
)

// blockEncoder encodes the frames of a block, with the checksum seed 0. Its results are valid until its next use.
type blockEncoder struct {

	// data holds the frames, and extents locates them in it.
	data          []byte
	extents       [frameKindCount]Extent
	keys          keyTable
	metadataNames metadataNames
	// metadataPairCount is the number of names and values in the metadata, or 0 if that is not canonical.
	metadataPairCount int

	// The other fields are scratch buffers.
	output                                                  frame.Encoder
	codec                                                   frame.Codec
	sortedNames                                             [][]byte
	pushes                                                  []push
	pushIndexes                                             []uint32
	pushCodes, arrivalLags, origins, firstTimes, timeDeltas []int64
	resendDelays                                            []int64
	// pushCache maps the hash of a push to a probable index in pushes. A miss only stores a push twice.
	pushCache [1 << pushCacheBits]uint16
}

var blockEncoders = sync.Pool{New: func() any { return new(blockEncoder) }}

func (e *blockEncoder) release() {
	clear(e.sortedNames[:cap(e.sortedNames)])
	if cap(e.data) <= maxPooledBytes {
		blockEncoders.Put(e)
	}
}

func (e *blockEncoder) getFrame(kind frameKind) []byte {
	return e.data[e.extents[kind].Offset:e.extents[kind].getEnd()]
}

func (e *blockEncoder) beginFrame() *frame.Encoder {
	e.output.BeginVersion(e.data, e.codec, frameVersion)
	return &e.output
}

func (e *blockEncoder) endFrame(kind frameKind) {
	start := len(e.data)
	e.data = e.output.End()
	e.extents[kind] = Extent{int64(start), int64(len(e.data) - start)}
}

// encodePlain encodes content with byte-compressed lines and metadata.
func (e *blockEncoder) encodePlain(content *blockContent, codec frame.Codec) {
	e.encodeHeadFrames(content, codec)
	e.compressFrame(frameLines, content.lines.Data)
	e.compressFrame(frameMetadata, content.metadata.Data)
}

func (e *blockEncoder) compressFrame(kind frameKind, data []byte) {
	if len(data) > 0 {
		e.beginFrame().WriteBytes(data)
		e.endFrame(kind)
	}
}

// encodeHeadFrames starts a block with its headFrames.
func (e *blockEncoder) encodeHeadFrames(content *blockContent, codec frame.Codec) {
	e.data = e.data[:0]
	clear(e.extents[:])
	e.codec = codec
	e.keys.setKeys(&content.keys)
	e.collectMetadataNames(&content.metadata)

	output := e.beginFrame()
	if content.keys.Size()*plainKeysRatio < content.getRawBytes() {
		output.SetCodec(frame.CodecPlainMinLZ)
	}
	e.keys.write(output)
	output.SetCodec(codec)
	output.WriteOffsets(content.streamOffsets)
	e.writeTimestamps(content)
	output.WriteColumn(content.levels)
	output.WriteCount(content.getRawBytes())
	e.metadataNames.write(output)
	e.endFrame(frameHead)

	e.beginFrame()
	e.writePushes(content)
	output.WriteColumn(content.positions)
	output.WriteColumn(content.occurrences)
	if slices.Max(e.resendDelays) > 0 {
		output.WriteColumn(e.resendDelays)
	}
	e.endFrame(frameIdentity)

	e.beginFrame()
	output.WriteOffsets(content.lines.Offsets)
	output.WriteOffsets(content.metadata.Offsets)
	e.endFrame(frameSizes)
}

// writeTimestamps writes the first timestamp of each stream and the gaps within streams, in the coarsest exact unit.
func (e *blockEncoder) writeTimestamps(content *blockContent) {
	unit := int64(maxTimestampUnit)
	for i := 0; i < len(content.timestamps) && unit > 1; i++ {
		for content.timestamps[i]%unit != 0 {
			unit /= 10
		}
	}
	e.firstTimes, e.timeDeltas = e.firstTimes[:0], e.timeDeltas[:0]
	for stream := range content.keys.Len() {
		timestamps := content.timestamps[content.streamOffsets[stream]:content.streamOffsets[stream+1]]
		previous := timestamps[0] / unit
		e.firstTimes = append(e.firstTimes, previous)
		for _, timestamp := range timestamps[1:] {
			if unit > 1 {
				timestamp /= unit
			}
			e.timeDeltas = append(e.timeDeltas, timestamp-previous)
			previous = timestamp
		}
	}
	e.output.WriteCount(int(unit))
	e.output.WriteColumn(e.firstTimes)
	e.output.WriteColumn(e.timeDeltas)
}

// writePushes writes each push once, and a code for each row.
func (e *blockEncoder) writePushes(content *blockContent) {
	e.pushes, e.arrivalLags, e.origins, e.resendDelays = e.pushes[:0], e.arrivalLags[:0], e.origins[:0], e.resendDelays[:0]
	e.pushIndexes = frame.Resize(e.pushIndexes, len(content.pushes))
	for row, current := range content.pushes {
		slot := &e.pushCache[(uint64(current.arrival)^current.origin)*mixMultiplier>>(64-pushCacheBits)]
		if int(*slot) >= len(e.pushes) || e.pushes[*slot] != current {
			*slot = uint16(len(e.pushes))
			e.pushes = append(e.pushes, current)
			e.arrivalLags = append(e.arrivalLags, current.arrival-content.timestamps[row]/nanosecondsPerMicrosecond)
			e.origins = append(e.origins, int64(current.origin))
			e.resendDelays = append(e.resendDelays, current.resendDelay)
		}
		e.pushIndexes[row] = uint32(*slot)
	}
	e.pushCodes = frame.Resize(e.pushCodes, len(content.pushes))
	e.pushCodes[0] = codeRepeat // Row 0 always has push 0, which keeps the column of a record constant.
	encodeCodes(e.pushCodes[1:], e.pushIndexes)
	e.output.WriteCount(len(e.pushes))
	e.output.WriteColumn(e.arrivalLags)
	e.output.WriteColumn(e.origins)
	e.output.WriteColumn(e.pushCodes)
}
