//go:build !purego

package shred

import (
	"slices"

	"golang.org/x/sys/cpu"
)

var hasAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

func concatenateParts(data []byte, position int, spans []Span, parts []part) int {
	if !hasAVX2 || len(spans) == 0 {
		return concatenatePartsPortable(data, position, spans, parts)
	}
	return concatenatePartsAVX2(data, position, spans, parts)
}

// concatenatePartsAVX2 is concatenatePartsPortable without bounds checks. spans is not empty, and the capacity of
// data exceeds the result by paddingBytes.
//
//go:noescape
func concatenatePartsAVX2(data []byte, position int, spans []Span, parts []part) int

// laneCount is the number of spans or numbers in a vector.
const laneCount = 4

// countVectorValues returns how many of count spans or numbers the assembly handles.
func countVectorValues(count int) int {
	if !hasAVX2 {
		return 0
	}
	return count &^ (laneCount - 1)
}

func sumLengths(values []Span) int {
	count := countVectorValues(len(values))
	if count == 0 {
		return sumLengthsPortable(values)
	}
	return count + sumLengthsAVX2(values[:count]) + sumLengthsPortable(values[count:])
}

//go:noescape
func sumLengthsAVX2(values []Span) int

// findShortCodes sets the codes of some of the first values, which are not none, and returns their number. It stops at
// the latest at a value without an entry.
func findShortCodes(t *entryTable, codes []int64, values []Span) int {
	if !hasAVX2 {
		return 0
	}
	return findShortCodesBMI2(t, codes[:len(values)], values)
}

//go:noescape
func findShortCodesBMI2(t *entryTable, codes []int64, values []Span) int

// digitsLanes is a digitsSummary for each lane. zeroLengths is the bitwise union of the lengths of the values that start with 0.
type digitsLanes struct{ minLengths, maxLengths, nonDigits, zeroLengths [laneCount]uint64 }

func parseNumbers(summary *digitsSummary, numbers []int64, data []byte, values []Span) {
	count := countVectorValues(len(values))
	var lanes digitsLanes
	if count > 0 {
		parseNumbersAVX2(&lanes, numbers[:count], data, values[:count])
	}
	if maxLength := slices.Max(lanes.maxLengths[:]); count == 0 || maxLength > wordDigits {
		count = 0
	} else {
		*summary = digitsSummary{
			minLength: uint32(slices.Min(lanes.minLengths[:])), maxLength: uint32(maxLength),
			hasNonDigit: slices.Max(lanes.nonDigits[:]) > 0, hasPadding: slices.Max(lanes.zeroLengths[:]) > 1,
		}
	}
	parseNumbersPortable(summary, numbers[count:], data, values[count:])
}

// parseNumbersAVX2 gives arbitrary results for values of more than wordDigits bytes.
//
//go:noescape
func parseNumbersAVX2(lanes *digitsLanes, numbers []int64, data []byte, values []Span)

func formatNumbers(dst batch, numbers []uint32, width int) {
	count := countVectorValues(len(numbers))
	if count > 0 {
		formatNumbersAVX2(dst.data[:wordDigits*count], dst.spans[:count], numbers[:count], width)
	}
	formatNumbersPortable(dst, numbers, count, width)
}

//go:noescape
func formatNumbersAVX2(data []byte, spans []Span, numbers []uint32, width int)

func packHex(packed, digits []byte) {
	if hasAVX2 && len(packed) > 0 {
		packHexAVX2(packed, digits[:2*len(packed)])
	} else {
		packHexPortable(packed, digits)
	}
}

//go:noescape
func packHexAVX2(packed, digits []byte)

func unpackHex(digits, packed []byte, alphabet *hexAlphabet) {
	if hasAVX2 && len(packed) > 0 {
		unpackHexAVX2(digits[:2*len(packed)], packed, alphabet)
	} else {
		unpackHexPortable(digits, packed, alphabet)
	}
}

//go:noescape
func unpackHexAVX2(digits, packed []byte, alphabet *hexAlphabet)

// addOffset sets dst[i] to values[i] + offset.
func addOffset(dst, values []uint32, offset uint32) {
	if len(values) >= 2*laneCount && hasAVX2 {
		addOffsetAVX2(dst[:len(values)], &values[0], offset)
	} else {
		addOffsetPortable(dst, values, offset)
	}
}

//go:noescape
func addOffsetAVX2(dst []uint32, values *uint32, offset uint32)

// prefetchValues starts to load the values from prefetchCount to twice that into the CPU cache.
//
//go:noescape
func prefetchValues(data []byte, values []Span)

func gatherSpans(dst, spans []Span, indexes []uint32) bool {
	count := 0
	if len(indexes) > gatherDistance {
		count = gatherWithPrefetch(dst[:len(indexes)-gatherDistance], spans, indexes)
	}
	return gatherSpansPortable(dst[count:], spans, indexes[count:])
}

// gatherDistance is the number of indexes by which the prefetch of a span precedes its load.
const gatherDistance = 64

// gatherWithPrefetch fills dst up to the first invalid index, and returns that count. indexes has gatherDistance more elements.
//
//go:noescape
func gatherWithPrefetch(dst, spans []Span, indexes []uint32) int

func classifyChunks(masks []chunkMasks, text []byte) {
	if !hasAVX2 || len(masks) == 0 {
		classifyChunksPortable(masks, text)
		return
	}
	classifyChunksAVX2(masks, text[:(len(masks)-1)*chunkStride+chunkBytes])
}

//go:noescape
func classifyChunksAVX2(masks []chunkMasks, text []byte)
