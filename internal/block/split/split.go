// Package split reads the lines of version-1 blocks, which docs/formats/block-v1.md specifies. Nothing writes them any more.
//
// The lines of a block are paths through a graph. Each line starts at node 0. An edge holds literal text and at most
// one variable, and leads to a node or ends the line. A node has a column of the edges that were taken from it, and a
// column of the numbers that led to it.
package split

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"sync"

	"ringlog/internal/block/frame"
)

// maxBytes is the limit on the total size of the lines.
const maxBytes = 4 << 20

// The kinds of what follows the text of an edge.
const (
	kindEnd = iota
	kindNone
	kindNumber
	kindUUID
	// A kind from minHexDigits to maxHexDigits is that many lower-case hexadecimal digits.
	minHexDigits = 8
	maxHexDigits = 64
)

// The values that the numbers of a node are stored relative to.
const (
	predictZero = iota
	predictPrevious
	// The predictor predictClock+i is clockFields[i] of the line's timestamp.
	predictClock
)

// clockFields are the UTC hour, minute and second, and three forms of the fraction.
var clockFields = [...]struct{ unit, modulus uint64 }{{3600e9, 24}, {60e9, 60}, {1e9, 60}, {1e6, 1e3}, {1e3, 1e6}, {1, 1e8}}

const maxNumberDigits = 8

type edge struct {
	text   []byte
	kind   int64
	target *node
}

// node holds the unread part of its columns.
type node struct {
	edges                      []edge
	choices, residuals, widths []int64
	predictor                  int
	// newEdgeCount counts the choices 0 so far.
	newEdgeCount, previousNumber int64
}

