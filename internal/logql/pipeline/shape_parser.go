package pipeline

import (
	"bytes"
	"encoding/binary"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
)

// maxCachedShapeBytes bounds the keys and bindings that a shapeParser remembers between blocks.
const maxCachedShapeBytes = 1 << 20

// cacheOverheadBytes approximates the memory of a binding or of an element of a map.
const cacheOverheadBytes = 64

type bindingKind uint8

const (
	bindingUnknown bindingKind = iota
	bindingAbsent
	bindingConstant
	bindingField
)

// binding says what a parser extracts for one label from the lines of one shape.
type binding struct {
	kind bindingKind
	// constant is the value of bindingConstant.
	constant []byte
	// position is the index, in the example, of the piece of bindingField.
	position int
	// ifBlank caches the result of parseBlank.
	ifBlank *binding
}

// parsedShape is the effect of a parser on the lines of one shape.
type parsedShape struct {
	// pieceIDs holds the little-endian IDs of the pieces of the example.
	pieceIDs []byte
	// mayFail is false if the parser sets no error, and keeps the line.
	mayFail bool
	// jsonNameBytes is the result of measureJSONNames. It is set only if the parser extracts no label.
	jsonNameBytes int
	// bindings is parallel to shapeParser.names.
	bindings []binding
}

// shapeParser runs a parser once for each shape, on an example, instead of once for each line. If the parser splits all
// lines of the shape alike, a label whose value is a placeholder of the example has the value of that field in every line.
// If it splits only a prefix alike, the labels from that prefix hold, since the first value of a name wins.
// The parser that runs is the one that rows use, so the two cannot differ on names, duplicate keys or errors.
type shapeParser struct {
	run  stage
	test shapeTest
	// reduce may be nil.
	reduce pieceReducer
	names  [][]byte

	// examplePieces holds the distinct pieces of examples, by ID. That with emptyPieceID has no text. The keys of
	// exampleIDs and translations are a class and a literal, and a key of cache is the IDs of an example.
	examplePieces []examplePiece
	exampleIDs    map[string]uint32
	translations  map[string]translation
	cache         map[string]*parsedShape
	cachedBytes   int

	// pieces has an element for each piece of the current block. blockIndexes is the memory of its results of parseShape.
	pieces       []translation
	blockIndexes []uint32

	// The other fields are scratch buffers.
	key     []byte
	example exampleLine
	state   state
}

const emptyPieceID = 0

// translation gives the IDs of a stored piece in an example that is whole, and in one that is reduced.
type translation struct {
	wholeID, reducedID uint32
	starts, end        boundaries
}

// boundShape is a parsedShape with, for each piece of its example, the index of that piece in the current block.
type boundShape struct {
	*parsedShape
	pieceIndexes []uint32
}

func newShapeParser(compiled compiledStage, needed projection) *shapeParser {
	needed.needsErrors = true
	p := &shapeParser{
		run: compiled.newInstance(needed), test: compiled.testShape, names: needed.names,
		exampleIDs: map[string]uint32{}, translations: map[string]translation{}, cache: map[string]*parsedShape{},
	}
	if compiled.newReducer != nil {
		p.reduce = compiled.newReducer(p)
	}
	return p
}

// startBlock must precede the calls of parseShape with shapes of pieces.
func (p *shapeParser) startBlock(pieces []shred.Piece) {
	if p.cachedBytes == 0 || p.cachedBytes > maxCachedShapeBytes {
		clear(p.cache)
		clear(p.translations)
		clear(p.exampleIDs)
		p.examplePieces = nil
		p.cachedBytes = 0
		p.internReducedPiece(examplePiece{})
	}
	p.blockIndexes = p.blockIndexes[:0]
	p.pieces = frame.Resize(p.pieces, len(pieces))
	for index := range pieces {
		p.pieces[index] = p.translatePiece(&pieces[index])
	}
}

func (p *shapeParser) translatePiece(piece *shred.Piece) translation {
	p.key = append(append(p.key[:0], byte(piece.Class)), piece.Literal...)
	result, isKnown := p.translations[string(p.key)]
	if isKnown {
		return result
	}
	key := string(p.key)
	result.wholeID = p.addExamplePiece(examplePiece{literal: bytes.Clone(piece.Literal), class: piece.Class})
	if p.reduce != nil {
		reduced := p.reduce(piece)
		result = translation{result.wholeID, p.internReducedPiece(reduced.examplePiece), reduced.starts, reduced.end}
	}
	p.translations[key] = result
	return result
}

