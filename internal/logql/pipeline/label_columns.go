package pipeline

import (
	"math"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/model"
	"ringlog/internal/textsearch"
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
	// required, unless it is nil, means that a filter rejects each row whose source text has none of these literals.
	required *textsearch.Clause
	// isUniform means that all accepted rows are known to have the same code.
	isUniform bool
	// If isNumeric is true, plain decimal numbers are not kept as text. Their rows have numberCode, and an
	// element in numbers.
	isNumeric  bool
	numberCode uint32
	numbers    []float64
}

func (c *labelColumn) setCode(rows []uint32, code uint32) {
	if len(rows) == len(c.Codes) {
		frame.Fill(c.Codes, code)
		return
	}
	for _, row := range rows {
		c.Codes[row] = code
	}
}

// setNumbers gives each of rows, which are sorted, its element of numbers.
func (c *labelColumn) setNumbers(rows []uint32, numbers []float64) {
	c.setCode(rows, c.numberCode)
	if len(rows) == len(c.numbers) {
		copy(c.numbers, numbers)
		return
	}
	for position, row := range rows {
		c.numbers[row] = numbers[position]
	}
}

func (c *labelColumn) addValue(value []byte) (code uint32) {
	c.Values.Append(value)
	return uint32(c.Values.Len() - 1)
}

func (p *predicate) loadColumns(columns []*labelColumn) error {
	for _, column := range columns {
		if err := p.loadColumn(column); err != nil {
			return err
		}
	}
	return nil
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
		if err := p.rows.Load(block.PartLevels); err != nil {
			return err
		}
		column.isUniform = false
		firstCode := uint32(column.Values.Len())
		for _, value := range levelValues {
			column.addValue(value)
		}
		for _, row := range p.accepted {
			column.Codes[row] = firstCode + uint32(p.rows.Levels[row])
		}
	}
	streams := p.rows.GetLabelColumn(name)
	if streams.Values.Len() == 1 {
		return nil
	}
	p.codes = frame.ResizeZeroed(p.codes, streams.Values.Len())
	firstCode := streams.Codes[p.rows.Spans[0].Stream]
	column.isUniform = column.isUniform || firstCode != absentCode
	for _, span := range p.rows.Spans {
		column.isUniform = column.isUniform && streams.Codes[span.Stream] == firstCode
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
	if column.Column, err = p.rows.ReadMetadataColumn(name); err != nil {
		return err
	}
	if column.isUniform = column.Values.Len() == 1; !column.isNumeric {
		return nil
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

// classifyRows returns a class below classCount for each accepted row. Rows of one class have equal values in columns.
// The result is valid until the next call.
func (p *predicate) classifyRows(columns []*labelColumn) (classes []uint32, classCount int, err error) {
	if err := p.loadColumns(columns); err != nil {
		return nil, 0, err
	}
	columns = slices.DeleteFunc(slices.Clone(columns), func(column *labelColumn) bool { return column.isUniform })
	if len(columns) == 1 {
		return columns[0].Codes, columns[0].Values.Len(), nil
	}
	p.classes = frame.ResizeZeroed(p.classes, p.rows.CountRows())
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
