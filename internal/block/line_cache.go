package block

// LineCache holds the decompressed lines of blocks that are not shredded. ScanBlocks neither fetches nor decompresses those
// again. offset is that of their frame in the object.
type LineCache interface {
	// GetLines returns nil if the lines are not cached. The caller does not modify them.
	GetLines(object string, offset int64) []byte
	// RecordMiss precedes the decompression of lines, and reports whether to pass them to SetLines, which retains them.
	RecordMiss(object string, offset int64) (needsLines bool)
	SetLines(object string, offset int64, lines []byte)
}

// findCachedLines sets the cachedLines of the blocks with the given indexes.
func (b *batchSource) findCachedLines(cache LineCache, indexes []int) {
	for _, index := range indexes {
		if block := &b.blocks[index]; cache != nil && !block.Info.isVersion1() && block.Info.hasFrame(frameLines) {
			block.cachedLines = cache.GetLines(block.Object, block.Info.getExtent(frameLines).Offset)
		}
	}
}

// getCacheableBlock returns nil unless a frame of kind goes through a LineCache.
func (r *Rows) getCacheableBlock(kind frameKind) *bufferedBlock {
	if source, isBatch := r.source.(*batchSource); isBatch && kind == frameLines && r.scanner.options.LineCache != nil {
		return &source.blocks[r.Block]
	}
	return nil
}
