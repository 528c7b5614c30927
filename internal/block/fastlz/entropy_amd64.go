//go:build !purego

package fastlz

import (
	"encoding/binary"
	"slices"

	"ringlog/internal/block/huffman"
)

// The ways in which a stream is stored.
const (
	modePlain        = 0
	modeCodeLengths  = 2
	modeClassLengths = 3
)

const (
	maxStreamValues = 1<<16 - 1
	maxCodeBits     = 11
	// minCodedValues is the length of a stream below which a code saves too little for the time that its table takes.
	minCodedValues = 192
)

// streamFormat describes the code table of a kind of stream. The table has a length for each class of symbols.
type streamFormat struct {
	classCount int
	// classBits holds the binary logarithm of the size of each class. If it is nil, each symbol is a class.
	classBits []uint8
	// firstSymbol is that of the first class.
	firstSymbol int
	// hasCount means that the number of values precedes their codes.
	hasCount bool
}

var (
	tokenFormat   = streamFormat{classCount: 136, hasCount: true}
	literalFormat = streamFormat{classCount: 256, hasCount: true}
	lengthFormat  = streamFormat{classCount: 11, classBits: []uint8{0, 0, 0, 0, 1, 1, 2, 2, 3, 3, 0}, firstSymbol: 1}
	offsetFormat  = streamFormat{classCount: 24, classBits: append([]uint8{0, 1, 2}, slices.Repeat([]uint8{3}, 21)...), firstSymbol: 1}
	escapeFormat  = streamFormat{classCount: 16, classBits: []uint8{0, 0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6, 0}}
)

// entropyEncoder writes the sections of a block. A section has streams, and then a record for each.
type entropyEncoder struct {
	output, records []byte
	tree            treeEncoder
}

func (e *entropyEncoder) endSection() {
	e.output = append(e.output, e.records...)
	e.writeReverseVarint(len(e.records))
	e.records = e.records[:0]
}

func (e *entropyEncoder) writeReverseVarint(value int) {
	start := len(e.output)
	e.output = binary.AppendUvarint(e.output, uint64(value))
	slices.Reverse(e.output[start:])
}

func (e *entropyEncoder) addRecord(storedBytes, mode int) {
	e.records = binary.AppendUvarint(e.records, uint64(storedBytes<<3|mode))
}

func (e *entropyEncoder) writePlain(values []byte) {
	e.output = append(e.output, values...)
	e.addRecord(len(values), modePlain)
}

// writeStream writes at most maxStreamValues, with a Huffman code if that is smaller.
func (e *entropyEncoder) writeStream(values []byte, format *streamFormat) {
	if len(values) < minCodedValues {
		e.writePlain(values)
		return
	}
	var histogram huffman.Histogram
	var classLengths, symbolLengths [256]uint8
	format.computeLengths(&classLengths, &symbolLengths, e.estimateCounts(&histogram, values))
	start := len(e.output)
	if format.hasCount {
		e.output = binary.LittleEndian.AppendUint16(e.output, uint16(len(values)))
	}
	e.output = e.tree.appendCodes(e.output, values, &symbolLengths)
	switch size := len(e.output) - start; {
	case size+format.classCount/2 >= len(values):
		e.output = e.output[:start]
		e.writePlain(values)
		return
	case format.classBits == nil:
		e.addRecord(size, modeCodeLengths)
	default:
		e.addRecord(size, modeClassLengths)
	}
	for class := 0; class < format.classCount; class += 2 {
		e.records = append(e.records, classLengths[class]|classLengths[class+1]<<4)
	}
}

// estimateCounts returns about the count of each symbol, in the memory of histogram. A count is positive if the symbol occurs.
func (e *entropyEncoder) estimateCounts(histogram *huffman.Histogram, values []byte) *[256]uint32 {
	const runValues, minSampleValues, maxFactor = 32, 1024, 12
	factor := min(len(values)/minSampleValues, maxFactor)
	if factor < 2 {
		histogram.AddBytes(values)
		return histogram.MergeCounts()
	}
	sampleLength := 0
	for start := 0; start+runValues <= len(values); start += factor * runValues {
		*(*[runValues]byte)(e.tree.ranks[sampleLength:]) = [runValues]byte(values[start:])
		sampleLength += runValues
	}
	histogram.AddBytes(e.tree.ranks[:sampleLength])
	counts, sampledSymbol := histogram.MergeCounts(), values[0]
	// A symbol outside the sample translates to its difference from sampledSymbol, and all others to 0.
	var differences [256]byte
	for symbol, count := range counts {
		differences[symbol] = (byte(symbol) ^ sampledSymbol) & byte((count-1)>>24)
		counts[symbol] *= uint32(factor)
	}
	for _, difference := range e.tree.selectNonzero(values, &differences) {
		counts[difference^sampledSymbol]++
	}
	return counts
}

// computeLengths sets the stored length of each class, and the resulting code length of each symbol. It may change counts.
func (f *streamFormat) computeLengths(classLengths, symbolLengths *[256]uint8, counts *[256]uint32) {
	maxBits := uint8(maxCodeBits)
	// No class comes after its first symbol, so its count can replace that of a symbol.
	symbol := f.firstSymbol
	for class, bitCount := range f.classBits {
		var total uint32
		for _, count := range counts[symbol:][:1<<bitCount] {
			total += count
		}
		counts[class] = total
		symbol += 1 << bitCount
		maxBits = min(maxBits, maxCodeBits-bitCount)
	}
	// A complete code has two classes at least.
	isUsed := func(count uint32) bool { return count > 0 }
	if first := slices.IndexFunc(counts[:], isUsed); !slices.ContainsFunc(counts[first+1:f.classCount], isUsed) {
		counts[(first+1)%f.classCount] = 1
	}
	huffman.ComputeLengths(classLengths, counts[:f.classCount], maxBits)
	if f.classBits == nil {
		*symbolLengths = *classLengths
	}
	symbol = f.firstSymbol
	for class, bitCount := range f.classBits {
		for index := 0; index < 1<<bitCount && classLengths[class] > 0; index++ {
			symbolLengths[symbol+index] = classLengths[class] + bitCount
		}
		symbol += 1 << bitCount
	}
}
