package tokengraph

import (
	"bytes"
	"math/bits"
	"slices"
)

type partKind uint8

const (
	partLiteral partKind = iota
	partText             // bytes up to the next digit
	partNumber           // 1 to maxDigits digits
	partClock            // HH:MM:SS, with a fraction if the width is above 8
	partHex              // an even number of lower-case hexadecimal digits
	partUUID
)

// The predictors of a number column.
const (
	predictZero = iota
	predictPrevious
	predictTimestamp
)

const (
	maxParts      = 24
	maxDigits     = 18
	clockLength   = len("15:04:05")
	uuidLength    = 36
	idBytes       = 16
	idPrefixBytes = 4
	invalidNibble = 0xff
)

// part is one element of a pattern such as `/v2/<text>/<number>`, with its values in the column.
type part struct {
	kind partKind
	// example is the part in one value. It gives the text of a literal, and the width of a clock or an ID.
	example         []byte
	numbers, widths []int64
	texts           []value
	ids             []byte
}

var nibbles = func() (table [256]byte) {
	for character := range table {
		table[character] = byte(bytes.IndexByte([]byte("0123456789abcdef"), byte(character)))
	}
	return table
}()

var powersOfTen = func() (powers [maxDigits + 1]int64) {
	powers[0] = 1
	for i := range maxDigits {
		powers[i+1] = powers[i] * 10
	}
	return powers
}()

func countHexDigits(text []byte) (count int) {
	for count < len(text) && nibbles[text[count]] != invalidNibble {
		count++
	}
	return count
}

// hasIDRun reports whether text has 32 consecutive hexadecimal digits or dashes. It probes every 32nd byte.
func hasIDRun(text []byte) bool {
	isIDByte := func(i int) bool { return nibbles[text[i]] != invalidNibble || text[i] == '-' }
	for probe := 2*idBytes - 1; probe < len(text); probe += 2 * idBytes {
		start, end := probe, probe
		for end < len(text) && isIDByte(end) {
			end++
		}
		for end > probe && start > 0 && isIDByte(start-1) {
			start--
		}
		if end-start >= 2*idBytes {
			return true
		}
	}
	return false
}

func hasClock(text []byte) bool {
	colon := bytes.LastIndexByte(text[:min(len(text), 20)], ':')
	return len(text) < 40 && colon >= 5 && colon+3 <= len(text) && parseClock(text[colon-5:colon+3]) >= 0
}

func parseDigits(text []byte) (number int64, length int) {
	for length < len(text) && length < maxDigits && isDigit(text[length]) {
		number = number*10 + int64(text[length]-'0')
		length++
	}
	return number, length
}

// parseClock returns the time of day in units of the last digit of text, or -1.
func parseClock(text []byte) (clock int64) {
	if text[2] != ':' || text[5] != ':' {
		return -1
	}
	for i := 0; i < clockLength; i += 3 {
		if text[i]-'0' > 5 || !isDigit(text[i+1]) {
			return -1
		}
		clock = clock*60 + int64(text[i]-'0')*10 + int64(text[i+1]-'0')
	}
	if len(text) == clockLength {
		return clock
	}
	fraction, length := parseDigits(text[clockLength+1:])
	if text[clockLength] != '.' || clockLength+1+length != len(text) {
		return -1
	}
	return clock*powersOfTen[length] + fraction
}

// convertToClock returns the UTC time of day of timestamp, in the units of a clock with width bytes.
func convertToClock(timestamp int64, width int) int64 {
	return timestamp % 86400e9 / powersOfTen[9-max(0, width-clockLength-1)]
}

func decodeHex(dst, text []byte) bool {
	var union byte
	for i := range dst {
		high, low := nibbles[text[2*i]], nibbles[text[2*i+1]]
		dst[i] = high<<4 | low
		union |= high | low
	}
	return union != invalidNibble
}

func decodeUUID(dst, text []byte) bool {
	return len(text) >= uuidLength && text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-' &&
		decodeHex(dst[:4], text) && decodeHex(dst[4:6], text[9:]) && decodeHex(dst[6:8], text[14:]) &&
		decodeHex(dst[8:10], text[19:]) && decodeHex(dst[10:idBytes], text[24:])
}

