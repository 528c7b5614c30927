package shred

import (
	"encoding/binary"

	"ringlog/internal/block/shred/lexer"
)

// parseDigits returns the number in a range of 1 to lexer.MaxDigits digits, modulo 2^64.
func (e *Encoder) parseDigits(start, end int) (number int64) {
	for length := (end-start-1)&7 + 1; start < end; length = 8 {
		// The shift pads the digits with leading zeros. Each step then combines adjacent groups.
		word := e.text.Load(start) << ((64 - 8*length) & 63)
		word = (word & 0x0f0f0f0f0f0f0f0f) * (10<<8 + 1) >> 8
		word = (word & 0x00ff00ff00ff00ff) * (100<<16 + 1) >> 16
		number = number*1e8 + int64((word&0x0000ffff0000ffff)*(10000<<32+1)>>32)
		start += length
	}
	return number
}

// parseClock returns the value of a clock in units of its last digit.
func (e *Encoder) parseClock(start, end int) (clock int64) {
	for position := start; position < start+lexer.ClockBytes; position += 3 {
		clock = clock*60 + int64(e.data[position]-'0')*10 + int64(e.data[position+1]-'0')
	}
	if digitCount := countFractionDigits(end - start); digitCount > 0 {
		return clock*powersOfTen[digitCount] + e.parseDigits(end-digitCount, end)
	}
	return clock
}

// findEpochScale returns the scale in which the number value is near the timestamp of its row, or -1.
func (e *Encoder) findEpochScale(value span) int {
	scale := lexer.MaxDigits - value.getLength()
	if scale > maxScale {
		return -1
	}
	distance := e.parseDigits(int(value.start), int(value.end))*powersOfTen[scale] - e.timestamps[value.row]
	if distance < -nanosecondsPerDay || distance > nanosecondsPerDay {
		return -1
	}
	return scale
}

// writeNumbers writes nothing and returns false unless all values are numbers, or all are clocks of one layout.
func (e *Encoder) writeNumbers(values []span, allowed methods) bool {
	defer e.integers.release(e.integers.used)
	first := values[0]
	if first.getLength() >= lexer.ClockBytes && e.data[first.start+2] == ':' {
		return e.writeClocks(values, allowed)
	}
	if !e.text.IsNumber(int(first.start), int(first.end)) {
		return false
	}
	numbers := e.integers.allocate(len(values))
	hasPadding := false
	for index, value := range values {
		start, end := int(value.start), int(value.end)
		if !e.text.IsNumber(start, end) {
			return false
		}
		numbers[index] = e.parseDigits(start, end)
		hasPadding = hasPadding || e.isPadded(value)
	}
	e.writeCount(nodeNumber)
	minLength, maxLength := e.writeLengthRange(values)
	e.writeCount(0)
	// Every number is padded to minLength, so only longer ones with leading zeros need a width.
	var widths []int64
	if hasPadding && minLength < maxLength {
		widths = e.integers.allocateZeroed(len(values))
		for index, value := range values {
			if e.isPadded(value) {
				widths[index] = int64(value.getLength() - minLength)
			}
		}
	}
	e.writeIntegers(SectionNumbers, widths)
	scale := -1
	if allowed&methodTimestamps != 0 {
		scale = e.findEpochScale(first)
	}
	e.writeResiduals(numbers, values, scale, false)
	return true
}

func (e *Encoder) isPadded(value span) bool {
	return e.data[value.start] == '0' && value.getLength() > 1
}

func (e *Encoder) writeClocks(values []span, allowed methods) bool {
	length, separator := values[0].getLength(), byte('.')
	if length > lexer.ClockBytes {
		separator = e.getBytes(values[0])[lexer.ClockBytes]
	}
	clocks := e.integers.allocate(len(values))
	for index, value := range values {
		start, end := int(value.start), int(value.end)
		if end-start != length || e.text.SkipClock(start, end) != end || length > lexer.ClockBytes && e.data[start+lexer.ClockBytes] != separator {
			return false
		}
		clocks[index] = e.parseClock(start, end)
	}
	e.writeCount(nodeNumber)
	e.writeLengthRange(values[:1])
	e.writeCount(int(separator))
	e.writeIntegers(SectionNumbers, nil)
	scale := -1
	if allowed&methodTimestamps != 0 {
		scale = maxScale - countFractionDigits(length)
	}
	e.writeResiduals(clocks, values, scale, true)
	return true
}

// writeResiduals writes the best predictor for a sample of numbers, and their residuals. It may overwrite numbers. scale
// is negative if they are not times.
func (e *Encoder) writeResiduals(numbers []int64, values []span, scale int, isClock bool) {
	plainBits, deltaBits := estimateBits(numbers)
	if scale >= 0 {
		residuals := e.integers.allocate(len(numbers))
		for index, value := range values {
			residuals[index] = numbers[index] - predictTime(e.timestamps[value.row], scale, isClock)
		}
		if residualBits, _ := estimateBits(residuals); residualBits*10 < min(plainBits, deltaBits)*9 {
			e.writeCount(predictTimestamp + scale)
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