func (p *shapeParser) internReducedPiece(piece examplePiece) (id uint32) {
	p.key = append(append(p.key[:0], byte(piece.class)), piece.literal...)
	id, isKnown := p.exampleIDs[string(p.key)]
	if !isKnown {
		id = p.addExamplePiece(piece)
		p.exampleIDs[string(p.key)] = id
	}
	return id
}

func (p *shapeParser) addExamplePiece(piece examplePiece) (id uint32) {
	p.examplePieces = append(p.examplePieces, piece)
	p.cachedBytes += 2 * (len(piece.literal) + cacheOverheadBytes)
	return uint32(len(p.examplePieces) - 1)
}

// reduceShape appends the pieces of shape whose reduction is not empty to dst. If ok is false, shape cannot be reduced.
func reduceShape(dst, shape []uint32, pieces []translation) (_ []uint32, ok bool) {
	previous := atLineStart
	for _, index := range shape {
		piece := &pieces[index]
		if piece.starts&previous == 0 {
			return dst, false
		}
		if previous = piece.end; piece.reducedID != emptyPieceID {
			dst = append(dst, index)
		}
	}
	return dst, previous&atLineEnd != 0
}

// parseShape returns a result that is valid until the next startBlock.
func (p *shapeParser) parseShape(shape []uint32) boundShape {
	p.key = p.key[:0]
	if extended, isReduced := reduceShape(p.blockIndexes, shape, p.pieces); isReduced {
		shape = extended[len(p.blockIndexes):]
		p.blockIndexes = extended
		for _, index := range shape {
			p.key = binary.LittleEndian.AppendUint32(p.key, p.pieces[index].reducedID)
		}
	} else {
		for _, index := range shape {
			p.key = binary.LittleEndian.AppendUint32(p.key, p.pieces[index].wholeID)
		}
	}
	parsed := p.cache[string(p.key)]
	if parsed == nil {
		parsed = p.bindLabels(bytes.Clone(p.key))
		p.cache[string(p.key)] = parsed
		p.cachedBytes += 2*len(p.key) + cacheOverheadBytes*(1+len(p.names))
	}
	return boundShape{parsed, shape}
}

func (p *shapeParser) bindLabels(pieceIDs []byte) *parsedShape {
	p.parseExample(pieceIDs, noPosition)
	parsed := &parsedShape{pieceIDs: pieceIDs, mayFail: p.isTruncated() || p.state.hasError(), bindings: make([]binding, len(p.names))}
	if len(p.names) == 0 {
		parsed.jsonNameBytes = measureJSONNames(new(newJSONScanner(p.example.text)), 0)
	}
	for index, name := range p.names {
		parsed.bindings[index] = p.getBinding(name)
	}
	return parsed
}

// parseBlank returns the binding with index in the rows of parsed where the field of that binding has the blank of its class.
func (p *shapeParser) parseBlank(parsed *parsedShape, index int) *binding {
	source := &parsed.bindings[index]
	if source.ifBlank == nil {
		p.parseExample(parsed.pieceIDs, source.position)
		source.ifBlank = new(p.getBinding(p.names[index]))
	}
	return source.ifBlank
}

func (p *shapeParser) parseExample(pieceIDs []byte, blankPosition int) {
	p.example.reset()
	for position := range len(pieceIDs) / 4 {
		p.example.addPiece(&p.examplePieces[binary.LittleEndian.Uint32(pieceIDs[4*position:])], position, position == blankPosition)
	}
	p.parseLine(p.example.text[:p.test(&p.example)])
}

func (p *shapeParser) parseLine(line []byte) {
	p.state.reset(nil)
	p.state.line = line
	p.run(&p.state)
}

// isTruncated is also true if unpack has replaced the example with its entry.
func (p *shapeParser) isTruncated() bool {
	return len(p.state.line) < len(p.example.text) || p.state.isOverLimit()
}

// getBinding returns the binding of the label name in the example that was parsed last.
func (p *shapeParser) getBinding(name []byte) binding {
	value, exists := p.state.get(name)
	// A path may select a whole object, whose reduced text is not that of the line.
	if !exists && p.isTruncated() || bytes.Contains(value, []byte(reducedObjectStart)) {
		return binding{kind: bindingUnknown}
	}
	if !exists {
		return binding{kind: bindingAbsent}
	}
	start, end := p.example.locate(value)
	for _, field := range p.example.fields {
		if field.start == start && field.end == end {
			return binding{kind: bindingField, position: field.position}
		}
		if field.start < end && start < field.end {
			return binding{kind: bindingUnknown}
		}
	}
	p.cachedBytes += len(value)
	return binding{kind: bindingConstant, constant: bytes.Clone(value)}
}
