package split

import (
	"encoding/binary"
	"math/bits"
)

// paddingBytes follow the text, the IDs and the output, so that a variable or a vector never exceeds them.
const paddingBytes = maxHexDigits

// expandRows writes the lines for which keep is true to d.lines.Data, which is padded.
func (d *decoder) expandRows(keep []bool) {
	if !d.loadVariables() {
		return
	}
	if actual, expected := len(d.loadIDs()), int(d.counters[len(d.columns)]); actual != expected {
		d.input.Failf("IDs have %d bytes, expected %d", actual, expected)
		return
	}
	for node := range d.columns {
		d.loadNumbers(uint32(node))
	}
	// The order is ascending, because a line may overwrite the bytes after it.
	for row, isKept := range keep {
		if !isKept {
			continue
		}
		d.setRow(row)
		edges, variables := d.getSteps(row)
		output := d.lines.Data[d.lines.Offsets[row]:]
		if !expandSteps(d, edges, variables, output, getLength(d.lines.Offsets, row)) {
			d.input.Failf("split line %d does not decode to its length", row)
			return
		}
	}
}

// expandStepsPortable writes a line to output, and reports whether it has the given length. It may overwrite
// paddingBytes more.
func expandStepsPortable(d *decoder, edges, variables []uint32, output []byte, length int) bool {
	position := 0
	for step, index := range edges {
		e := &d.edges[index]
		if position+int(e.textLength) > length {
			return false
		}
		position += copy(output[position:], d.getText(e))
		switch {
		case e.kind == kindNumber:
			digits, digitCount := formatNumber(d.getNumber(e, variables[step]))
			binary.LittleEndian.PutUint64(output[position:], digits)
			position += digitCount
		case e.kind == kindUUID:
			formatUUID(output[position:], d.ids[variables[step]:])
			position += uuidLength
		case e.kind.isID():
			formatHex(output[position:], d.ids[variables[step]:], int(e.kind))
			position += int(e.kind)
		}
	}
	return position == length
}

// digitGroups holds the four decimal digits of each index, one in each byte, with the first in the lowest.
var digitGroups = func() (groups [1e4]uint32) {
	for value := range uint32(len(groups)) {
		groups[value] = value/1000 | value/100%10<<8 | value/10%10<<16 | value%10<<24
	}
	return groups
}()

// formatNumber returns the digits of value, padded with zeros to width, with the first in the lowest byte.
func formatNumber(value uint32, width uint8) (digits uint64, digitCount int) {
	word := uint64(digitGroups[min(value/1e4, 9999)]) | uint64(digitGroups[value%1e4])<<32
	skippedCount := min(uint(bits.TrailingZeros64(word|1<<56))/8, maxNumberDigits-uint(width))
	return (word | '0'*lowBits) >> (8 * skippedCount & 63), maxNumberDigits - int(skippedCount)
}

// formatHex writes digitCount digits of id, rounded up to a multiple of 8.
func formatHex(dst, id []byte, digitCount int) {
	for i := 0; i < digitCount; i += 8 {
		word := uint64(binary.BigEndian.Uint32(id[i/2:]))
		word = (word | word<<16) & 0x0000FFFF0000FFFF
		word = (word | word<<8) & 0x00FF00FF00FF00FF
		word = (word | word<<4) & 0x0F0F0F0F0F0F0F0F
		isLetter := (word + 6*lowBits) >> 4 & lowBits
		binary.BigEndian.PutUint64(dst[i:], word+'0'*lowBits+('a'-'0'-10)*isLetter)
	}
}

func formatUUID(dst, id []byte) {
	for i, group := range uuidGroups {
		formatHex(dst[group[0]:], id[(group[0]-i)/2:], group[1]-group[0])
		dst[group[1]] = '-'
	}
}
