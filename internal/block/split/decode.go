package split

import (
	"fmt"
	"slices"
	"sync"

	"ringlog/internal/block/frame"
	"ringlog/internal/textsearch"
)

// maxFusedBytes bounds the text of a fused edge.
const maxFusedBytes = 256

// decoder decodes a frame in stages, each only if it is needed: the graph, the IDs, the paths, each number column.
type decoder struct {
	input frame.Decoder
	lines Lines
	// edges is ordered by source node.
	edges []edge
	// text is padded.
	text []byte
	// The edges, choices and numbers of node i start at element i of the respective offsets.
	edgeOffsets, choiceOffsets, numberOffsets []uint32
	columns                                   []nodeColumns

	// encodedIDs is nil once ids, which is padded, holds the IDs.
	encodedIDs, ids []byte
	// numbers and widths have one element of padding. Numbers with a clock predictor are residuals, to which
	// predictions, which belongs to the current line, is added.
	numbers     []uint32
	widths      []uint8
	predictions [predictorCount]uint32
	paths
	filter

	// kinds, targets and textOffsets are the columns from which edges is built. ranks is the buffer of readChoices.
	textOffsets, ranks []uint32
	kinds, targets     []int64
}

// nodeColumns holds the undecoded columns of a node. residuals is nil if the node has no numbers left to decode.
type nodeColumns struct {
	choices, residuals, widths []byte
	predictor                  predictor
}

