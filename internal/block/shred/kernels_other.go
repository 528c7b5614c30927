//go:build !amd64 || purego

package shred

func concatenateParts(data []byte, position int, spans []Span, parts []part) int {
	return concatenatePartsPortable(data, position, spans, parts)
}

func sumLengths(values []Span) int { return sumLengthsPortable(values) }

func findShortCodes(*entryTable, []int64, []Span) int { return 0 }

func parseNumbers(summary *digitsSummary, numbers []int64, data []byte, values []Span) {
	parseNumbersPortable(summary, numbers, data, values)
}

func formatNumbers(dst batch, numbers []uint32, width int) {
	formatNumbersPortable(dst, numbers, 0, width)
}

func packHex(packed, digits []byte) { packHexPortable(packed, digits) }

func unpackHex(digits, packed []byte, alphabet *hexAlphabet) {
	unpackHexPortable(digits, packed, alphabet)
}

func addOffset(dst, values []uint32, offset uint32) { addOffsetPortable(dst, values, offset) }

func prefetchValues([]byte, []Span) {}

func gatherSpans(dst, spans []Span, indexes []uint32) bool {
	return gatherSpansPortable(dst, spans, indexes)
}

func classifyChunks(masks []chunkMasks, text []byte) { classifyChunksPortable(masks, text) }
