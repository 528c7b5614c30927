package split

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// maxNodeDepth bounds the nodes that are identified only by their predecessor, as in a long list of numbers.
const maxNodeDepth = 16

// graph is the result of tokenizing lines.
type graph struct {
	data  []byte
	nodes []graphNode
	edges []graphEdge
	// steps holds the edges that the lines take, in order.
	steps []step
	// hexBytes holds the hexadecimal IDs and UUIDs in binary, in order.
	hexBytes []byte
	// nodeIndexes maps the hash of a context to a node. A collision only merges two nodes.
	nodeIndexes map[uint64]uint32
	// edgeIndexes maps the hash of an edge to a probable index in edges. A collision only stores an edge twice.
	edgeIndexes map[uint64]uint32
	// recentEdges is a direct-mapped cache of edgeIndexes, which may hold any values.
	recentEdges [1 << 12]uint32
	variables   []variable
}

type graphNode struct {
	// lastEdge is the edge that was last taken from the node, if edgeCount is not 0.
	lastEdge, edgeCount, depth uint32
}

type graphEdge struct {
	source, target uint32
	// rank is the index of the edge among those of source, in the order of first use.
	rank, useCount uint32
	// The text and the variable of the first use are data[start:textEnd] and data[textEnd:end].
	start, textEnd, end uint32
	firstNumber         number
	kind                kind
	// isConstant means that the variable of every use is firstNumber.
	isConstant bool
}

// number is a run of up to maxNumberDigits digits: its value, shifted left by widthBits, and its length.
type number uint32

const widthBits = 4

func (n number) getValue() int64 { return int64(n >> widthBits) }
func (n number) getWidth() uint8 { return uint8(n & (1<<widthBits - 1)) }

type step struct {
	edge   uint32
	number number
}

func (g *graph) build(lines Lines) {
	if g.nodeIndexes == nil {
		g.nodeIndexes, g.edgeIndexes = map[uint64]uint32{}, map[uint64]uint32{}
	}
	clear(g.nodeIndexes)
	clear(g.edgeIndexes)
	g.data, g.nodes, g.edges = lines.Data, append(g.nodes[:0], graphNode{}), g.edges[:0]
	g.steps, g.hexBytes = g.steps[:0], g.hexBytes[:0]
	for row := range lines.Timestamps {
		g.addLine(int(lines.Offsets[row]), int(lines.Offsets[row+1]))
	}
}

// addLine adds the path of a line. It tokenizes only where the line leaves the edges that were last taken.
func (g *graph) addLine(start, end int) {
	line, node := g.data[start:end], uint32(0)
	for textStart, wordEnd := start, start; ; {
		var position int
		if node, position = g.followLastEdges(node, textStart, end); position > textStart {
			textStart, wordEnd = position, position
		}
		g.variables, wordEnd = appendNextVariables(g.variables[:0], line, wordEnd-start)
		wordEnd += start
		for _, v := range g.variables {
			v.start, v.end = v.start+start, v.end+start
			node, textStart = g.addStep(node, textStart, v), v.end
			if v.kind == kindEnd {
				return
			}
		}
	}
}

// addStep takes the edge from source with the text from textStart to v, and returns its target.
func (g *graph) addStep(source uint32, textStart int, v variable) uint32 {
	value := g.addVariable(g.data[v.start:v.end], v.kind)
	node, text := &g.nodes[source], g.data[textStart:v.start]
	index := node.lastEdge
	if node.edgeCount == 0 || !g.isEdge(index, source, text, v.kind) {
		hash := xxh3.Hash(text) + uint64(source)*0x9E3779B1 + uint64(v.kind)
		recent := &g.recentEdges[hash%uint64(len(g.recentEdges))]
		if index = *recent; int(index) >= len(g.edges) || !g.isEdge(index, source, text, v.kind) {
			index = g.findEdge(hash, source, textStart, v, value)
		}
		*recent, g.nodes[source].lastEdge = index, index
	}
	edge := &g.edges[index]
	edge.useCount++
	edge.isConstant = edge.isConstant && value == edge.firstNumber
	g.steps = append(g.steps, step{index, value})
	return edge.target
}

// findEdge returns the index of the edge from source with the text from textStart to v, which it adds if it is new.
func (g *graph) findEdge(hash uint64, source uint32, textStart int, v variable, value number) uint32 {
	text := g.data[textStart:v.start]
	if index, isKnown := g.edgeIndexes[hash]; isKnown && g.isEdge(index, source, text, v.kind) {
		return index
	}
	g.edgeIndexes[hash] = uint32(len(g.edges))
	g.nodes[source].edgeCount++
	g.edges = append(g.edges, graphEdge{
		source: source, rank: g.nodes[source].edgeCount - 1, kind: v.kind, firstNumber: value, isConstant: v.kind == kindNumber,
		start: uint32(textStart), textEnd: uint32(v.start), end: uint32(v.end), target: g.findTarget(source, text, v.kind),
	})
	return uint32(len(g.edges) - 1)
}

