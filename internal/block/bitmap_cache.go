package block

import (
	"iter"
	"math/bits"

	"ringlog/internal/block/frame"
)

// BitmapCache holds what earlier scans have learned about blocks: the rows that pass a line filter, and the parts of the time range
// that have rows. Both cover the whole block, deleted rows included, so they serve every selector and time range, and never change.
type BitmapCache interface {
	Get(key BitmapKey) (bitmap Bitmap, isCached bool)
	Set(key BitmapKey, bitmap Bitmap, size int64)
}

// BitmapKey identifies a bitmap of a block.
type BitmapKey struct {
	object     string
	headOffset int64
	// requirement is the key of a line filter's requirement. It is empty for the bitmap of the time slots.
	requirement string
}

// Bitmap is a set of small indexes. An empty set has no element.
type Bitmap []uint64

func newBitmap(indexCount int) Bitmap { return make(Bitmap, (indexCount+63)/64) }

func (b Bitmap) addIndex(index int) { b[index>>6] |= 1 << (index & 63) }

func (b Bitmap) listIndexes() iter.Seq[int] {
	return func(yield func(int) bool) {
		for position, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(64*position + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

func (r Ref) getBitmapKey(requirement string) BitmapKey {
	return BitmapKey{r.Object, r.Info.getExtent(frameHead).Offset, requirement}
}

func (s *Scanner) setBitmap(ref Ref, requirement string, bitmap Bitmap) {
	s.options.Bitmaps.Set(ref.getBitmapKey(requirement), bitmap, int64(len(ref.Object)+len(requirement)+8*len(bitmap)))
}

// getBitmapBlock returns nil unless the bitmaps of r are cached.
func (r *Rows) getBitmapBlock() *bufferedBlock {
	if source, isBatch := r.source.(*batchSource); isBatch && r.scanner.options.Bitmaps != nil && !r.info.isVersion1() {
		return &source.blocks[r.Block]
	}
	return nil
}

// excludeByCaches reports whether a bitmap or a sketch shows that block has no selected row. It sets block.cachedMatches.
func (s *Scanner) excludeByCaches(block *bufferedBlock) bool {
	if s.excludeByTimeSlots(block.Ref) || !s.mayPassSketches(block.Ref) {
		return true
	}
	if s.prefilter.requirementKey == "" || !s.options.UsesCachedMatches {
		return false
	}
	var isCached bool
	block.cachedMatches, isCached = s.options.Bitmaps.Get(block.getBitmapKey(s.prefilter.requirementKey))
	return isCached && len(block.cachedMatches) == 0
}

// loadCachedMatches sets s.keep to the rows of r that pass the line filter, if those are cached.
func (s *Scanner) loadCachedMatches(r *Rows) (isCached bool) {
	block := r.getBitmapBlock()
	if block == nil || len(block.cachedMatches) == 0 {
		return false
	}
	s.keep = frame.ResizeZeroed(s.keep, int(r.info.EntryCount))
	for row := range block.cachedMatches.listIndexes() {
		s.keep[row] = true
	}
	return true
}

func (s *Scanner) cachesMatches(r *Rows) bool {
	return r.getBitmapBlock() != nil && s.prefilter.requirementKey != ""
}

// cacheMatches requires that s.keep holds the result of the line filter for every row of r.
func (s *Scanner) cacheMatches(r *Rows) {
	if !s.cachesMatches(r) {
		return
	}
	var matches Bitmap
	for row := frame.FindFlag(s.keep, 0, true); row < len(s.keep); row = frame.FindFlag(s.keep, row+1, true) {
		if matches == nil {
			matches = newBitmap(len(s.keep))
		}
		matches.addIndex(row)
	}
	s.setBitmap(r.getBitmapBlock().Ref, s.prefilter.requirementKey, matches)
}
