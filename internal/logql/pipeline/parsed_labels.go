package pipeline

import (
	"bytes"
	"math"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
)

// shapeSource says where the rows of one shape get a label from.
type shapeSource struct {
	// readIndex is an index in predicate.fieldReads for bindingField, and otherwise noRead. code is that of the other kinds,
	// or of a blank.
	readIndex, code uint32
}

const noRead = math.MaxUint32

// fieldRead lists the rows that take a label from the field of piece.
type fieldRead struct {
	piece *shred.Piece
	rows  []uint32
}

// loadParsedLabel sets column for the accepted rows that lack it, and defers those for which it is unknown.
func (p *predicate) loadParsedLabel(column *labelColumn, parser *columnParser) error {
	rows := p.listAbsentRows(column)
	if len(rows) == 0 {
		return nil
	}
	isRead, err := p.readParsedLabel(column, parser, rows)
	switch {
	case !isRead:
		p.deferRows(func(row uint32) bool { return column.Codes[row] == absentCode })
	case p.exceedsColumnLimit():
		p.deferRows(func(uint32) bool { return true })
	case p.hasUnknownCode:
		p.deferRows(func(row uint32) bool { return column.Codes[row] == unknownCode })
	}
	return err
}

// readParsedLabel sets column for rows, or reports that parser needs their whole lines.
func (p *predicate) readParsedLabel(column *labelColumn, parser *columnParser, rows []uint32) (isRead bool, err error) {
	if parser.pattern != nil {
		return p.readCapture(column, parser.pattern, rows)
	}
	if hasShapes, err := p.loadShapes(parser); !hasShapes {
		return false, err
	}
	if isOneField := p.findSources(column, parser); isOneField {
		err = p.readField(column, parser, fieldRead{p.fieldReads[0].piece, rows})
	} else {
		column.isUniform = false
		err = p.distributeRows(column.Codes, rows)
		for index := 0; err == nil && index < len(p.fieldReads); index++ {
			err = p.readField(column, parser, p.fieldReads[index])
		}
	}
	return true, err
}

// listAbsentRows returns the accepted rows that lack the label of column.
func (p *predicate) listAbsentRows(column *labelColumn) []uint32 {
	if !column.isUniform {
		p.merged = slices.DeleteFunc(append(p.merged[:0], p.accepted...), func(row uint32) bool { return column.Codes[row] != absentCode })
		return p.merged
	}
	if len(p.accepted) > 0 && column.Codes[p.accepted[0]] == absentCode {
		return p.accepted
	}
	return nil
}

// findSources sets p.sources, and p.fieldReads without rows. It reports whether all shapes have the label in one field.
func (p *predicate) findSources(column *labelColumn, parser *columnParser) (isOneField bool) {
	p.sources = frame.Resize(p.sources, len(p.shapes.Shapes))
	p.fieldReads = p.fieldReads[:0]
	p.hasUnknownCode = false
	clear(p.codesByConstant)
	hasOnlyFields := true
	for shape := range p.sources {
		p.sources[shape] = p.addSource(column, &parser.parsed[shape])
		hasOnlyFields = hasOnlyFields && p.sources[shape].readIndex != noRead
	}
	return hasOnlyFields && len(p.fieldReads) == 1
}

// distributeRows sets the codes of those of rows whose shape determines the label, and adds the others to p.fieldReads.
func (p *predicate) distributeRows(codes, rows []uint32) error {
	rowShapes, err := p.shredded.ReadRowShapes()
	if err != nil {
		return err
	}
	sources := p.sources
	if len(p.fieldReads) == 1 {
		readRows, count := frame.Resize(p.fieldReads[0].rows, len(rows)), 0
		for _, row := range rows {
			source := sources[rowShapes[row]]
			codes[row], readRows[count] = source.code, row
			count += toInteger(source.readIndex != noRead)
		}
		p.fieldReads[0].rows = readRows[:count]
		return nil
	}
	for _, row := range rows {
		source := sources[rowShapes[row]]
		codes[row] = source.code
		if source.readIndex != noRead {
			read := &p.fieldReads[source.readIndex]
			read.rows = append(read.rows, row)
		}
	}
	return nil
}