// appendParts splits text into parts. It stops after maxParts+1.
func appendParts(parts []part, text []byte) []part {
	var id [idBytes]byte
	for position := 0; position < len(text) && len(parts) <= maxParts; {
		rest, kind, length := text[position:], partText, 1
		switch hexLength := countHexDigits(rest); {
		case hexLength == 8 && decodeUUID(id[:], rest):
			kind, length = partUUID, uuidLength
		case hexLength >= 8 && hexLength%2 == 0 && bytes.ContainsAny(rest[:hexLength], "abcdef"):
			kind, length = partHex, hexLength
		case hexLength == 2 && len(rest) >= clockLength && parseClock(rest[:clockLength]) >= 0:
			kind, length = partClock, clockLength
			if len(rest) > clockLength && rest[clockLength] == '.' {
				if _, digitCount := parseDigits(rest[clockLength+1:]); digitCount > 0 && digitCount <= 9 {
					length += 1 + digitCount
				}
			}
		case isDigit(rest[0]):
			kind = partNumber
			_, length = parseDigits(rest)
		}
		if last := len(parts) - 1; kind == partText && last >= 0 && parts[last].kind == partText {
			parts[last].example = parts[last].example[:len(parts[last].example)+1]
		} else {
			parts = append(parts, part{kind: kind, example: rest[:length]})
		}
		position += length
	}
	return parts
}

// inferPattern returns the parts of example if a third of a sample has the same kinds. Constant parts become literals.
func inferPattern(data []byte, example value, values []value) (pattern []part) {
	var buffers [2][maxParts + 1]part
	parts := appendParts(buffers[0][:0], example.getBytes(data))
	if len(parts) > maxParts || !slices.ContainsFunc(parts, func(p part) bool { return p.kind != partText }) {
		return nil
	}
	var isVariable [maxParts]bool
	sampleCount, matchCount := min(16, 4+len(values)/32), 0
	for index := range sampleCount {
		other := appendParts(buffers[1][:0], values[(index+1)*(len(values)-1)/sampleCount].getBytes(data))
		if slices.EqualFunc(parts, other, func(a, b part) bool {
			return a.kind == b.kind && (a.kind < partClock || len(a.example) == len(b.example))
		}) {
			matchCount++
			for i := range parts {
				isVariable[i] = isVariable[i] || parts[i].kind >= partClock || !bytes.Equal(parts[i].example, other[i].example)
			}
		}
	}
	if matchCount*3 < sampleCount {
		return nil
	}
	for i, current := range parts {
		if !isVariable[i] {
			current.kind = partLiteral
		}
		if last := len(pattern) - 1; current.kind == partLiteral && last >= 0 && pattern[last].kind == partLiteral {
			pattern[last].example = pattern[last].example[:len(pattern[last].example)+len(current.example)]
		} else {
			pattern = append(pattern, current)
		}
	}
	return pattern
}

// matchPattern stores the parts of v as element index of the buffers of pattern, and reports whether v matches.
func matchPattern(pattern []part, data []byte, v value, index int) bool {
	rest := data[v.start:v.end]
	for i := range pattern {
		p := &pattern[i]
		length, isMatch := len(p.example), true
		switch p.kind {
		case partLiteral:
			isMatch = len(rest) >= length && rest[0] == p.example[0] && (length == 1 || bytes.HasPrefix(rest, p.example))
		case partText:
			for length = 0; length < len(rest) && !isDigit(rest[length]); length++ {
			}
			start := v.end - uint32(len(rest))
			p.texts[index] = value{start, start + uint32(length), v.row}
		case partNumber:
			p.numbers[index], length = parseDigits(rest)
			p.widths[index] = int64(length)
			isMatch = length > 0
		case partClock:
			if len(rest) < length {
				return false
			}
			p.numbers[index] = parseClock(rest[:length])
			p.texts[index] = v
			isMatch = p.numbers[index] >= 0
		case partHex:
			isMatch = len(rest) >= length && decodeHex(p.ids[index*length/2:][:length/2], rest)
		case partUUID:
			isMatch = decodeUUID(p.ids[index*idBytes:], rest)
		}
		if !isMatch {
			return false
		}
		rest = rest[length:]
	}
	return len(rest) == 0
}

func countIDBytes(kind partKind, width int) int {
	if kind == partUUID {
		return idBytes
	}
	return width / 2
}

