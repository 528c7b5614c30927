//go:build !purego

package frame

import "golang.org/x/sys/cpu"

// vectorValues is the number of values that one iteration of the assembly handles.
const vectorValues = 16

// addPlane adds plane[i]<<shift to each values[i].
func addPlane[Value Integer](values []Value, plane []byte, shift int) {
	count := countVectorValues(len(values))
	if count > 0 {
		switch typed := any(&values[0]).(type) {
		case *uint32:
			addPlane32AVX2(typed, plane[:count], shift)
		case *int64:
			addPlane64AVX2(typed, plane[:count], shift)
		default:
			count = 0
		}
	}
	addPlanePortable(values[count:], plane[count:], shift)
}

// The length of plane is a positive multiple of vectorValues.
//
//go:noescape
func addPlane32AVX2(values *uint32, plane []byte, shift int)

//go:noescape
func addPlane64AVX2(values *int64, plane []byte, shift int)

// decodeSegments decodes segmentSymbols symbols from each of sources. No code of table exceeds tableBits or maxCodeBits.
func decodeSegments(dst *segmentGroup, sources *[parallelSegments]*segmentBytes, table *codeTable, tableBits int) {
	if cpu.X86.HasBMI1 && cpu.X86.HasBMI2 {
		decodeSegmentsBMI2(dst, sources, table, tableBits)
	} else {
		decodeSegmentsPortable(dst, sources, table, tableBits)
	}
}

//go:noescape
func decodeSegmentsBMI2(dst *segmentGroup, sources *[parallelSegments]*segmentBytes, table *codeTable, tableBits int)

// countVectorValues returns how many of count values the assembly handles.
func countVectorValues(count int) int {
	if !cpu.X86.HasAVX2 {
		return 0
	}
	return count &^ (vectorValues - 1)
}

// findRange returns the least and the greatest of values, which is not empty.
func findRange(values []int64) (minimum, maximum int64) {
	count := countVectorValues(len(values))
	if count == 0 {
		return findRangePortable(values)
	}
	var extremes [2 * vectorValues]int64
	findExtremesAVX2((*[vectorValues]int64)(extremes[:]), values[:count])
	return findRangePortable(append(extremes[:vectorValues], values[count:]...))
}

// findExtremesAVX2 sets extremes to some of values, among which are the least and the greatest.
//
//go:noescape
func findExtremesAVX2(extremes *[vectorValues]int64, values []int64)

// extractPlane sets each plane[i] to the low byte of (values[i]-minimum)>>shift.
func extractPlane(plane []byte, values []int64, minimum int64, shift int) {
	count := countVectorValues(len(values))
	if count > 0 {
		extractPlaneAVX2(plane[:count], &values[0], minimum, shift)
	}
	extractPlanePortable(plane[count:], values[count:], minimum, shift)
}

//go:noescape
func extractPlaneAVX2(plane []byte, values *int64, minimum int64, shift int)

// addSymbols adds symbols[indexes[i]]<<shift to each values[i].
func addSymbols[Value Integer](values []Value, symbols []byte, indexes []uint32, shift int) {
	count := 0
	if cpu.X86.HasAVX2 && len(indexes) >= vectorValues && len(symbols) > 0 {
		if typed, ok := any(&values[:len(indexes)][0]).(*uint32); ok {
			count = addSymbols32AVX2(typed, symbols, indexes[:len(indexes)&^7], shift)
		}
	}
	addSymbolsPortable(values[count:], symbols, indexes[count:], shift)
}

// addSymbols32AVX2 returns the number of indexes that it has handled. It stops before one that symbols does not have.
//
//go:noescape
func addSymbols32AVX2(values *uint32, symbols []byte, indexes []uint32, shift int) int