type edge struct {
	textStart, textLength, target uint32
	// A use of the edge advances the counter with this index by stride; see paths.counters.
	counter uint32
	stride  uint8
	kind    kind
	// predictor is that of the target node.
	predictor predictor
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// Selection says which lines Decode returns.
type Selection struct {
	// Keep has an element for each line. Decode clears those of lines for which the encoded form proves that
	// Requirement, which may be empty, does not hold. It decodes the lines whose element remains true.
	Keep        []bool
	Requirement textsearch.Requirement
	// Proven is empty, or is as long as Keep and all false. If the encoded form proves that Requirement holds for a
	// kept line, Decode then sets its element of Proven and clears that of Keep.
	Proven []bool
}

// Decode returns the bytes of the lines that the frame data holds, in the memory of lines.Data. The bytes of lines
// that are not selected are unspecified, and if none is, the result is empty. The caller supplies the Offsets and the
// Timestamps that were passed to Encode.
func Decode(data []byte, lines Lines, selection Selection) ([]byte, error) {
	size := int(lines.Offsets[len(lines.Timestamps)])
	if size > MaxBytes {
		return nil, fmt.Errorf("%w: split lines have %d bytes; the limit is %d", frame.ErrCorrupt, size, MaxBytes)
	}
	d := decoders.Get().(*decoder)
	defer d.release()
	d.open(data, lines)
	if d.input.Err() == nil && len(selection.Requirement) > 0 {
		d.filterRows(selection)
	}
	if d.input.Err() != nil || !slices.Contains(selection.Keep, true) {
		return lines.Data[:0], d.input.Err()
	}
	d.lines.Data = frame.Resize(lines.Data, size+paddingBytes)
	d.expandRows(selection.Keep)
	return d.lines.Data[:size], d.input.Err()
}

// release drops the references to the caller's memory, and returns d to the pool.
func (d *decoder) release() {
	clear(d.columns)
	d.lines, d.encodedIDs = Lines{}, nil
	d.input.Resume(nil)
	decoders.Put(d)
}

// getMaxSteps returns a bound on the edges that all lines take. Each step outputs a byte or ends a line.
func (d *decoder) getMaxSteps() int {
	return int(d.lines.Offsets[len(d.lines.Timestamps)]) + len(d.lines.Timestamps)
}

// open decodes the graph, and locates the other fields.
func (d *decoder) open(data []byte, lines Lines) {
	d.lines, d.rowSteps, d.stepVariables = lines, d.rowSteps[:0], d.stepVariables[:0]
	d.input.Begin(data)
	maxSteps := d.getMaxSteps()
	nodeCount := d.input.ReadCount(maxSteps)
	d.edgeOffsets = d.input.ReadOffsets(d.edgeOffsets, nodeCount, maxSteps)
	d.choiceOffsets = d.input.ReadOffsets(d.choiceOffsets, nodeCount, maxSteps)
	d.numberOffsets = d.input.ReadOffsets(d.numberOffsets, nodeCount, maxSteps)
	edgeCount := int(d.edgeOffsets[nodeCount])
	d.kinds, d.targets = d.input.ReadColumn(d.kinds, edgeCount), d.input.ReadColumn(d.targets, edgeCount)
	d.textOffsets = d.input.ReadOffsets(d.textOffsets, edgeCount, maxSteps)
	d.text = d.input.ReadBytes(d.text)
	if nodeCount == 0 || len(d.text) != int(d.textOffsets[edgeCount]) {
		d.input.Failf("graph of %d nodes has %d bytes of text, expected %d", nodeCount, len(d.text), d.textOffsets[edgeCount])
	}
	d.encodedIDs = d.input.DeferBytes()
	d.locateColumns(nodeCount)
	d.buildEdges()
	if d.input.End() == nil {
		d.fuseEdges()
	}
}

func (d *decoder) locateColumns(nodeCount int) {
	d.columns = frame.Resize(d.columns, nodeCount)
	for node := range d.columns {
		columns := nodeColumns{choices: d.input.DeferColumn(getLength(d.choiceOffsets, node))}
		if count := getLength(d.numberOffsets, node); count > 0 {
			columns.predictor = predictor(d.input.ReadCount(int(predictorCount) - 1))
			columns.residuals, columns.widths = d.input.DeferColumn(count), d.input.DeferColumn(count)
		}
		d.columns[node] = columns
	}
}

func getLength(offsets []uint32, index int) int { return int(offsets[index+1] - offsets[index]) }

func (d *decoder) buildEdges() {
	nodeCount := len(d.columns)
	d.edges = frame.Resize(d.edges, len(d.kinds))
	for source := range nodeCount {
		for i := d.edgeOffsets[source]; i < d.edgeOffsets[source+1]; i++ {
			k, target, textLength := d.kinds[i], int64(source)+d.targets[i], d.textOffsets[i+1]-d.textOffsets[i]
			if k == int64(kindEnd) {
				target = 0
			}
			isKnownKind := 0 <= k && k <= int64(kindUUID) || minHexDigits <= k && k <= maxHexDigits
			if !isKnownKind || uint64(target) >= uint64(nodeCount) || kind(k) == kindNone && textLength == 0 {
				d.input.Failf("edge %d has the invalid kind %d or target %d, or no output", i, k, target)
				return
			}
			e := edge{
				textStart: d.textOffsets[i], textLength: textLength, target: uint32(target), counter: uint32(target),
				kind: kind(k), predictor: d.columns[target].predictor,
			}
			if e.kind == kindNumber {
				e.stride = 1
			} else if e.kind.isID() {
				e.counter, e.stride = uint32(nodeCount), uint8(e.kind.countIDBytes())
			}
			d.edges[i] = e
		}
	}
}

// fuseEdges joins each edge without a variable to the edge after it, if that is the only edge of its node. This
// removes the steps through constant numbers, such as those of a date or a version.
func (d *decoder) fuseEdges() {
	for i := len(d.edges) - 1; i >= 0 && len(d.text) < MaxBytes; i-- {
		if e := &d.edges[i]; e.kind == kindNone && getLength(d.edgeOffsets, int(e.target)) == 1 {
			fused := d.edges[d.edgeOffsets[e.target]]
			if length := e.textLength + fused.textLength; length <= maxFusedBytes {
				start := uint32(len(d.text))
				d.text = append(append(d.text, d.getText(e)...), d.getText(&fused)...)
				fused.textStart, fused.textLength = start, length
				*e = fused
			}
		}
	}
	d.text = append(d.text, make([]byte, paddingBytes)...)
}

func (d *decoder) getText(e *edge) []byte { return d.text[e.textStart:][:e.textLength] }

// loadIDs decodes the binary IDs, unless that is done, and returns them without padding.
func (d *decoder) loadIDs() []byte {
	if d.encodedIDs != nil {
		d.ids = append(d.input.ReadDeferredBytes(d.encodedIDs, d.ids), make([]byte, paddingBytes)...)
		d.encodedIDs = nil
	}
	return d.ids[:len(d.ids)-paddingBytes]
}

// loadNumbers decodes the numbers of node, unless that is done.
func (d *decoder) loadNumbers(node uint32) {
	columns := &d.columns[node]
	if columns.residuals == nil {
		return
	}
	from, to := d.numberOffsets[node], d.numberOffsets[node+1]
	numbers := d.numbers[from:to]
	frame.ReadDeferredColumn(&d.input, columns.residuals, numbers)
	frame.ReadDeferredColumn(&d.input, columns.widths, d.widths[from:to])
	columns.residuals = nil
	switch columns.predictor {
	case predictZero:
	case predictPrevious:
		var previous uint32
		for i, residual := range numbers {
			previous += decodeZigzag(residual)
			numbers[i] = previous
		}
	default:
		for i, residual := range numbers {
			numbers[i] = decodeZigzag(residual)
		}
	}
}

// setRow sets the predictions to those of a line.
func (d *decoder) setRow(row int) {
	clock := (*[len(clockDigitCounts)]uint32)(d.predictions[predictClock:])
	*clock = extractClockFields(d.lines.Timestamps[row])
}

// getNumber returns the loaded number with the given index, which is the variable of e in the current line.
func (d *decoder) getNumber(e *edge, index uint32) (value uint32, width uint8) {
	return d.numbers[index] + d.predictions[e.predictor], d.widths[index]
}
