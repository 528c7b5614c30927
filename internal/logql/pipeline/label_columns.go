package pipeline

import (
	"bytes"
	"math"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
	"ringlog/internal/model"
)

// The codes of a label that a row lacks, and of one that only its line can tell.
const (
	absentCode  = 0
	unknownCode = math.MaxUint32
)

// labelColumn holds one label of the accepted rows of the current block. Unlike a stored label, it may have empty values.
type labelColumn struct {
	// Column is nil until the label is first read.
	*block.Column
	name []byte
	// index is that of the column in predicate.columns, and of its binding in a parsedShape.
	index int
	// parserCount is the number of leading predicate.parsers whose labels the column includes.
	parserCount int
	// If isNumeric is true, values that are stored as numbers are not turned into text. Their rows have numberCode, and an
	// element in numbers.
	isNumeric  bool
	numberCode uint32
	numbers    []float64
}

func (c *labelColumn) setNumbers(rows []uint32, numbers []float64) {
	for position, row := range rows {
		c.Codes[row] = c.numberCode
		c.numbers[row] = numbers[position]
	}
}

func (c *labelColumn) addValue(value []byte) (code uint32) {
	c.Values.Append(value)
	return uint32(c.Values.Len() - 1)
}

// addBinding returns the code of a binding. That of bindingField is unknownCode.
func (c *labelColumn) addBinding(source *binding) (code uint32) {
	switch source.kind {
	case bindingAbsent:
		return absentCode
	case bindingConstant:
		return c.addValue(source.constant)
	default:
		return unknownCode
	}
}

// loadColumn brings column up to date with the parsers that have run. The first source that has a label sets it: the
// stream, then the level or the metadata, then each parser in order.
func (p *predicate) loadColumn(column *labelColumn) (err error) {
	if column.Column == nil {
		err = p.loadStoredLabel(column)
	}
	for ; err == nil && column.parserCount < len(p.parsers); column.parserCount++ {
		err = p.loadParsedLabel(column, p.parsers[column.parserCount])
	}
	return err
}

func (p *predicate) loadStoredLabel(column *labelColumn) error {
	name := string(column.name)
	if err := p.loadMetadata(column, name); err != nil {
		return err
	}
	if name == model.DetectedLevelLabel {
		firstCode := uint32(column.Values.Len())
		for _, value := range levelValues {
			column.addValue(value)
		}
		for _, row := range p.accepted {
			column.Codes[row] = firstCode + uint32(p.rows.Levels[row])
		}
	}
	streams := p.rows.GetLabelColumn(name)
	p.codes = frame.ResizeZeroed(p.codes, streams.Values.Len())
	for _, span := range p.rows.Spans {
		if streamCode := streams.Codes[span.Stream]; streamCode != absentCode {
			if p.codes[streamCode] == absentCode {
				p.codes[streamCode] = column.addValue(streams.Get(span.Stream))
			}
			frame.Fill(column.Codes[span.From:span.To], p.codes[streamCode])
		}
	}
	return nil
}

func (p *predicate) loadMetadata(column *labelColumn, name string) (err error) {
	hasNumbers := false
	if column.isNumeric {
		if p.numbers, hasNumbers, err = p.rows.ReadMetadataNumbers(p.numbers, name, p.accepted); err != nil {
			return err
		}
	}
	if hasNumbers {
		name = "" // No row has it, so the column starts empty.
	} else if p.rows.MayHaveMetadata(name) {
		p.deselectRejected()
	}
	if column.Column, err = p.rows.ReadMetadataColumn(name); err != nil || !column.isNumeric {
		return err
	}
	column.numberCode = column.addValue(nil)
	column.numbers = frame.Resize(column.numbers, len(column.Codes))
	if hasNumbers {
		column.setNumbers(p.accepted, p.numbers)
	}
	return nil
}

// hasStreamLabel reports whether every selected stream has the label name.
func hasStreamLabel(rows *block.Rows, name string) bool {
	streams := rows.GetLabelColumn(name)
	return !slices.ContainsFunc(rows.Spans, func(span block.Span) bool { return streams.Codes[span.Stream] == absentCode })
}

// shapeSource says where the rows of one shape get a label from.
type shapeSource struct {
	// binding is nil until a row has the shape.
	binding *binding
	// readIndex is an index in predicate.fieldReads for bindingField. code is that of the other kinds, or of a blank.
	readIndex int
	code      uint32
}

// fieldRead lists the rows that take a label from the field of piece.
type fieldRead struct {
	piece *shred.Piece
	rows  []uint32
}

