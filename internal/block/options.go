package block

// The encodings of stored objects.
var (
	// FastOptions is for objects that a later merge rewrites.
	FastOptions = WriterOptions{Codec: CodecMinLZ, BlockBytes: DefaultBlockBytes, MinCopyBytes: DefaultBlockBytes / 2}
	// FinalOptions is for the form in which an entry stays.
	FinalOptions = WriterOptions{Codec: CodecSplit, BlockBytes: 1 << 20, MinCopyBytes: 1 << 19}
)
