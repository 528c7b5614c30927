//go:build !amd64 || purego

package frame

// addPlane adds plane[i]<<shift to each values[i].
func addPlane[Value Integer](values []Value, plane []byte, shift int) {
	addPlanePortable(values, plane, shift)
}

func decodeSegments(dst *segmentGroup, sources *[parallelSegments]*segmentBytes, table *codeTable, tableBits int) {
	decodeSegmentsPortable(dst, sources, table, tableBits)
}

func findRange(values []int64) (minimum, maximum int64) { return findRangePortable(values) }

func extractPlane(plane []byte, values []int64, minimum int64, shift int) {
	extractPlanePortable(plane, values, minimum, shift)
}

func addSymbols[Value Integer](values []Value, symbols []byte, indexes []uint32, shift int) {
	addSymbolsPortable(values, symbols, indexes, shift)
}
