package split

import (
	"math/bits"
	"sync"

	"ringlog/internal/block/frame"
)

// predictorSampleCount is the number of values of a column on which the predictors are compared.
const predictorSampleCount = 256

type encoder struct {
	graph
	output frame.Encoder
	// The edges, choices and numbers of node i start at element i of the respective offsets.
	edgeOffsets, choiceOffsets, numberOffsets []uint32
	choiceCursors, numberCursors, seenCounts  []uint32
	choices                                   []int64
	numbers                                   []number
	// rows holds the line of each number.
	rows                   []uint32
	edgeOrder, textOffsets []uint32
	text                   []byte
	// values and widths are the buffers of the columns that are being written.
	values, widths []int64
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// Encode appends to dst a frame that holds lines, which have at most MaxBytes.
func Encode(dst []byte, lines Lines) []byte {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.build(lines)
	e.layOutColumns()
	e.fillColumns()
	e.output.Begin(dst, frame.CodecZstd)
	e.writeGraph()
	e.output.WriteBytes(e.hexBytes)
	for node := range e.nodes {
		e.output.WriteColumn(e.choices[e.choiceOffsets[node]:e.choiceOffsets[node+1]])
		if from, to := e.numberOffsets[node], e.numberOffsets[node+1]; from < to {
			e.writeNumbers(e.numbers[from:to], e.rows[from:to], lines.Timestamps)
		}
	}
	e.data = nil
	return e.output.End()
}

// layOutColumns turns each constant number into text, and computes the offsets of the columns of each node.
func (e *encoder) layOutColumns() {
	count := len(e.nodes) + 1
	e.edgeOffsets = frame.ResizeZeroed(e.edgeOffsets, count)
	e.choiceOffsets, e.numberOffsets = frame.ResizeZeroed(e.choiceOffsets, count), frame.ResizeZeroed(e.numberOffsets, count)
	for i := range e.edges {
		edge := &e.edges[i]
		if edge.isConstant {
			edge.kind, edge.textEnd = kindNone, edge.end
		}
		e.edgeOffsets[edge.source+1]++
		if e.nodes[edge.source].edgeCount > 1 {
			e.choiceOffsets[edge.source+1] += edge.useCount
		}
		if edge.kind == kindNumber {
			e.numberOffsets[edge.target+1] += edge.useCount
		}
	}
	for _, offsets := range [][]uint32{e.edgeOffsets, e.choiceOffsets, e.numberOffsets} {
		for node := range e.nodes {
			offsets[node+1] += offsets[node]
		}
	}
}

// fillColumns distributes the steps over the columns. The choice 0 is the first edge of the node that was not taken
// yet, so unique texts cost no index; the choice 1+i is edge i.
func (e *encoder) fillColumns() {
	nodeCount := len(e.nodes)
	e.choices = frame.Resize(e.choices, int(e.choiceOffsets[nodeCount]))
	e.numbers = frame.Resize(e.numbers, int(e.numberOffsets[nodeCount]))
	e.rows, e.seenCounts = frame.Resize(e.rows, len(e.numbers)), frame.ResizeZeroed(e.seenCounts, nodeCount)
	e.choiceCursors = append(e.choiceCursors[:0], e.choiceOffsets...)
	e.numberCursors = append(e.numberCursors[:0], e.numberOffsets...)
	row := uint32(0)
	for _, s := range e.steps {
		edge := &e.edges[s.edge]
		if e.nodes[edge.source].edgeCount > 1 {
			choice := int64(edge.rank) + 1
			if edge.rank == e.seenCounts[edge.source] {
				choice = 0
				e.seenCounts[edge.source]++
			}
			e.choices[e.choiceCursors[edge.source]] = choice
			e.choiceCursors[edge.source]++
		}
		switch edge.kind {
		case kindNumber:
			index := e.numberCursors[edge.target]
			e.numbers[index], e.rows[index], e.numberCursors[edge.target] = s.number, row, index+1
		case kindEnd:
			row++
		}
	}
}

func (e *encoder) writeGraph() {
	e.edgeOrder = frame.Resize(e.edgeOrder, len(e.edges))
	for i := range e.edges {
		e.edgeOrder[e.edgeOffsets[e.edges[i].source]+e.edges[i].rank] = uint32(i)
	}
	kinds, targets := e.values[:0], e.widths[:0]
	e.text, e.textOffsets = e.text[:0], append(e.textOffsets[:0], 0)
	for _, index := range e.edgeOrder {
		edge := &e.edges[index]
		kinds, targets = append(kinds, int64(edge.kind)), append(targets, int64(edge.target)-int64(edge.source))
		if edge.kind == kindEnd {
			targets[len(targets)-1] = 1
		}
		e.text = append(e.text, e.data[edge.start:edge.textEnd]...)
		e.textOffsets = append(e.textOffsets, uint32(len(e.text)))
	}
	e.values, e.widths = kinds, targets
	e.output.WriteCount(len(e.nodes))
	e.output.WriteOffsets(e.edgeOffsets)
	e.output.WriteOffsets(e.choiceOffsets)
	e.output.WriteOffsets(e.numberOffsets)
	e.output.WriteColumn(kinds)
	e.output.WriteColumn(targets)
	e.output.WriteOffsets(e.textOffsets)
	e.output.WriteBytes(e.text)
}

// powersOfTen holds the least value that fills each width without padding.
var powersOfTen = [maxNumberDigits + 1]int64{0, 0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7}

// writeNumbers writes the predictor, the residuals, and the widths to which the numbers are padded with zeros.
func (e *encoder) writeNumbers(numbers []number, rows []uint32, timestamps []int64) {
	commonWidth := numbers[0].getWidth()
	for _, n := range numbers {
		if n.getWidth() != commonWidth {
			commonWidth = 0
			break
		}
	}
	e.widths = frame.Resize(e.widths, len(numbers))
	for i, n := range numbers {
		e.widths[i] = int64(commonWidth)
		if hasLeadingZero := n.getValue() < powersOfTen[n.getWidth()]; hasLeadingZero {
			e.widths[i] = int64(n.getWidth())
		}
	}
	best := e.choosePredictor(numbers[:min(len(numbers), predictorSampleCount)], rows, timestamps, commonWidth)
	e.computeResiduals(numbers, rows, timestamps, best)
	e.output.WriteCount(int(best))
	e.output.WriteColumn(e.values)
	e.output.WriteColumn(e.widths)
}

// choosePredictor returns the predictor that codes sample in the fewest bits. A later one must save an eighth.
// commonWidth is the width of all numbers of the column, or 0 if they differ.
func (e *encoder) choosePredictor(sample []number, rows []uint32, timestamps []int64, commonWidth uint8) predictor {
	best, bestBits := predictZero, 0
	for p := range predictorCount {
		if p >= predictClock && clockDigitCounts[p-predictClock] != commonWidth {
			continue
		}
		e.computeResiduals(sample, rows, timestamps, p)
		if bitCount := estimateBits(e.values); p == predictZero || bitCount < bestBits-bestBits/8 {
			best, bestBits = p, bitCount
		}
	}
	return best
}

// computeResiduals sets e.values to the stored form of numbers under the predictor p.
func (e *encoder) computeResiduals(numbers []number, rows []uint32, timestamps []int64, p predictor) {
	e.values = frame.Resize(e.values, len(numbers))
	var previous int64
	for i, n := range numbers {
		value := n.getValue()
		switch p {
		case predictZero:
			e.values[i] = value
		case predictPrevious:
			e.values[i], previous = encodeZigzag(value-previous), value
		default:
			e.values[i] = encodeZigzag(value - int64(extractClockFields(timestamps[rows[i]])[p-predictClock]))
		}
	}
}

// estimateBits estimates the coded size of values: a few bits for one that was seen recently, else its magnitude.
func estimateBits(values []int64) (bitCount int) {
	var recent [64]int64
	minimum := values[0]
	for _, value := range values {
		minimum = min(minimum, value)
	}
	for _, value := range values {
		cost := bits.Len64(uint64(value - minimum))
		if slot := &recent[uint64(value)%uint64(len(recent))]; *slot == value {
			cost = min(cost, 3)
		} else {
			*slot = value
		}
		bitCount += cost
	}
	return bitCount
}
