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
	// position is the index, in the shape, of the piece of bindingField.
	position int
	// ifBlank caches the result of parseBlank.
	ifBlank *binding
}

// parsedShape is the effect of a parser on the lines of one shape.
type parsedShape struct {
	// mayFail is false if the parser sets no error.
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
	run   stage
	test  shapeTest
	names [][]byte

	// A key of cache is the IDs of the pieces of a shape. idsByPiece gives each class and literal a positive ID, and pieceIDs
	// holds those that are known for the pieces of the current block.
	idsByPiece  map[string]uint32
	pieceIDs    []uint32
	cache       map[string]*parsedShape
	cachedBytes int
	key         []byte
	example     exampleLine
	state       state
}

func newShapeParser(compiled compiledStage, needed projection) *shapeParser {
	needed.needsErrors = true
	return &shapeParser{
		run: compiled.newInstance(needed), test: compiled.testShape, names: needed.names,
		idsByPiece: map[string]uint32{}, cache: map[string]*parsedShape{},
	}
}

// startBlock must precede the calls of parseShape with the given number of pieces.
func (p *shapeParser) startBlock(pieceCount int) {
	if p.cachedBytes > maxCachedShapeBytes {
		clear(p.cache)
		clear(p.idsByPiece)
		p.cachedBytes = 0
	}
	p.pieceIDs = frame.ResizeZeroed(p.pieceIDs, pieceCount)
}

func (p *shapeParser) parseShape(pieces []shred.Piece, shape []uint32) *parsedShape {
	p.key = p.key[:0]
	for _, index := range shape {
		if p.pieceIDs[index] == 0 {
			p.pieceIDs[index] = p.internPiece(&pieces[index])
		}
		p.key = binary.LittleEndian.AppendUint32(p.key, p.pieceIDs[index])
	}
	parsed := p.cache[string(p.key)]
	if parsed == nil {
		parsed = p.bindLabels(pieces, shape)
		p.cache[string(p.key)] = parsed
		p.cachedBytes += len(p.key) + cacheOverheadBytes*(1+len(p.names))
	}
	return parsed
}

func (p *shapeParser) internPiece(piece *shred.Piece) (id uint32) {
	key := append(append(p.example.text[:0], byte(piece.Class)), piece.Literal...)
	if id = p.idsByPiece[string(key)]; id == 0 {
		id = uint32(len(p.idsByPiece) + 1)
		p.idsByPiece[string(key)] = id
		p.cachedBytes += len(key) + cacheOverheadBytes
	}
	return id
}

func (p *shapeParser) bindLabels(pieces []shred.Piece, shape []uint32) *parsedShape {
	p.parseExample(pieces, shape, noPosition)
	parsed := &parsedShape{mayFail: p.isTruncated() || p.state.hasError(), bindings: make([]binding, len(p.names))}
	if len(p.names) == 0 {
		parsed.jsonNameBytes = measureJSONNames(new(newJSONScanner(p.example.text)), 0)
	}
	for index, name := range p.names {
		parsed.bindings[index] = p.getBinding(name)
	}
	return parsed
}

// parseBlank returns the binding of the label name in the rows where the field of source has the blank of its class.
func (p *shapeParser) parseBlank(pieces []shred.Piece, shape []uint32, source *binding, name []byte) *binding {
	if source.ifBlank == nil {
		p.parseExample(pieces, shape, source.position)
		source.ifBlank = new(p.getBinding(name))
	}
	return source.ifBlank
}

func (p *shapeParser) parseExample(pieces []shred.Piece, shape []uint32, blankPosition int) {
	p.example.build(pieces, shape, blankPosition)
	p.state.reset(nil)
	p.state.line = p.example.text[:p.test(&p.example)]
	p.run(&p.state)
}

func (p *shapeParser) isTruncated() bool {
	return len(p.state.line) < len(p.example.text) || p.state.isOverLimit()
}

// getBinding returns the binding of the label name in the example that was parsed last.
func (p *shapeParser) getBinding(name []byte) binding {
	value, exists := p.state.get(name)
	if !exists && p.isTruncated() {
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