func (p *predicate) addSource(column *labelColumn, shape *boundShape) shapeSource {
	found := &shape.bindings[column.index]
	if found.kind != bindingField {
		return shapeSource{noRead, p.addBinding(column, found)}
	}
	piece := &p.shapes.Pieces[shape.pieceIndexes[found.position]]
	index := slices.IndexFunc(p.fieldReads, func(read fieldRead) bool { return isSameSource(read.piece, piece) })
	if index < 0 {
		index = len(p.fieldReads)
		p.fieldReads = slices.Grow(p.fieldReads, 1)[:index+1]
		p.fieldReads[index] = fieldRead{piece, p.fieldReads[index].rows[:0]}
	}
	return shapeSource{readIndex: uint32(index)}
}

func (p *predicate) readField(column *labelColumn, parser *columnParser, read fieldRead) error {
	if isRead, err := p.readFieldWithoutText(column, read); isRead || err != nil {
		return err
	}
	column.isUniform = false
	if err := p.shredded.ReadField(&p.fieldValues, read.piece.Field, read.rows); err != nil {
		return err
	}
	hasBlank := p.addFieldValues(column, read.piece.Class)
	codes, valueCodes, indexes := column.Codes, p.codes, p.fieldValues.Indexes[:len(read.rows)]
	for position, row := range read.rows {
		codes[row] = valueCodes[indexes[position]]
	}
	if column.isNumeric {
		for position, row := range read.rows {
			column.numbers[row] = p.numbers[indexes[position]]
		}
	}
	if hasBlank {
		if err := p.resolveBlanks(column, parser, read.rows); err != nil {
			return err
		}
	}
	return p.state.checkpoints.AddWork(len(read.rows) + len(p.fieldValues.Dictionary.Data))
}

// readFieldWithoutText is readField for a field that is stored as numbers, or that has no value which column requires.
func (p *predicate) readFieldWithoutText(column *labelColumn, read fieldRead) (isRead bool, err error) {
	switch {
	case len(read.rows) == 0:
		return true, nil
	case column.isNumeric:
		if p.numbers, isRead, err = p.shredded.ReadNumbers(p.numbers, read.piece.Field, read.rows); isRead {
			column.setNumbers(read.rows, p.numbers)
		}
	case column.required != nil:
		// Any value that the filter rejects will do.
		if isRead, err = excludesSource(*p.shredded, read.piece, column.required); isRead {
			column.setCode(read.rows, column.addValue(nil))
		}
	}
	return isRead, err
}

// addFieldValues sets an element of p.codes, and for a number one of p.numbers, for each string of p.fieldValues.Dictionary.
// The blank of class gets absentCode.
func (p *predicate) addFieldValues(column *labelColumn, class shred.Class) (hasBlank bool) {
	dictionary, blank := &p.fieldValues.Dictionary, blanks[class]
	hasEscapes := class == shred.ClassQuoted && bytes.IndexByte(dictionary.Data, '\\') >= 0
	p.codes = frame.ResizeZeroed(p.codes, dictionary.Len())
	p.numbers = frame.Resize(p.numbers, dictionary.Len())
	for index := range p.codes {
		text, isNumber := dictionary.Get(index), false
		if column.isNumeric {
			p.numbers[index], isNumber = parsePlainDecimal(text)
		}
		switch {
		case isNumber:
			p.codes[index] = column.numberCode
		case blank != nil && bytes.Equal(text, blank):
			hasBlank = true
		default:
			p.state.truncateArena(0)
			p.codes[index] = column.addValue(token{text, hasEscapes}.decode(&p.state))
		}
	}
	return hasBlank
}

// resolveBlanks sets the codes of those of rows whose field is blank.
func (p *predicate) resolveBlanks(column *labelColumn, parser *columnParser, rows []uint32) error {
	rowShapes, err := p.shredded.ReadRowShapes()
	if err != nil {
		return err
	}
	for _, row := range rows {
		if column.Codes[row] != absentCode {
			continue
		}
		shape := rowShapes[row]
		source := &p.sources[shape]
		if source.code == absentCode {
			source.code = p.addBinding(column, parser.parseBlank(parser.parsed[shape].parsedShape, column.index))
		}
		column.Codes[row] = source.code
	}
	return nil
}

// addBinding returns the code in column of a binding other than bindingField.
func (p *predicate) addBinding(column *labelColumn, source *binding) (code uint32) {
	switch source.kind {
	case bindingAbsent:
		return absentCode
	case bindingConstant:
		if code = p.codesByConstant[source]; code == absentCode {
			code = column.addValue(source.constant)
			p.codesByConstant[source] = code
		}
		return code
	default:
		p.hasUnknownCode = true
		return unknownCode
	}
}