type decoder struct {
	input frame.Decoder
	nodes []node
	edges []edge
	// unreadIDs is the end of ids.
	text, ids, unreadIDs       []byte
	choices, residuals, widths []int64
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// Decode returns the lines in the frame data, in the memory of buffer. Line i has timestamps[i], and lies from
// offsets[i] to offsets[i+1].
func Decode(buffer, data []byte, offsets []uint32, timestamps []int64) ([]byte, error) {
	size := int(offsets[len(timestamps)])
	if size > maxBytes {
		return nil, fmt.Errorf("%w: split lines have %d bytes; the limit is %d", frame.ErrCorrupt, size, maxBytes)
	}
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	// Each step along an edge outputs a byte or ends a line.
	d.readGraph(data, size+len(timestamps))
	lines := frame.Resize(buffer, size)[:0]
	for row := 0; row < len(timestamps) && d.input.Err() == nil; row++ {
		end := int(offsets[row+1])
		if lines = d.appendLine(lines, end, timestamps[row]); len(lines) != end {
			d.input.Failf("split line %d ends at offset %d, expected %d", row, len(lines), end)
		}
	}
	return lines, d.input.End()
}

func (d *decoder) readGraph(data []byte, maxSteps int) {
	input := &d.input
	input.Begin(data)
	nodeCount := input.ReadCount(maxSteps)
	edgeOffsets := input.ReadOffsets(nil, nodeCount, maxSteps)
	choiceOffsets := input.ReadOffsets(nil, nodeCount, maxSteps)
	numberOffsets := input.ReadOffsets(nil, nodeCount, maxSteps)
	edgeCount := int(edgeOffsets[nodeCount])
	kinds := input.ReadColumn(nil, edgeCount)
	targets := input.ReadColumn(nil, edgeCount)
	textOffsets := input.ReadOffsets(nil, edgeCount, maxSteps)
	d.text = input.ReadBytes(d.text)
	if nodeCount == 0 || len(d.text) != int(textOffsets[edgeCount]) {
		input.Failf("graph of %d nodes has %d bytes of text, expected %d", nodeCount, len(d.text), textOffsets[edgeCount])
	}
	d.ids = input.ReadBytes(d.ids)
	d.unreadIDs = d.ids
	d.nodes = frame.ResizeZeroed(d.nodes, nodeCount)
	d.edges = frame.Resize(d.edges, edgeCount)
	d.choices = frame.Resize(d.choices, int(choiceOffsets[nodeCount]))
	d.residuals = frame.Resize(d.residuals, int(numberOffsets[nodeCount]))
	d.widths = frame.Resize(d.widths, len(d.residuals))
	for source := 0; source < nodeCount && input.Err() == nil; source++ {
		readColumn := func(values []int64, offsets []uint32) []int64 {
			return input.ReadColumn(values[offsets[source]:], int(offsets[source+1]-offsets[source]))
		}
		current := &d.nodes[source]
		current.choices = readColumn(d.choices, choiceOffsets)
		if numberOffsets[source+1] > numberOffsets[source] {
			current.predictor = input.ReadCount(predictClock + len(clockFields) - 1)
			current.residuals = readColumn(d.residuals, numberOffsets)
			current.widths = readColumn(d.widths, numberOffsets)
		}
		current.edges = d.edges[edgeOffsets[source]:edgeOffsets[source+1]]
		for index := edgeOffsets[source]; index < edgeOffsets[source+1]; index++ {
			d.edges[index] = d.buildEdge(d.text[textOffsets[index]:textOffsets[index+1]], kinds[index], int64(source)+targets[index])
		}
	}
}

func (d *decoder) buildEdge(text []byte, kind, target int64) edge {
	if kind == kindEnd {
		return edge{text: text}
	}
	isKnownKind := 0 <= kind && kind <= kindUUID || minHexDigits <= kind && kind <= maxHexDigits
	if !isKnownKind || uint64(target) >= uint64(len(d.nodes)) || kind == kindNone && len(text) == 0 {
		d.input.Failf("an edge has the invalid kind %d or target %d, or no output", kind, target)
		return edge{}
	}
	return edge{text, kind, &d.nodes[target]}
}

// appendLine follows one path. It stops early if dst gets longer than end.
func (d *decoder) appendLine(dst []byte, end int, timestamp int64) []byte {
	for current := &d.nodes[0]; current != nil && len(dst) <= end && d.input.Err() == nil; {
		taken := d.chooseEdge(current)
		dst = append(dst, taken.text...)
		current = taken.target
		switch taken.kind {
		case kindEnd, kindNone:
		case kindNumber:
			dst = d.appendNumber(dst, current, timestamp)
		case kindUUID:
			dst = d.appendHex(dst, 8)
			for _, digitCount := range [...]int{4, 4, 4, 12} {
				dst = d.appendHex(append(dst, '-'), digitCount)
			}
		default:
			dst = d.appendHex(dst, int(taken.kind))
		}
	}
	return dst
}

func (d *decoder) chooseEdge(source *node) edge {
	if len(source.edges) == 1 {
		return source.edges[0]
	}
	rank := int64(len(source.edges))
	if len(source.choices) > 0 {
		rank = source.choices[0] - 1
		source.choices = source.choices[1:]
	}
	if rank == -1 {
		rank = source.newEdgeCount
		source.newEdgeCount++
	}
	if uint64(rank) >= uint64(len(source.edges)) {
		d.input.Failf("a node with %d edges has no valid choice left", len(source.edges))
		return edge{}
	}
	return source.edges[rank]
}

func (d *decoder) appendNumber(dst []byte, source *node, timestamp int64) []byte {
	if len(source.residuals) == 0 {
		d.input.Failf("a node has no number left")
		return dst
	}
	number, width := source.residuals[0], min(source.widths[0], maxNumberDigits)
	source.residuals = source.residuals[1:]
	source.widths = source.widths[1:]
	if difference := number>>1 ^ -(number & 1); source.predictor == predictPrevious {
		number = source.previousNumber + difference
	} else if source.predictor != predictZero {
		field := clockFields[source.predictor-predictClock]
		number = int64(uint64(timestamp)/field.unit%field.modulus) + difference
	}
	source.previousNumber = number
	for limit := int64(10); width > 1; width, limit = width-1, limit*10 {
		if number < limit {
			dst = append(dst, '0')
		}
	}
	return strconv.AppendInt(dst, number, 10)
}

func (d *decoder) appendHex(dst []byte, digitCount int) []byte {
	length := (digitCount + 1) / 2
	if length > len(d.unreadIDs) {
		d.input.Failf("IDs have only %d bytes", len(d.ids))
		return dst
	}
	dst = hex.AppendEncode(dst, d.unreadIDs[:length])[:len(dst)+digitCount]
	d.unreadIDs = d.unreadIDs[length:]
	return dst
}
