//go:build !purego

package lexer

import "golang.org/x/sys/cpu"

// nibbleTables holds a table for each set: element c&15 has the bit 1<<(c>>4) if c is a member. The last table maps
// the high nibble to that bit.
var nibbleTables = func() (tables [setCount + 1][16]byte) {
	for character := range 128 {
		tables[setCount][character>>4] = 1 << (character >> 4)
		for set := range setCount {
			tables[set][character&15] |= setsByByte[character] >> set & 1 << (character >> 4)
		}
	}
	return tables
}()

func classifyBytes(bitmaps, data []byte) {
	if cpu.X86.HasAVX2 {
		classifyBytesAVX2(&bitmaps[:len(data)][0], &data[0], len(data), &nibbleTables)
	} else {
		classifyBytesPortable(bitmaps, data)
	}
}

// classifyBytesAVX2 is classifyBytesPortable. It reads length bytes of data, and writes length bytes of bitmaps.
//
//go:noescape
func classifyBytesAVX2(bitmaps, data *byte, length int, tables *[setCount + 1][16]byte)
