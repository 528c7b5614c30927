//go:build !purego

package lexer

import "golang.org/x/sys/cpu"

// nibbleTables holds a table for each set: element c&15 has the bit 1<<(c>>4) if c is a member. The last table maps
// the high nibble to that bit. A shuffle gives 0 for a byte above ASCII, so that is in no set.
var nibbleTables = func() (tables [setCount + 1][16]byte) {
	for character := range 128 {
		tables[setCount][character&15] = 1 << (character & 7)
		for set := range setCount {
			tables[set][character&15] |= setsByByte[character] >> set & 1 << (character >> 4)
		}
	}
	return tables
}()

var hasAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

func classifyBytes(bitmaps, data []byte, sets Sets) {
	if hasAVX2 {
		classifyBytesAVX2(&bitmaps[:len(data)][0], &data[0], len(data), &nibbleTables, sets)
	} else {
		classifyBytesPortable(bitmaps, data)
	}
}

// classifyBytesAVX2 is classifyBytesPortable. It reads length bytes of data, and writes length bytes of bitmaps.
//
//go:noescape
func classifyBytesAVX2(bitmaps, data *byte, length int, tables *[setCount + 1][16]byte, sets Sets)

func runSteps(m *Matcher, valueEnd int) bool {
	if hasAVX2 {
		return runStepsAVX2(m, valueEnd)
	}
	return runStepsPortable(m, valueEnd)
}

// runStepsAVX2 is runStepsPortable, but finds the ends of the usual values itself. m.spans is not empty.
//
//go:noescape
func runStepsAVX2(m *Matcher, valueEnd int) bool

func (t *Text) skipArray(start, end int) int {
	if hasAVX2 {
		return skipArrayBMI2(t, start, end)
	}
	return t.skipArrayPortable(start, end)
}

//go:noescape
func skipArrayBMI2(t *Text, start, end int) int