func (g *graph) isEdge(index, source uint32, text []byte, k kind) bool {
	edge := &g.edges[index]
	return edge.source == source && edge.kind == k && bytes.Equal(g.data[edge.start:edge.textEnd], text)
}

// addVariable returns the value of a number, or appends an ID to hexBytes.
func (g *graph) addVariable(text []byte, k kind) (value number) {
	switch k {
	case kindEnd:
	case kindNumber:
		for _, digit := range text {
			value = 10*value + number(digit-'0')
		}
		return value<<widthBits | number(len(text))
	case kindUUID:
		for _, group := range uuidGroups {
			g.addHex(text[group[0]:group[1]])
		}
	default:
		g.addHex(text)
	}
	return 0
}

// addHex appends valid digits to hexBytes. An odd last digit takes the high half of a byte.
func (g *graph) addHex(digits []byte) {
	for ; len(digits) >= 8; digits = digits[8:] {
		// Only the letters have bit 6, and their low half is 9 less than their value.
		word := binary.BigEndian.Uint64(digits)
		word = word&0x0F0F0F0F0F0F0F0F + 9*(word>>6&0x0101010101010101)
		word = (word | word>>4) & 0x00FF00FF00FF00FF
		word = (word | word>>8) & 0x0000FFFF0000FFFF
		g.hexBytes = binary.BigEndian.AppendUint32(g.hexBytes, uint32(word|word>>16))
	}
	if len(digits) > 0 {
		padded := [8]byte{'0', '0', '0', '0', '0', '0', '0', '0'}
		copy(padded[:], digits)
		g.hexBytes, _ = hex.AppendDecode(g.hexBytes, padded[:len(digits)+len(digits)%2])
	}
}

// findTarget returns the node to which a new edge leads. Variables that follow the same word share a node, wherever
// they are in their lines. Other variables share a node if their predecessors do.
func (g *graph) findTarget(source uint32, text []byte, k kind) uint32 {
	if k == kindEnd {
		return 0
	}
	var lastByte, depth uint32
	if len(text) > 0 {
		lastByte = uint32(text[len(text)-1])
	}
	hash := uint64(source+1)<<16 + uint64(lastByte)<<8 + uint64(k)
	if context := findContext(text); context != nil {
		hash = xxh3.Hash(context) + uint64(lastByte)<<8 + uint64(k)
	} else if depth = g.nodes[source].depth + 1; depth > maxNodeDepth {
		return source
	}
	target, isKnown := g.nodeIndexes[hash]
	if !isKnown {
		target = uint32(len(g.nodes))
		g.nodeIndexes[hash], g.nodes = target, append(g.nodes, graphNode{depth: depth})
	}
	return target
}

// followLastEdges takes the last edge of each node for as long as the line from position continues with its text and
// a number or an ID of its kind. It returns the node and the position at which it stopped. A comparison with one edge
// takes about a third of the instructions of finding the next variable and then its edge.
func (g *graph) followLastEdges(node uint32, position, lineEnd int) (uint32, int) {
	data := g.data
	for g.nodes[node].edgeCount > 0 {
		index := g.nodes[node].lastEdge
		edge := &g.edges[index]
		textLength := int(edge.textEnd - edge.start)
		start := position + textLength
		// The first use of the edge precedes position, so a word can be loaded from it too.
		if textLength == 0 || start >= lineEnd || start+wordBytes > len(data) {
			break
		}
		if textLength <= wordBytes {
			if (loadWord(data, position)^loadWord(data, int(edge.start)))<<((64-8*textLength)&63) != 0 {
				break
			}
		} else if string(data[position:start]) != string(data[edge.start:edge.textEnd]) {
			break
		}
		var value number
		end := start + int(edge.kind)
		if edge.kind == kindNumber {
			word := loadWord(data, start)
			length := bits.TrailingZeros64(^markRange(word, '0', '9')&highBits) / 8
			if end = start + length; length == 0 || length == wordBytes || end >= lineEnd {
				break
			}
			// A number that a letter follows may start an ID, unless the first use had that letter too, as in 250ms.
			if class := byteClasses[data[end]]; class != 0 && (class != classOtherLetter || data[end] != data[edge.end]) {
				break
			}
			value = parseNumber(word, length)
			edge.isConstant = edge.isConstant && value == edge.firstNumber
		} else if edge.kind >= minHexDigits && end < lineEnd && byteClasses[data[end]] == 0 && data[end] != '-' && isHex(data[start:end]) {
			g.addHex(data[start:end])
		} else {
			break
		}
		edge.useCount++
		g.steps = append(g.steps, step{index, value})
		node, position = edge.target, end
	}
	return node, position
}