// loadParsedLabel sets column for the accepted rows that lack it, and defers those for which it is unknown.
func (p *predicate) loadParsedLabel(column *labelColumn, parser *columnParser) error {
	codes := column.Codes
	isAbsent := func(row uint32) bool { return codes[row] == absentCode }
	if !slices.ContainsFunc(p.accepted, isAbsent) {
		return nil
	}
	if hasShapes, err := p.loadShapes(parser); !hasShapes {
		p.deferRows(isAbsent)
		return err
	}
	p.sources = frame.ResizeZeroed(p.sources, len(p.shapes.Shapes))
	p.fieldReads = p.fieldReads[:0]
	for _, row := range p.accepted {
		if !isAbsent(row) {
			continue
		}
		source := &p.sources[p.rowShapes[row]]
		if source.binding == nil {
			*source = p.addSource(column, parser, p.rowShapes[row])
		}
		if source.binding.kind == bindingField {
			read := &p.fieldReads[source.readIndex]
			read.rows = append(read.rows, row)
		} else {
			codes[row] = source.code
		}
	}
	for index := range p.fieldReads {
		if err := p.readField(column, parser, &p.fieldReads[index]); err != nil {
			return err
		}
	}
	if p.exceedsColumnLimit() {
		p.deferRows(func(uint32) bool { return true })
	} else if slices.Contains(codes, unknownCode) {
		p.deferRows(func(row uint32) bool { return codes[row] == unknownCode })
	}
	return nil
}

func (p *predicate) addSource(column *labelColumn, parser *columnParser, shape uint32) shapeSource {
	found := &p.parseShape(parser, shape).bindings[column.index]
	if found.kind != bindingField {
		return shapeSource{binding: found, code: column.addBinding(found)}
	}
	piece := &p.shapes.Pieces[p.shapes.Shapes[shape][found.position]]
	index := slices.IndexFunc(p.fieldReads, func(read fieldRead) bool {
		return read.piece.Field == piece.Field && read.piece.Class == piece.Class
	})
	if index < 0 {
		index = len(p.fieldReads)
		p.fieldReads = slices.Grow(p.fieldReads, 1)[:index+1]
		p.fieldReads[index] = fieldRead{piece, p.fieldReads[index].rows[:0]}
	}
	return shapeSource{binding: found, readIndex: index}
}

func (p *predicate) readField(column *labelColumn, parser *columnParser, read *fieldRead) (err error) {
	if column.isNumeric {
		var hasNumbers bool
		if p.numbers, hasNumbers, err = p.shredded.ReadNumbers(p.numbers, read.piece.Field, read.rows); err != nil {
			return err
		}
		if hasNumbers {
			column.setNumbers(read.rows, p.numbers)
			return nil
		}
	}
	if err := p.shredded.ReadField(&p.fieldValues, read.piece.Field, read.rows); err != nil {
		return err
	}
	dictionary, blank := &p.fieldValues.Dictionary, blanks[read.piece.Class]
	hasEscapes := read.piece.Class == shred.ClassQuoted && bytes.IndexByte(dictionary.Data, '\\') >= 0
	p.codes = frame.ResizeZeroed(p.codes, dictionary.Len())
	for index := range p.codes {
		if text := dictionary.Get(index); blank == nil || !bytes.Equal(text, blank) {
			p.state.truncateArena(0)
			p.codes[index] = column.addValue(token{text, hasEscapes}.decode(&p.state))
		}
	}
	for position, row := range read.rows {
		code := p.codes[p.fieldValues.Indexes[position]]
		if code == absentCode {
			shape := p.rowShapes[row]
			source := &p.sources[shape]
			if source.code == absentCode {
				source.code = column.addBinding(parser.parseBlank(p.shapes.Pieces, p.shapes.Shapes[shape], source.binding, column.name))
			}
			code = source.code
		}
		column.Codes[row] = code
	}
	return p.state.checkpoints.AddWork(len(read.rows) + len(dictionary.Data))
}

// classifyRows returns a class below classCount for each accepted row. Rows of one class have equal values in columns.
// The result is valid until the next call.
func (p *predicate) classifyRows(columns []*labelColumn) (classes []uint32, classCount int, err error) {
	for _, column := range columns {
		if err := p.loadColumn(column); err != nil {
			return nil, 0, err
		}
	}
	if len(columns) == 1 {
		return columns[0].Codes, columns[0].Values.Len(), nil
	}
	p.classes = frame.ResizeZeroed(p.classes, len(p.rows.Timestamps))
	classCount = 1
	for _, column := range columns {
		classCount = p.splitClasses(classCount, column)
	}
	return p.classes, classCount, nil
}

// splitClasses divides p.classes by the codes of column, and returns the new number of classes.
func (p *predicate) splitClasses(classCount int, column *labelColumn) int {
	if product := uint64(classCount) * uint64(column.Values.Len()); product <= uint64(len(p.classes)) {
		for _, row := range p.accepted {
			p.classes[row] += uint32(classCount) * column.Codes[row]
		}
		return int(product)
	}
	clear(p.classesByPair)
	for _, row := range p.accepted {
		pair := uint64(p.classes[row])<<32 | uint64(column.Codes[row])
		class, exists := p.classesByPair[pair]
		if !exists {
			class = uint32(len(p.classesByPair))
			p.classesByPair[pair] = class
		}
		p.classes[row] = class
	}
	return len(p.classesByPair)
}

// loadLabels sets the labels of s to those that row has in columns.
func loadLabels(s *state, columns []*labelColumn, row uint32) {
	s.reset(nil)
	for _, column := range columns {
		if column.Codes[row] != absentCode {
			s.labels = append(s.labels, label{name: column.name, value: column.Get(row)})
		}
	}
}
