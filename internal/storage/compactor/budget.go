package compactor

import (
	"ringlog/internal/block"
	"ringlog/internal/model"
)

// The encodings of stored objects. journal/compaction-cost.md has the measured alternatives.
var (
	// fastOptions is for objects that a later merge will rewrite. They hold the newest data, so fast scans matter too.
	fastOptions = block.WriterOptions{
		Codec: block.CodecMinLZ, BlockBytes: block.DefaultBlockBytes, MinCopyBytes: block.DefaultBlockBytes / 2,
	}
	// denseOptions is for the last merge of an entry.
	denseOptions = block.WriterOptions{Codec: block.CodecSplit, BlockBytes: 1 << 20, MinCopyBytes: 1 << 19}
)

func getWriterOptions(isDense bool) block.WriterOptions {
	if isDense {
		return denseOptions
	}
	return fastOptions
}

const (
	maxObjectBytes    = 32 << 20
	minReadAheadBytes = 128 << 10
	maxReadAheadBytes = 4 << 20
	// readAheadStepDivisor sets the precision with which allocateMerge fits the read-ahead.
	readAheadStepDivisor = 8
	// efficientReadBytes is the size below which a request costs more CPU time than its bytes do.
	efficientReadBytes = 1 << 20
	// maxMergeInputs bounds the fan-in of a merge of small inputs.
	maxMergeInputs = 256

	// decodedEntryBytes approximates the memory of an entry's decoded columns and of its stream key.
	decodedEntryBytes = 256
	// bytesPerSummaryByte is the stored data for each byte of the block summaries that a merge keeps from an index.
	bytesPerSummaryByte = 64
	// encoderBlockCount approximates the buffers of a writer, in blocks.
	encoderBlockCount = 6
	// inputOverheadBytes approximates the structures of a merge input, and mergeOverheadBytes those of a merge.
	inputOverheadBytes = 2 << 10
	mergeOverheadBytes = 256 << 10
)

// memoryBudget divides Config.MemoryBytes. One eighth is left for samplingBytes and the codecs' pooled buffers.
type memoryBudget struct {
	// prefetchBytes is for the level-0 sections of small tenants, which are read in groups of groupBytes.
	prefetchBytes, groupBytes int64
	// mergeBytes is for all merges of publishing, and again for all merges of compaction. A merge may use half of
	// it for its inputs, and half for its output.
	mergeBytes int64
	// objectBytes is the size at which a tenant object ends at the next stream boundary.
	objectBytes int64
	// sliceBytes bounds the input of a routine publication's merge.
	sliceBytes int64
	// flushBatchBytes is the size of the records that a flush decodes at once.
	flushBatchBytes int64
	// samplingBytes is for the indexes that are read to divide a merge.
	samplingBytes int64
	// A merge is divided into parts of at least this many input bytes. A paced part takes about 10 minutes.
	forcedPartBytes, pacedPartBytes int64
	// partBytesPerInput is the least mean size that a part reads from an input. Whatever its size, a part also reads the
	// index of each input, and decodes a block that the next part decodes again.
	partBytesPerInput int64
}

func newMemoryBudget(totalBytes int64) memoryBudget {
	mergeBytes := totalBytes * 3 / 8
	return memoryBudget{
		prefetchBytes:   totalBytes / 8,
		groupBytes:      totalBytes / 16,
		mergeBytes:      mergeBytes,
		objectBytes:     min(mergeBytes/6, maxObjectBytes),
		sliceBytes:      maxSliceBytes,
		flushBatchBytes: totalBytes / 16,
		samplingBytes:   totalBytes / 32,

		forcedPartBytes:   maxObjectBytes,
		pacedPartBytes:    sealedRunBytes,
		partBytesPerInput: 256 << 10,
	}
}

// countMergeSlots returns how many parts of large merges a node with processorCount processors runs at once.
func (b memoryBudget) countMergeSlots(processorCount int) int {
	return max(1, min(processorCount, int(b.mergeBytes/(4*b.objectBytes))))
}

