package pipeline

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block/shred"
	"ringlog/internal/model"
)

// A capture depends only on the text up to its terminator, so its column is filled from the first pieces of each line. A sample
// of the rows gives their number, and a row whose capture does not end within them is deferred.
const (
	maxCapturePieces   = 16
	captureSampleCount = 4
	// maxCaptureColumns is the number of labels up to which a pass for each is cheaper than parsing whole lines.
	maxCaptureColumns = 2
)

// excludedBytes holds bytes that no value of a class has.
var excludedBytes = [len(placeholders)]string{shred.ClassScalar: `" `, shred.ClassBare: `" `, shred.ClassProse: `"=`}

// findCapture returns the index of the capture that sets the label name, or -1.
func (p *pattern) findCapture(name []byte) int {
	return slices.IndexFunc(p.captures, func(current capture) bool { return bytes.Equal(current.name, name) })
}

// cutCapture returns the value of the capture with index in every line that starts with text, or false if that may vary.
func (p *pattern) cutCapture(text []byte, index int) (value []byte, isKnown bool) {
	text = model.TrimFraming(text)
	rest, hasPrefix := bytes.CutPrefix(text, p.prefix)
	if !hasPrefix || len(text) < len(model.ByteOrderMark) {
		return nil, false
	}
	for position := range index + 1 {
		current := &p.captures[position]
		end := current.literal.Index(rest)
		if end < 0 || len(current.terminator) == 0 {
			return nil, false
		}
		value, rest = rest[:end], rest[end+len(current.terminator):]
	}
	return value, true
}

// skipsPiece reports whether first, which starts a line and precedes second, always lies within the first capture.
func (p *pattern) skipsPiece(first, second *shred.Piece) bool {
	terminator, next := p.captures[0].terminator, second.Literal
	maxOverlap := bytes.IndexAny(terminator, excludedBytes[first.Class])
	if len(p.prefix)+len(first.Literal) > 0 || maxOverlap < 0 || len(next) == 0 || next[0] >= utf8.RuneSelf || len(model.TrimFraming(next[:1])) == 0 {
		return false
	}
	for overlap := 1; overlap <= maxOverlap; overlap++ {
		if rest := terminator[overlap:]; bytes.HasPrefix(rest, next) || bytes.HasPrefix(next, rest) {
			return false
		}
	}
	return true
}

// selectCapturePieces returns the part of the lines in which the capture with index probably ends, or false if there is none.
func (p *predicate) selectCapturePieces(parsed *pattern, index int, rows []uint32) (pieces shred.Column, isFound bool, err error) {
	firstPieces := make([]int, len(p.shapes.Shapes))
	for shapeIndex, shape := range p.shapes.Shapes {
		firstPieces[shapeIndex] = toInteger(index > 0 && len(shape) > 1 && parsed.skipsPiece(&p.shapes.Pieces[shape[0]], &p.shapes.Pieces[shape[1]]))
	}
	var samples []uint32
	for position := 0; position < len(rows); position += len(rows)/captureSampleCount + 1 {
		samples = append(samples, rows[position])
	}
	maxKnownCount := 0
	for count := 1; count <= maxCapturePieces && maxKnownCount < len(samples) && err == nil; count++ {
		candidate, knownCount := p.shredded.SelectPieces(firstPieces, count), 0
		p.lines.Reset()
		err = candidate.AppendRows(&p.lines, samples)
		for position := range p.lines.Len() {
			_, isKnown := parsed.cutCapture(p.lines.Get(position), index)
			knownCount += toInteger(isKnown)
		}
		if knownCount > maxKnownCount {
			pieces, maxKnownCount = candidate, knownCount
		}
	}
	return pieces, maxKnownCount > 0 && err == nil, err
}

// readCapture sets column for rows from the pattern parsed, or reports that it cannot. It sets p.hasUnknownCode.
func (p *predicate) readCapture(column *labelColumn, parsed *pattern, rows []uint32) (isRead bool, _ error) {
	p.hasUnknownCode = false
	index := parsed.findCapture(column.name)
	if index < 0 {
		return true, nil
	}
	if hasShapes, err := p.readShapes(); !hasShapes {
		return false, err
	}
	pieces, isFound, err := p.selectCapturePieces(parsed, index, rows)
	if !isFound {
		return false, err
	}
	column.isUniform = false
	// A value whose element has been overwritten gets a second code.
	var recentCodes [1024]uint32
	for chunk := range slices.Chunk(rows, rebuiltChunkRows) {
		p.lines.Reset()
		if err := pieces.AppendRows(&p.lines, chunk); err != nil {
			return false, err
		}
		for position, row := range chunk {
			value, isKnown := parsed.cutCapture(p.lines.Get(position), index)
			isNumber := false
			if column.isNumeric {
				column.numbers[row], isNumber = parsePlainDecimal(value)
			}
			switch {
			case !isKnown:
				column.Codes[row], p.hasUnknownCode = unknownCode, true
			case isNumber:
				column.Codes[row] = column.numberCode
			default:
				code := &recentCodes[xxh3.Hash(value)%uint64(len(recentCodes))]
				if *code == absentCode || !bytes.Equal(column.Values.Get(int(*code)), value) {
					*code = column.addValue(value)
				}
				column.Codes[row] = *code
			}
		}
	}
	return true, nil
}
