package shred

import (
	"encoding/binary"

	"ringlog/internal/block/shred/lexer"
)

func (e *Encoder) isNumber(value Span) bool {
	if value.Length-1 >= lexer.MaxDigits {
		return false
	}
	_, isValid := parseDigits(e.data, value)
	return isValid
}

// zeroClock is the start of clockLayout, in little-endian order.
const zeroClock = 0x30303a30303a3030

// isClock reports whether word has the form HH:MM:SS, with at most 59 minutes and seconds.
func isClock(word uint64) bool {
	const maxDigits = 0x0905000905000909
	word ^= zeroClock
	return (word|(word+(0x7f*lowBits-maxDigits)))&(0x80*lowBits) == 0
}

// findEpochScale returns the scale in which the number value is near the timestamp of the first of rows, or -1.
func (e *Encoder) findEpochScale(value Span, rows []uint32) int {
	scale := lexer.MaxDigits - int(value.Length)
	if scale > maxScale || rows == nil {
		return -1
	}
	number, _ := parseDigits(e.data, value)
	if distance := number*powersOfTen[scale] - e.timestamps[rows[0]]; distance < -nanosecondsPerDay || distance > nanosecondsPerDay {
		return -1
	}
	return scale
}

// writeNumbers writes nothing and returns false unless all values are numbers, or all are clocks of one layout.
func (e *Encoder) writeNumbers(values []Span, rows []uint32) bool {
	defer e.integers.Release(e.integers.Len())
	first := values[0]
	if !e.isNumber(first) {
		return first.Length >= uint32(lexer.ClockBytes) && isClock(loadWord(e.data, int(first.Start))) && e.writeClocks(values, rows)
	}
	numbers, summary := e.integers.Allocate(len(values)), digitsSummary{minLength: first.Length}
	parseNumbers(&summary, numbers, e.data, values)
	if summary.hasNonDigit || summary.minLength == 0 || summary.maxLength > lexer.MaxDigits {
		return false
	}
	e.writeCount(nodeNumber)
	e.writeLengthRange(summary.minLength, summary.maxLength)
	e.writeCount(0)
	// Every number is padded to minLength, so only longer ones with leading zeros need a width.
	var widths []int64
	if summary.hasPadding && summary.minLength < summary.maxLength {
		widths = e.integers.AllocateZeroed(len(values))
		for index, value := range values {
			if isPadded(e.data, value) {
				widths[index] = int64(value.Length - summary.minLength)
			}
		}
	}
	e.writeIntegers(SectionNumbers, widths)
	e.writeResiduals(numbers, rows, e.findEpochScale(first, rows), false)
	return true
}

func (e *Encoder) writeClocks(values []Span, rows []uint32) bool {
	data, length, separator := e.data, values[0].Length, byte('.')
	fractionDigits := countFractionDigits(int(length))
	if int(length) > lexer.ClockBytes {
		separator = e.getBytes(values[0])[lexer.ClockBytes]
		if separator != '.' && separator != ',' || fractionDigits == 0 || fractionDigits > lexer.MaxFractionDigits {
			return false
		}
	}
	clocks := e.integers.Allocate(len(values))
	for index, value := range values {
		word := loadWord(data, int(value.Start))
		if value.Length != length || !isClock(word) || fractionDigits > 0 && data[int(value.Start)+lexer.ClockBytes] != separator {
			return false
		}
		fraction, isValid := parseDigits(data, Span{Start: value.GetEnd() - uint32(fractionDigits), Length: uint32(fractionDigits)})
		if !isValid {
			return false
		}
		pairs := (word^zeroClock)*10 + (word^zeroClock)>>8
		clocks[index] = int64(pairs&255*3600+pairs>>24&255*60+pairs>>48&255)*powersOfTen[fractionDigits] + fraction
	}
	e.writeCount(nodeNumber)
	e.writeLengthRange(length, length)
	e.writeCount(int(separator))
	e.writeIntegers(SectionNumbers, nil)
	e.writeResiduals(clocks, rows, maxScale-fractionDigits, true)
	return true
}

// writeResiduals writes the best predictor for a sample of numbers, and their residuals. It may overwrite numbers. scale
// is negative if they are not times.
func (e *Encoder) writeResiduals(numbers []int64, rows []uint32, scale int, isClock bool) {
	plainBits, deltaBits := estimateBits(numbers)
	if scale >= 0 && rows != nil {
		residuals := e.integers.Allocate(len(numbers))
		for index, row := range rows {
			residuals[index] = numbers[index] - predictTime(e.timestamps[row], scale, isClock)
		}
		if residualBits, _ := estimateBits(residuals); residualBits*10 < min(plainBits, deltaBits)*9 {
			e.writeCount(predictTimestamp + scale)
			e.timeNodeCount++
			e.writeIntegers(SectionNumbers, residuals)
			return
		}
	}
	if deltaBits*4 >= plainBits*3 {
		e.writeCount(predictZero)
		e.writeIntegers(SectionNumbers, numbers)
		return
	}
	e.writeCount(predictPrevious)
	previous := numbers[0]
	e.writeSlice(binary.AppendVarint(e.coded[:0], previous))
	for index, number := range numbers {
		numbers[index] = encodeZigzag(number - previous)
		previous = number
	}
	e.writeIntegers(SectionNumbers, numbers)
}
