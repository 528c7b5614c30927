package push

import (
	"cmp"
	"slices"
	"sort"
	"unicode/utf8"
)

// An agent never resends a rejected entry, and an oversized attribute is usually the stack trace of the line that
// matters most. So the entry is kept: each truncated text ends in TruncationSuffix, and the metadata pair
// TruncationMarker lists the truncated parts.
const (
	TruncationSuffix = "...[truncated]"
	TruncationMarker = "ringlog_truncated"
	// minTruncatedValueBytes is the length below which pairs are dropped instead of values being shortened further.
	minTruncatedValueBytes = 64
)

// truncatedParts is a set of the parts of an entry.
type truncatedParts uint8

const (
	truncatedLabels truncatedParts = 1 << iota
	truncatedLine
	truncatedMetadata
	truncatedNesting
)

// appendNames appends the names of the non-empty set p, separated by commas.
func (p truncatedParts) appendNames(dst []byte) []byte {
	for bit, name := range [...]string{"labels", "line", "metadata", "nesting"} {
		if p&(1<<bit) != 0 {
			dst = append(append(dst, name...), ',')
		}
	}
	return dst[:len(dst)-1]
}

// truncateText returns text, or a truncated copy in buffer if it exceeds maxBytes. It splits no UTF-8 sequence.
func (b *builder) truncateText(buffer *[]byte, text []byte, maxBytes int, part truncatedParts) []byte {
	if len(text) <= maxBytes {
		return text
	}
	b.truncated |= part
	suffix := TruncationSuffix[:min(len(TruncationSuffix), maxBytes)]
	length := maxBytes - len(suffix)
	for minLength := max(0, length-utf8.UTFMax+1); length > minLength && !utf8.RuneStart(text[length]); {
		length--
	}
	if b.limits.AdjustTruncation != nil {
		length = b.limits.AdjustTruncation(text, length)
	}
	start := len(*buffer)
	*buffer = append(append(*buffer, text[:length]...), suffix...)
	return slices.Clip((*buffer)[start:])
}

// sumPairBytes returns the size of pairs if each value had at most maxValueBytes.
func sumPairBytes(pairs []metadataPair, maxValueBytes int) (byteCount int) {
	for i := range pairs {
		byteCount += len(pairs[i].name) + min(len(pairs[i].value), maxValueBytes)
	}
	return byteCount
}

func (b *builder) arePairsWithin(maxCount, maxBytes int) bool {
	return len(b.pairs) <= maxCount && sumPairBytes(b.pairs, maxBytes+1) <= maxBytes
}

// truncatePairs makes the merged pending pairs fit maxCount and maxBytes. It drops pairs, lowest rank first, until the
// others fit with short values, and then shortens only the longest values.
func (b *builder) truncatePairs(maxCount, maxBytes int) {
	if b.arePairsWithin(maxCount, maxBytes) {
		return
	}
	b.truncated |= truncatedMetadata
	slices.SortStableFunc(b.pairs, func(x, y metadataPair) int { return cmp.Compare(y.rank, x.rank) })
	kept, remainingBytes := b.pairs[:0], maxBytes
	for _, pair := range b.pairs {
		if size := len(pair.name) + min(len(pair.value), minTruncatedValueBytes); len(kept) < maxCount && size <= remainingBytes {
			kept = append(kept, pair)
			remainingBytes -= size
		}
	}
	maxValueBytes := sort.Search(maxBytes, func(length int) bool { return sumPairBytes(kept, length+1) > maxBytes })
	for i := range kept {
		kept[i].value = b.truncateText(&b.scratch, kept[i].value, maxValueBytes, truncatedMetadata)
	}
	slices.SortFunc(kept, comparePairNames)
	b.pairs = kept
}

// applyMetadataLimits makes the merged pending pairs fit the tenant's limits, and marks a truncated entry.
func (b *builder) applyMetadataLimits() {
	if b.truncated == 0 && b.arePairsWithin(b.limits.MaxMetadataPairs, b.limits.MaxMetadataBytes) {
		return
	}
	const maxMarkerBytes = len(TruncationMarker + "labels,line,metadata,nesting")
	b.truncatePairs(b.limits.MaxMetadataPairs-1, max(0, b.limits.MaxMetadataBytes-maxMarkerBytes))
	b.pairs = append(b.pairs, metadataPair{[]byte(TruncationMarker), b.truncated.appendNames(nil), TruncationMarker, rankField})
	b.mergePairs()
}