func estimateDecodedBytes(section model.Section) int64 {
	return section.RawBytes + section.EntryCount*decodedEntryBytes
}

// estimateInputMemory returns the memory of a merge input, which has one section open at a time.
func estimateInputMemory(input mergeInput, readAheadBytes int64) (size int64) {
	for _, stored := range input {
		section := stored.section
		decodedBytes := min(estimateDecodedBytes(section), 2*int64(getWriterOptions(stored.isDense).BlockBytes))
		bufferBytes := 2 * min(section.Length, readAheadBytes)
		size = max(size, inputOverheadBytes+decodedBytes+bufferBytes+section.Length/bytesPerSummaryByte)
	}
	return size
}

// getMaxFanIn returns how many of the first inputs one merge can take. It is at least 2, so that merging progresses.
func (b memoryBudget) getMaxFanIn(inputs []mergeInput) int {
	count, remainingBytes := 0, b.mergeBytes/2
	for ; count < min(len(inputs), maxMergeInputs); count++ {
		if remainingBytes -= estimateInputMemory(inputs[count], minReadAheadBytes); remainingBytes < 0 {
			break
		}
	}
	return max(count, 2)
}

// mergeAllocation is the memory of one merge.
type mergeAllocation struct {
	readAheadBytes, outputBytes, totalBytes int64
}

// allocateMerge gives inputs the largest read-ahead that fits the merge's share of the memory. The share is that of one
// of concurrency merges, or of as many as fit with small reads.
func (b memoryBudget) allocateMerge(inputs []mergeInput, options block.WriterOptions, concurrency int) mergeAllocation {
	outputBytes, writerBytes := b.estimateWriterMemory(inputs, options)
	fittingCount := b.mergeBytes / (writerBytes + sumInputMemory(inputs, 2*minReadAheadBytes))
	shareBytes := b.mergeBytes / max(1, min(int64(concurrency), fittingCount))
	isWithinShare := func(readAheadBytes int64) bool {
		if readAheadBytes > efficientReadBytes {
			// Larger reads gain little, so they must leave room for other merges.
			return sumInputMemory(inputs, readAheadBytes) <= shareBytes/4
		}
		return sumInputMemory(inputs, readAheadBytes) <= max(shareBytes/4, shareBytes-writerBytes)
	}
	readAheadBytes := int64(maxReadAheadBytes)
	for readAheadBytes > minReadAheadBytes && !isWithinShare(readAheadBytes) {
		readAheadBytes = max(readAheadBytes-readAheadBytes/readAheadStepDivisor, minReadAheadBytes)
	}
	return mergeAllocation{
		readAheadBytes: readAheadBytes, outputBytes: outputBytes,
		totalBytes: min(b.mergeBytes, writerBytes+sumInputMemory(inputs, readAheadBytes)),
	}
}

// estimateWriterMemory returns the size of the output buffer of a merge, and that of all its memory besides the inputs.
func (b memoryBudget) estimateWriterMemory(inputs []mergeInput, options block.WriterOptions) (outputBytes, totalBytes int64) {
	var decodedBytes int64
	for _, input := range inputs {
		for _, stored := range input {
			decodedBytes += estimateDecodedBytes(stored.section)
		}
	}
	// An object ends inside a stream at 1.5 times objectBytes, and is then followed by its index.
	largestObjectBytes := b.objectBytes*3/2 + b.objectBytes/8
	outputBytes = min(sumInputBytes(inputs), largestObjectBytes)
	headAndIndexBytes := outputBytes / 4
	encoderBytes := encoderBlockCount * min(decodedBytes, int64(options.BlockBytes))
	return outputBytes, mergeOverheadBytes + encoderBytes + outputBytes + headAndIndexBytes
}

func sumInputMemory(inputs []mergeInput, readAheadBytes int64) (size int64) {
	for _, input := range inputs {
		size += estimateInputMemory(input, readAheadBytes)
	}
	return size
}
