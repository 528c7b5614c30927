package block

// WriterOptions configures an ObjectWriter. The zero value is valid.
type WriterOptions struct {
	Codec Codec
	// BlockBytes is the uncompressed size at which a block ends. The default is DefaultBlockBytes.
	BlockBytes int
	// MinServiceBytes, if positive, is the uncompressed size from which a service shares no block with another one.
	MinServiceBytes int
	// MinShreddedBytes is about the size of a block's lines below which CodecShred byte-compresses them; see
	// suitsLineColumns. Columns of metadata pay off sooner, so its limit is a sixteenth of that.
	MinShreddedBytes int
	// MinCopyBytes, if positive, makes WriteFrom copy each block that has at least this many raw bytes, was written
	// with Codec and overlaps no other source, instead of recompressing it. Half of BlockBytes is a good value.
	MinCopyBytes int64
	// IndexBytes is the memory of a section's index at which ObjectWriter.IsIndexFull holds. A section whose terms need
	// twice as much gets none. The default is DefaultIndexBytes.
	IndexBytes int64
	// IsInterleaved stores the frames of each block together, so that a key range is one read, but heads cannot be read
	// without the bodies between them.
	IsInterleaved bool
	// HasSearchPrefix makes EndSection return a SearchPrefix, for an object that goes to the disk cache. It requires CodecShred, and
	// an object of one section without a footer copy.
	HasSearchPrefix bool
	// MinPhraseFilterBytes is the size of a block's lines from which its sketch has a phrase filter.
	MinPhraseFilterBytes int
	// HasFooterCopy makes Finish insert a copy of the footer before the sections. Only its result has their final offsets.
	HasFooterCopy bool
}

// The encodings of stored data. journal/decisions/block-format-2.md has the measured alternatives.
var (
	// FastOptions is for objects that a later merge rewrites.
	FastOptions = WriterOptions{
		Codec: CodecMinLZ, BlockBytes: DefaultBlockBytes, MinServiceBytes: 64 << 10, MinCopyBytes: DefaultBlockBytes / 2,
	}
	// FinalOptions is for the form in which an entry stays.
	FinalOptions = WriterOptions{
		Codec: CodecShred, BlockBytes: 8 << 20, MinServiceBytes: 512 << 10, MinShreddedBytes: 64 << 10, MinCopyBytes: 4 << 20,
		HasSearchPrefix: true, MinPhraseFilterBytes: 256 << 10,
	}

	recordOptions = WriterOptions{Codec: CodecMinLZ, BlockBytes: DefaultBlockBytes, MinServiceBytes: 32 << 10}
)

// getFrameGroups returns the group of each kind of frame in a section. See listFramesInOrder.
func (o *WriterOptions) getFrameGroups() (groups [frameKindCount]int64) {
	if o.IsInterleaved {
		return groups
	}
	// The byte-compressed frames form group 0. The other kinds are adjacent to those with which they are often read.
	groups[frameIdentity], groups[frameSizes], groups[frameHead] = 1, 1, 1
	if o.Codec == CodecShred {
		groups[frameSizes], groups[frameHead] = 2, 3
	}
	for kind := firstLineFrame; kind < frameKindCount; kind++ {
		groups[kind] = int64(kind)
	}
	groups[frameNames] = groups[firstMetadataFrame]
	return groups
}
