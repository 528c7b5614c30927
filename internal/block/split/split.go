// Package split compresses log lines by separating their constant text from their numbers and hexadecimal IDs.
//
// The lines of a block are paths through a graph. Each line starts at node 0. An edge holds literal text and at most
// one variable, and leads to a node or ends the line. A node stands for a position in the lines, such as "after the
// value of status=". It has a column of the edges that were taken from it, and a column of the numbers that led to
// it, so that similar values are entropy-coded together. The coding is lossless for any bytes.
//
// Decode matches a filter's literals against the graph, and expands only the lines that may contain them.
// docs/formats/block.md specifies the coding. journal/line-splitting.md and journal/split-search.md have the measurements.
package split

// MaxBytes is the limit on the total size of the lines.
const MaxBytes = 4 << 20

// Lines is the input of Encode and the shape of the output of Decode.
type Lines struct {
	// Line i is Data[Offsets[i]:Offsets[i+1]].
	Data    []byte
	Offsets []uint32
	// Timestamps holds the Unix nanoseconds of each line. They predict the digits of times in the text.
	Timestamps []int64
}

// kind is what follows the text of an edge.
type kind uint8

const (
	kindEnd kind = iota
	kindNone
	kindNumber
	kindUUID
	// A kind from minHexDigits to maxHexDigits is that many lower-case hexadecimal digits.
	minHexDigits = 8
	maxHexDigits = 64
)

const (
	// maxNumberDigits is the length of the longest number. A longer run of digits is several numbers.
	maxNumberDigits = 8
	uuidLength      = 36
	uuidBytes       = 16
)

func (k kind) isID() bool { return k >= kindUUID }

// countIDBytes returns the binary size of an ID of kind k.
func (k kind) countIDBytes() int {
	if k == kindUUID {
		return uuidBytes
	}
	return (int(k) + 1) / 2
}

// uuidGroups holds the start and the end of each group of digits of a UUID.
var uuidGroups = [...][2]int{{0, 8}, {9, 13}, {14, 18}, {19, 23}, {24, 36}}
