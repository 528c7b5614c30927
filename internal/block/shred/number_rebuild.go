package shred

import (
	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred/lexer"
)

// rebuildStrings divides each number into groups of wordDigits digits, and formats all groups in one loop.
func (n *numberNode) rebuildStrings(r *Reader, selected selection) batch {
	count, groupCount := len(selected.indexes), max((n.maxLength+wordDigits-1)/wordDigits, 1)
	r.digitGroups = frame.Resize(r.digitGroups, count*groupCount)
	switch {
	case groupCount == 1 && n.predictor == predictZero && n.clockSeparator == 0 && n.storedWidths.length == 0:
		gatherIntegers(r, &n.storedResiduals, selected.indexes, r.digitGroups)
	case n.clockSeparator != 0:
		splitClocks(r.digitGroups, n.gatherNumbers(r, selected), groupCount, countFractionDigits(n.maxLength))
	default:
		splitNumbers(r.digitGroups, n.gatherNumbers(r, selected), groupCount)
	}
	if r.err != nil {
		return batch{}
	}
	result := r.allocateBatch(len(r.digitGroups), wordDigits*len(r.digitGroups))
	if groupCount == 1 {
		formatNumbers(result, r.digitGroups, max(n.minLength, 1))
	} else {
		formatNumbers(result, r.digitGroups, 1)
		result.spans = joinGroups(result.spans, r.digitGroups, groupCount, n.minLength)
	}
	for position := 0; position < count && len(n.widths) > 0; position++ {
		result.spans[position] = padSpan(result.spans[position], min(n.minLength+int(n.widths[selected.indexes[position]]), n.maxLength))
	}
	for position := 0; position < count && n.clockSeparator != 0; position++ {
		insertSeparators(result.data[position*groupCount*wordDigits:][:n.maxLength], n.clockSeparator)
		result.spans[position] = Span{Start: uint32(position * groupCount * wordDigits), Length: uint32(n.maxLength)}
	}
	return result
}

// gatherNumbers returns the selected numbers, or nil after an error.
func (n *numberNode) gatherNumbers(r *Reader, selected selection) []int64 {
	r.batchNumbers = frame.Resize(r.batchNumbers, len(selected.indexes))
	numbers := r.batchNumbers
	if n.predictor != predictPrevious && n.storedWidths.length == 0 {
		gatherIntegers(r, &n.storedResiduals, selected.indexes, numbers)
	} else if n.load(r) {
		for position, index := range selected.indexes {
			numbers[position] = n.numbers[index]
		}
	}
	if n.predictor >= predictTimestamp && r.loadTimestamps() {
		for position, row := range selected.rows {
			numbers[position] += predictTime(r.timestamps[row], n.predictor-predictTimestamp, n.clockSeparator != 0)
		}
	}
	if r.err != nil {
		return nil
	}
	return numbers
}

// splitNumbers sets groupCount groups for each of numbers, from the most significant on.
func splitNumbers(groups []uint32, numbers []int64, groupCount int) {
	for index, number := range numbers {
		rest := uint64(number)
		for group := groupCount - 1; group >= 0; group-- {
			groups[index*groupCount+group] = uint32(rest % 1e8)
			rest /= 1e8
		}
	}
}

// splitClocks sets groupCount groups for each of clocks. They start with its text, with zeros for the separators.
func splitClocks(groups []uint32, clocks []int64, groupCount, fractionDigits int) {
	for index, clock := range clocks {
		timeOfDay, fraction := splitClock(uint64(clock), fractionDigits)
		nanoseconds := fraction * uint32(powersOfTen[maxScale-fractionDigits])
		groups[index*groupCount] = timeOfDay
		if groupCount > 1 {
			groups[index*groupCount+1] = nanoseconds / 100
		}
		if groupCount > 2 {
			groups[index*groupCount+2] = nanoseconds % 100 * 1e6
		}
	}
}

// splitClock returns the number with the digits HH0MM0SS, and the fraction.
func splitClock(clock uint64, fractionDigits int) (timeOfDay, fraction uint32) {
	unitsPerSecond := uint64(powersOfTen[fractionDigits])
	seconds := uint32(clock / unitsPerSecond)
	return seconds/3600%100*1e6 + seconds/60%60*1e3 + seconds%60, uint32(clock % unitsPerSecond)
}

// insertSeparators completes the text of a clock.
func insertSeparators(clock []byte, fractionSeparator byte) {
	clock[2], clock[5] = ':', ':'
	if len(clock) > lexer.ClockBytes {
		clock[lexer.ClockBytes] = fractionSeparator
	}
}

// joinGroups replaces the spans of each groupCount groups with that of their number, padded to width.
func joinGroups(spans []Span, groups []uint32, groupCount, width int) []Span {
	joined := spans[:len(spans)/groupCount]
	for index := range joined {
		first, last := index*groupCount, (index+1)*groupCount-1
		for first < last && groups[first] == 0 {
			first++
		}
		joined[index] = padSpan(Span{Start: spans[first].Start, Length: spans[last].GetEnd() - spans[first].Start}, width)
	}
	return joined
}

// padSpan extends the span of a number over its leading zeros, to at least width bytes.
func padSpan(number Span, width int) Span {
	length := max(number.Length, uint32(width))
	return Span{Start: number.GetEnd() - length, Length: length}
}
