package shred

import (
	"encoding/binary"
	"math"
	"strconv"

	"ringlog/internal/block/shred/lexer"
)

// The predictors of a number node, which stores the difference of each number from its prediction.
const (
	predictZero = iota
	predictPrevious
	// predictTimestamp+scale predicts the timestamp of the row in units of 10^scale ns; for a clock, its time of day.
	predictTimestamp
)

const (
	maxScale          = 9
	nanosecondsPerDay = 86400e9
	clockLayout       = "00:00:00.000000000"
)

var powersOfTen = [...]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9}

func countFractionDigits(clockBytes int) int { return max(clockBytes-lexer.ClockBytes-1, 0) }

func predictTime(timestamp int64, scale int, isClock bool) int64 {
	if isClock {
		timestamp %= nanosecondsPerDay
	}
	return timestamp / powersOfTen[scale]
}

// numberNode is a leaf of unsigned decimal numbers, or of clocks.
type numberNode struct {
	leaf
	// clockSeparator precedes the fraction of a clock. It is 0 for numbers.
	clockSeparator  byte
	predictor       int
	firstNumber     int64
	storedWidths    chunk
	storedResiduals storedIntegers
	// numbers holds the numbers, less the prediction from the timestamps.
	numbers []int64
	// widths is empty, or holds for each number by how much its padded length exceeds minLength.
	widths []uint8
	codes  []uint32
}

func (r *Reader) parseNumbers(count int) node {
	n := r.numberNodes.AllocateOne()
	n.leaf = r.parseLengthRange(n, count, lexer.MaxDigits)
	n.clockSeparator = byte(r.readCount('.'))
	n.storedWidths = r.readChunk()
	n.predictor = r.readCount(predictTimestamp + maxScale)
	if n.predictor == predictPrevious {
		n.firstNumber, _ = binary.Varint(r.readSlice())
	}
	if n.predictor >= predictTimestamp {
		r.timeNodeCount++
	}
	n.storedResiduals = r.readIntegers(count)
	if n.clockSeparator != 0 && (n.maxLength < lexer.ClockBytes || n.maxLength > len(clockLayout)) {
		r.failf("clock has %d bytes", n.maxLength)
	}
	return n
}

func (n *numberNode) load(r *Reader) bool { return n.numbers != nil || r.err == nil && n.decode(r) }

func (n *numberNode) decode(r *Reader) bool {
	if n.storedWidths.length > 0 {
		n.widths = r.bytes.Allocate(n.count)
		loadIntegers(r, n.storedWidths, n.widths)
	}
	numbers := r.numbers.Allocate(n.count)
	if !loadIntegers(r, n.storedResiduals.chunk, numbers) || n.predictor >= predictTimestamp && !r.loadTimestamps() {
		return false
	}
	if n.predictor == predictPrevious {
		previous := n.firstNumber
		for index, delta := range numbers {
			previous += decodeZigzag(delta)
			numbers[index] = previous
		}
	}
	n.numbers = numbers
	return true
}

// loadCodes uses numbers of a few digits as their own codes.
func (n *numberNode) loadCodes(r *Reader) ([]uint32, int) {
	const maxCodeDigits = 4
	if n.maxLength > maxCodeDigits || n.predictor >= predictTimestamp || !n.load(r) || len(n.widths) > 0 {
		return nil, 0
	}
	codeCount := uint32(powersOfTen[n.maxLength])
	if n.codes == nil {
		n.codes = r.indexes.Allocate(n.count)
		for index, number := range n.numbers {
			n.codes[index] = min(uint32(number), codeCount-1)
		}
	}
	return n.codes, int(codeCount)
}

// getNumber returns the number with index, which is part of the row r.row. n must be loaded.
func (n *numberNode) getNumber(r *Reader, index uint32) int64 {
	if n.predictor < predictTimestamp {
		return n.numbers[index]
	}
	return n.numbers[index] + predictTime(r.timestamps[r.row], n.predictor-predictTimestamp, n.clockSeparator != 0)
}

func (n *numberNode) appendValue(r *Reader, dst []byte, index uint32) []byte {
	if !n.load(r) {
		return dst
	}
	number, width := n.getNumber(r, index), n.minLength
	if n.clockSeparator != 0 {
		return appendClock(dst, uint64(number), countFractionDigits(width), n.clockSeparator)
	}
	if len(n.widths) > 0 {
		width = min(width+int(n.widths[index]), n.maxLength)
	}
	return appendNumber(dst, uint64(number), width)
}

func appendClock(dst []byte, clock uint64, fractionDigits int, separator byte) []byte {
	timeOfDay, fraction := splitClock(clock, fractionDigits)
	start := len(dst)
	dst = appendNumber(dst, uint64(timeOfDay), lexer.ClockBytes)
	if fractionDigits > 0 {
		dst = appendNumber(dst, uint64(fraction), 1+fractionDigits)
	}
	insertSeparators(dst[start:], separator)
	return dst
}

func (n *numberNode) summarizeValues(s *search) (allowed states, mayContain bool) {
	if n.clockSeparator == 0 {
		return s.digits, true
	}
	allowed = s.digits | s.masks[':'] | s.masks[n.clockSeparator]
	return allowed, allowed == s.all && s.fitsLayout(clockLayout[:n.maxLength], s.digits)
}

func (n *numberNode) getProbeRound(bool) int { return roundFormat }

func (n *numberNode) probeValues(p *probe) {
	if n.predictor >= predictTimestamp {
		p.addUnknownValues() // The row of a string is known only on the way down from the root.
		return
	}
	if !n.load(p.reader) {
		return
	}
	// Unless the literal starts with a zero, which may be padding, arithmetic rules out most numbers.
	text := p.literal.Text()
	part, err := strconv.ParseUint(string(text), 10, 63)
	canTest := p.isInside && n.clockSeparator == 0 && err == nil && text[0] != '0'
	modulus := uint64(math.Pow10(min(len(text), lexer.MaxDigits)))
	var isUseless [1000]bool
	for index, signed := range n.numbers {
		number := uint64(signed)
		isSmall := number < uint64(len(isUseless))
		if isSmall && isUseless[number] || canTest && !containsDigits(number, part, modulus) {
			continue
		}
		p.buffer = n.appendValue(p.reader, p.buffer[:0], uint32(index))
		mayContain := len(p.buffer) >= len(text) && p.literal.Match(p.buffer)
		if !p.addValue(index, p.buffer, mayContain) && isSmall && len(n.widths) == 0 {
			isUseless[number] = true
		}
	}
}

// containsDigits reports whether the digits of number contain those of part. modulus is the next power of ten above part.
func containsDigits(number, part, modulus uint64) bool {
	for ; number >= part; number /= 10 {
		if number%modulus == part {
			return true
		}
	}
	return false
}
