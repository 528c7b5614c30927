package merge

import (
	"math/bits"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/sched"
)

// GetWriterOptions returns the options of the final encoding if isDense is set, and otherwise those of the fast one.
func (b *Budget) GetWriterOptions(isDense bool) block.WriterOptions {
	options := getFormatOptions(isDense)
	options.IndexBytes = b.IndexBytes
	if isDense && b.DenseBlockBytes < options.BlockBytes {
		options.BlockBytes, options.MinCopyBytes = b.DenseBlockBytes, int64(b.DenseBlockBytes/2)
	}
	return options
}

// getFormatOptions returns the options of a writer with ample memory.
func getFormatOptions(isDense bool) block.WriterOptions {
	if isDense {
		return block.FinalOptions
	}
	return block.FastOptions
}

const (
	// SealedRunBytes is the input size from which a merge is the last one that background compaction does. A very large
	// tenant therefore keeps sorted runs that are short in time, and a query for one hour does not list a whole day.
	SealedRunBytes = 4 << 30
	// A checked or spare run of at least FinishedRunBytes of lines is finished: encoding it again would save only a few percent.
	FinishedRunBytes = 2 << 20
	// A query of all streams over a few seconds reads most of each sorted run that covers them. Publishing therefore cuts
	// a large tenant into time slices of at most maxSliceBytes.
	maxSliceBytes = 32 << 20
	// MaxParallelReads bounds the concurrent bucket requests of one step.
	MaxParallelReads = 16

	maxObjectBytes    = 32 << 20
	minReadAheadBytes = 128 << 10
	maxReadAheadBytes = 4 << 20
	// readAheadStepDivisor sets the precision with which allocateMerge fits the read-ahead.
	readAheadStepDivisor = 8
	// efficientReadBytes is the size below which a request costs more CPU time than its bytes do.
	efficientReadBytes = 1 << 20
	// MaxInputs bounds the fan-in of a merge of small inputs.
	MaxInputs = 256

	// decodedEntryBytes approximates the memory of an entry's decoded columns and of its stream key.
	decodedEntryBytes = 256
	// bytesPerSummaryByte is the stored data for each byte of the block summaries that a merge keeps from an index.
	bytesPerSummaryByte = 64
	// encoderBlockCount approximates the buffers of a writer, in blocks.
	encoderBlockCount = 10
	// mergeBytesPerBlockByte gives a node with the default memory limit the full block size of the final encoding.
	mergeBytesPerBlockByte = 7
	// InputOverheadBytes approximates the structures of a merge input, and mergeOverheadBytes those of a merge.
	InputOverheadBytes = 2 << 10
	mergeOverheadBytes = 256 << 10
)

// Budget sizes the steps of storage work for a node's memory. Each step reserves what it needs from package memory.
type Budget struct {
	// GroupBytes is the size of the groups in which the level-0 sections of small tenants are read.
	GroupBytes int64
	// MergeBytes is for all merges of publishing, and again for all merges of compaction. A merge may use half of
	// it for its inputs, and half for its output.
	MergeBytes int64
	// ObjectBytes is the size at which a tenant object ends at the next stream boundary.
	ObjectBytes int64
	// IndexBytes is the memory of the index at which a tenant object ends. It also bounds that of its summary.
	IndexBytes int64
	// KeyBytes bounds the decoded stream keys of the inputs of a merge or a flush. One that exceeds it is halved.
	KeyBytes int64
	// DenseBlockBytes bounds the blocks of the final encoding, whose encoder needs several times their size.
	DenseBlockBytes int
	// JoinBytes bounds the input of a join, and JoinedObjectBytes about each object of its output.
	JoinBytes, JoinedObjectBytes int64
	// SliceBytes bounds the input of a routine publication's merge.
	SliceBytes int64
	// PackBytes bounds a pack. A tenant with PackedTenantBytes of lines in one packing is committed instead.
	PackBytes, PackedTenantBytes int64
	// FlushBatchRecords is the number of records that a flush decodes at once.
	FlushBatchRecords int
	// A merge is divided into parts of at least this many input bytes.
	ForcedPartBytes, BackgroundPartBytes int64
	// PartBytesPerInput is the least mean size that a part reads from an input. Whatever its size, a part also reads the
	// index of each input, and decodes a block that the next part decodes again.
	PartBytesPerInput int64
	// SlotCount is the number of parts of large merges that this node runs at once. It assumes the same of its peers.
	SlotCount int
}