// writePattern writes nothing and returns false if no pattern fits a quarter of the values.
func (e *Encoder) writePattern(data []byte, values []value, depth int) bool {
	pattern := inferPattern(data, values[0], values)
	if pattern == nil {
		pattern = inferPattern(data, values[len(values)*3/7], values)
	}
	if pattern == nil {
		return false
	}
	defer e.ids.release(e.ids.used)
	for i := range pattern {
		if p := &pattern[i]; p.kind >= partHex {
			p.ids = e.ids.allocate(len(values) * countIDBytes(p.kind, len(p.example)))
		} else if p.kind != partLiteral {
			p.numbers, p.widths, p.texts = e.numbers.allocate(len(values)), e.numbers.allocate(len(values)), e.values.allocate(len(values))
		}
	}
	isException, exceptions, matchCount := e.numbers.allocate(len(values)), e.values.allocate(len(values))[:0], 0
	clear(isException)
	// Only a value that is exactly one 128-bit ID is certain to be found by its prefix.
	isWholeID := len(pattern) == 1 && len(pattern[0].ids) == len(values)*idBytes
	for i, v := range values {
		if matchPattern(pattern, data, v, matchCount) {
			matchCount++
			if v.end-v.start >= 2*idBytes && !isWholeID && !e.hasLooseID {
				e.hasLooseID = hasIDRun(v.getBytes(data))
			}
		} else {
			isException[i] = 1
			exceptions = append(exceptions, v)
		}
	}
	if matchCount*4 < len(values) {
		return false
	}
	e.writeCount(encodingPattern)
	e.writeValues(data, exceptions, depth+1, true)
	e.writePlanes(isException, 0, int64(min(1, len(exceptions))))
	e.writeCount(len(pattern))
	for _, p := range pattern {
		e.writePart(data, p, matchCount, depth)
	}
	return true
}

func (e *Encoder) writePart(data []byte, p part, count, depth int) {
	e.writeCount(int(p.kind))
	e.writeCount(len(p.example))
	switch p.kind {
	case partLiteral:
		e.writeText(p.example)
	case partText:
		texts := &e.partColumns[depth]
		texts.reset("", 0)
		for _, v := range p.texts[:count] {
			texts.addValue(v.getBytes(data), v.row)
		}
		e.writeColumn(texts, depth+1)
	case partNumber:
		// A width matters only for a number with leading zeros, or if all numbers share it.
		if widths := p.widths[:count]; !slices.Equal(widths[1:], widths[:count-1]) {
			for i, width := range widths {
				if p.numbers[i]|1 >= powersOfTen[width-1] {
					widths[i] = 0
				}
			}
		}
		e.writeIntegers(p.widths[:count])
		e.writeNumbers(p.numbers[:count])
	case partClock:
		e.writeClocks(p.numbers[:count], p.texts[:count], len(p.example))
	default:
		size := countIDBytes(p.kind, len(p.example))
		e.writeIDs(p.ids[:count*size], size)
	}
}

// writeClocks writes clocks relative to the timestamps of their lines if that is smaller. It then also writes the rows,
// so that the column can be decoded without the shapes.
func (e *Encoder) writeClocks(clocks []int64, values []value, width int) {
	residuals, rowGaps := e.numbers.allocate(len(clocks)), e.numbers.allocate(len(clocks))
	previousRow := int64(-1)
	for i, v := range values {
		residuals[i] = clocks[i] - convertToClock(e.timestamps[v.row], width)
		rowGaps[i] = int64(v.row) - previousRow
		previousRow = int64(v.row)
	}
	residualBits, _ := estimateBits(residuals)
	if plainBits, deltaBits := estimateBits(clocks); residualBits >= min(plainBits, deltaBits) {
		e.writeNumbers(clocks)
		return
	}
	e.writeCount(predictTimestamp)
	e.writeIntegers(residuals)
	e.writeIntegers(rowGaps)
}

// writeNumbers may overwrite numbers.
func (e *Encoder) writeNumbers(numbers []int64) {
	if plainBits, deltaBits := estimateBits(numbers); deltaBits*4 >= plainBits*3 {
		e.writeCount(predictZero)
		e.writeIntegers(numbers)
		return
	}
	first, previous := numbers[0], numbers[0]
	for i, number := range numbers {
		delta := number - previous
		numbers[i] = delta<<1 ^ delta>>63
		previous = number
	}
	e.writeCount(predictPrevious)
	e.writeIntegers(numbers)
	e.writeSigned(first)
}

// estimateBits returns the sizes of a sample of numbers as distances from its minimum, and as differences.
func estimateBits(numbers []int64) (plainBits, deltaBits int) {
	step, minimum := len(numbers)/64+1, numbers[0]
	for i := 1; i < len(numbers); i += step {
		minimum = min(minimum, numbers[i])
	}
	for i := 1; i < len(numbers); i += step {
		delta := numbers[i] - numbers[i-1]
		plainBits += bits.Len64(uint64(numbers[i] - minimum))
		deltaBits += bits.Len64(uint64(delta<<1 ^ delta>>63))
	}
	return plainBits, deltaBits
}
