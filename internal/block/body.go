package block

import (
	"ringlog/internal/block/frame"
	"ringlog/internal/block/split"
)

const (
	// minSplitBytes is the size below which the graph of split lines costs more than its columns save.
	minSplitBytes = 8 << 10
	// splitSampleBytes of the lines are compressed to estimate their plain size.
	splitSampleBytes = 32 << 10
)

// bodyEncoder holds the temporary buffers for encoding bodies.
type bodyEncoder struct {
	// trial compresses into plain only to measure the size.
	output, trial     frame.Encoder
	plain, splitFrame []byte
}

// appendBody appends the body of the block to dst.
func (b *builder) appendBody(dst []byte) []byte {
	b.body.output.Begin(dst, b.codec.getFrameCodec())
	b.body.writePart(split.Lines{Data: b.lines, Offsets: b.lineOffsets, Timestamps: b.timestamps}, b.codec)
	b.body.writePart(split.Lines{Data: b.metadata, Offsets: b.metadataOffsets, Timestamps: b.timestamps}, b.codec)
	return b.body.output.End()
}

func (e *bodyEncoder) writePart(part split.Lines, codec Codec) {
	if size := len(part.Data); codec == CodecSplit && size >= minSplitBytes && size <= split.MaxBytes {
		e.splitFrame = split.Encode(e.splitFrame[:0], part)
		if e.isSplitSmaller(part.Data) {
			e.output.WriteCount(layoutSplit)
			e.output.WriteSlice(e.splitFrame)
			return
		}
	}
	e.output.WriteCount(layoutPlain)
	e.output.WriteBytes(part.Data)
}

// isSplitSmaller reports whether e.splitFrame is clearly smaller than the plain form of data, which is faster to scan.
func (e *bodyEncoder) isSplitSmaller(data []byte) bool {
	// A sample with the fast codec overstates the plain size, but decides most blocks without compressing all of
	// them a second time.
	const maxRatioToEstimate, maxRatioToPlain = 0.6, 0.95
	sample := data[:min(len(data), splitSampleBytes)]
	estimate := e.measurePlain(sample, frame.CodecMinLZ) * float64(len(data)) / float64(len(sample))
	splitBytes := float64(len(e.splitFrame))
	return splitBytes < maxRatioToEstimate*estimate || splitBytes < maxRatioToPlain*e.measurePlain(data, frame.CodecZstd)
}

func (e *bodyEncoder) measurePlain(data []byte, codec frame.Codec) float64 {
	e.trial.Begin(e.plain[:0], codec)
	e.trial.WriteBytes(data)
	e.plain = e.trial.End()
	return float64(len(e.plain))
}