// NewBudget divides totalBytes.
func NewBudget(totalBytes int64) *Budget {
	mergeBytes := totalBytes * 3 / 8
	objectBytes := min(mergeBytes/6, maxObjectBytes)
	return &Budget{
		SlotCount:         max(1, min(sched.GetCoreCount(), int(mergeBytes/(4*objectBytes)))),
		GroupBytes:        totalBytes / 16,
		MergeBytes:        mergeBytes,
		ObjectBytes:       objectBytes,
		IndexBytes:        min(mergeBytes/4, block.DefaultIndexBytes),
		KeyBytes:          mergeBytes * 3 / 4,
		DenseBlockBytes:   1 << (bits.Len64(uint64(mergeBytes/mergeBytesPerBlockByte)|1) - 1),
		JoinBytes:         min(mergeBytes/2, 8*maxObjectBytes),
		JoinedObjectBytes: min(mergeBytes/2, 2*maxObjectBytes),
		SliceBytes:        maxSliceBytes,
		PackBytes:         min(mergeBytes/packMemoryDivisor, 2*maxObjectBytes),
		PackedTenantBytes: 2 << 20,
		FlushBatchRecords: int(totalBytes / 16 / InputOverheadBytes),

		ForcedPartBytes:     maxObjectBytes,
		BackgroundPartBytes: SealedRunBytes,
		PartBytesPerInput:   256 << 10,
	}
}

func estimateDecodedBytes(section model.Section) int64 {
	return section.RawBytes + section.EntryCount*decodedEntryBytes
}

// estimateInputMemory returns the memory of a merge input, which has one section open at a time.
func estimateInputMemory(input Input, readAheadBytes int64) (size int64) {
	for _, stored := range input {
		if stored.records != nil {
			return estimateSorterMemory(stored.Summary.RawBytes, stored.Summary.EntryCount) + min(stored.Summary.Length, recordReadBytes)
		}
		section := stored.Summary
		decodedBytes := min(estimateDecodedBytes(section), 2*int64(getFormatOptions(stored.IsDense).BlockBytes))
		bufferBytes := min(stored.estimateStoredBytes(), stored.getReadAheadBytes(readAheadBytes))
		size = max(size, InputOverheadBytes+decodedBytes+bufferBytes+section.Length/bytesPerSummaryByte)
	}
	return size
}

// GetMaxFanIn returns how many of the first inputs one merge can take. It is at least 2, so that merging progresses.
func (b *Budget) GetMaxFanIn(inputs []Input) int {
	count, remainingBytes := 0, b.MergeBytes/2
	for ; count < min(len(inputs), MaxInputs); count++ {
		if remainingBytes -= estimateInputMemory(inputs[count], minReadAheadBytes); remainingBytes < 0 {
			break
		}
	}
	return max(count, block.MinMergeSources)
}

// mergeAllocation is the memory of one merge.
type mergeAllocation struct {
	readAheadBytes, outputBytes, totalBytes int64
}

// allocateMerge gives inputs the largest read-ahead that fits the merge's share of the memory. The share is that of one
// of concurrency merges, or of as many as fit with small reads.
func (b *Budget) allocateMerge(inputs []Input, options block.WriterOptions, concurrency int) mergeAllocation {
	outputBytes, writerBytes := b.estimateWriterMemory(inputs, options)
	fittingCount := b.MergeBytes / (writerBytes + sumInputMemory(inputs, 2*minReadAheadBytes))
	shareBytes := b.MergeBytes / max(1, min(int64(concurrency), fittingCount))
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
		totalBytes: min(b.MergeBytes, writerBytes+sumInputMemory(inputs, readAheadBytes)),
	}
}

// estimateWriterMemory returns the size of the output buffer of a merge, and that of all its memory besides the inputs.
func (b *Budget) estimateWriterMemory(inputs []Input, options block.WriterOptions) (outputBytes, totalBytes int64) {
	// An object ends inside a stream at 1.5 times ObjectBytes, and is then followed by its index.
	largestObjectBytes := b.ObjectBytes*3/2 + b.ObjectBytes/8
	outputBytes = min(SumInputBytes(inputs), largestObjectBytes)
	headAndIndexBytes := outputBytes / 4
	encoderBytes := encoderBlockCount * min(sumDecodedBytes(inputs), int64(options.BlockBytes))
	return outputBytes, mergeOverheadBytes + encoderBytes + outputBytes + headAndIndexBytes
}

func sumDecodedBytes(inputs []Input) (size int64) {
	for _, input := range inputs {
		for _, stored := range input {
			size += estimateDecodedBytes(stored.Summary)
		}
	}
	return size
}

func sumInputMemory(inputs []Input, readAheadBytes int64) (size int64) {
	for _, input := range inputs {
		size += estimateInputMemory(input, readAheadBytes)
	}
	return size
}
