//go:build !purego

package fastlz

import (
	"encoding/binary"
	"slices"
)

// symbolGroup is a complete subtree of a code tree. Its symbols have the ranks from firstRank on.
type symbolGroup struct{ depth, height, firstRank uint8 }

// treeEncoder writes pivco blocks. These store, for each inner node of the code tree, a bitmap of the values that go to its
// right child, and for each group, the index in it of each value.
type treeEncoder struct {
	output []byte
	// groups holds the groups from left to right, and paths the start of each in units of the longest code.
	groups []symbolGroup
	paths  []int
	// ranks holds the values of the root. The left child of a node replaces its values, and the right one is in rightRanks.
	ranks      [maxStreamValues + 1 + vectorBytes]byte
	rightRanks [maxCodeBits][]byte
	bitmaps    [maxCodeBits][(maxStreamValues + 1 + 8*vectorBytes) / 8]byte
}

// appendCodes appends the block for values. lengths describes a complete code, in which each of values has a length.
func (t *treeEncoder) appendCodes(dst, values []byte, lengths *[256]uint8) []byte {
	var ranksBySymbol [256]byte
	t.buildGroups(&ranksBySymbol, lengths)
	translateBytes(&t.ranks[0], values, &ranksBySymbol)
	t.output = dst
	t.writeNode(t.ranks[:len(values)], 0, len(t.groups), 0)
	dst, t.output = t.output, nil
	return dst
}

// buildGroups divides the symbols of each length into groups, by the bits of their number, and orders these by depth and length.
func (t *treeEncoder) buildGroups(ranksBySymbol *[256]byte, lengths *[256]uint8) {
	var symbols [maxCodeBits + 1][256]byte
	var counts [maxCodeBits + 1]int
	for symbol, length := range lengths {
		if length > 0 {
			symbols[length][byte(counts[length])] = byte(symbol)
			counts[length]++
		}
	}
	t.groups, t.paths = t.groups[:0], t.paths[:0]
	rank, path := byte(0), 0
	for depth := 0; path < 1<<maxCodeBits; depth++ {
		for height, count := range counts[depth:] {
			if count>>height&1 == 0 {
				continue
			}
			t.groups = append(t.groups, symbolGroup{uint8(depth), uint8(height), rank})
			t.paths = append(t.paths, path)
			path += 1 << (maxCodeBits - depth)
			for _, symbol := range symbols[depth+height][count&^(2<<height-1):][:1<<height] {
				ranksBySymbol[symbol] = rank
				rank++
			}
		}
	}
}

// writeNode writes the subtree at depth that has the groups from first up to end. It overwrites ranks.
func (t *treeEncoder) writeNode(ranks []byte, first, end, depth int) {
	if len(ranks) == 0 {
		return
	}
	if first+1 == end {
		t.writeGroup(ranks, t.groups[first])
		return
	}
	middle := first + 1
	for t.paths[middle] < t.paths[first]+1<<(maxCodeBits-1-depth) {
		middle++
	}
	left, right, bitmap := t.splitRanks(ranks, t.groups[middle].firstRank, depth)
	t.output = binary.LittleEndian.AppendUint16(t.output, uint16(len(right)))
	if len(right) > len(left) {
		t.writeNode(right, middle, end, depth+1)
		t.writeNode(left, first, middle, depth+1)
	} else {
		t.writeNode(left, first, middle, depth+1)
		t.writeNode(right, middle, end, depth+1)
	}
	t.output = append(t.output, bitmap...)
}

// splitRanks separates the ranks below threshold from the others, in ranks itself and the buffers for depth.
func (t *treeEncoder) splitRanks(ranks []byte, threshold byte, depth int) (left, right, bitmap []byte) {
	if cap(t.rightRanks[depth]) < len(ranks)+vectorBytes {
		t.rightRanks[depth] = make([]byte, 2*len(ranks)+vectorBytes)
	}
	right, bitmap = t.rightRanks[depth], t.bitmaps[depth][:(len(ranks)+7)/8]
	rightCount := partitionBytes(ranks, &right[0], &bitmap[0], threshold)
	return ranks[:len(ranks)-rightCount], right[:rightCount], bitmap
}

// selectNonzero returns the elements of table for values, without the zeros. The result is valid until the next use of t.
func (t *treeEncoder) selectNonzero(values []byte, table *[256]byte) []byte {
	translateBytes(&t.ranks[0], values, table)
	_, nonzero, _ := t.splitRanks(t.ranks[:len(values)], 1, 0)
	return nonzero
}

func (t *treeEncoder) writeGroup(ranks []byte, group symbolGroup) {
	switch group.height {
	case 0:
	case 1:
		_, _, bitmap := t.splitRanks(ranks, group.firstRank+1, int(group.depth))
		t.output = append(t.output, bitmap...)
	default:
		start, bitCount := len(t.output), len(ranks)*int(group.height)
		t.output = slices.Grow(t.output, bitCount/8+vectorBytes)[:start+(bitCount+7)/8]
		packCodes(&t.output[start], ranks, int(group.height), group.firstRank)
		t.output[len(t.output)-1] &= 0xff >> (-bitCount & 7)
	}
}

// translateBytes writes the element of table for each of values, which is not empty, and up to vectorBytes more.
//
//go:noescape
func translateBytes(dst *byte, values []byte, table *[256]byte)

// partitionBytes moves the values from threshold on to right, sets their bits in bitmap, and returns their number. The others
// move to the start of values, which is not empty. Each buffer needs vectorBytes of spare capacity.
//
//go:noescape
func partitionBytes(values []byte, right, bitmap *byte, threshold byte) int

// packCodes writes each of ranks, less firstRank, with codeBits bits in the vertical layout. Both buffers need vectorBytes of
// spare capacity. The bits after the last code are arbitrary.
//
//go:noescape
func packCodes(dst *byte, ranks []byte, codeBits int, firstRank byte)
