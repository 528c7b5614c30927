package pipeline

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"ringlog/internal/block"
	"ringlog/internal/block/shred"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/textsearch"
)

// Searching a shredded field for an ID is cheaper than reading it, and searching for a short word or number is not.
const minSearchedValueBytes = block.MinIDBytes

func findLongestValue(labels []block.RequiredLabel) block.RequiredLabel {
	return slices.MaxFunc(labels, func(a, b block.RequiredLabel) int { return cmp.Compare(a.GetMinValueBytes(), b.GetMinValueBytes()) })
}

// listSourceLiterals returns literals of which each text that a parser decodes to one of values contains one.
func listSourceLiterals(values []string) *textsearch.Clause {
	escapes := []string{`\u`, `\U`, `\x`}
	var literals []*textsearch.Literal
	for _, value := range values {
		if strings.ContainsAny(value, "\"'\\/#") || strings.ContainsFunc(value, unicode.IsControl) {
			escapes = []string{`\`}
		}
		literals = append(literals, textsearch.NewLiteral(value))
	}
	for _, escape := range escapes {
		literals = append(literals, textsearch.NewLiteral(escape))
	}
	return textsearch.NewClause(literals...)
}

// newParsedLabelTest returns block.ScanOptions.ParsedLabel for one of the parsed equalities of c, or nil if a parser cannot run
// on shapes.
func (c *columnPlan) newParsedLabelTest(expected block.RequiredLabel) *block.ParsedLabelTest {
	var needed demand
	needed.addName(expected.Name)
	var parsers []*shapeParser
	source := expected.Name
	for _, planned := range c.leading {
		if planned.isParser && (planned.testShape == nil || planned.isUnpack) {
			return nil
		}
		if planned.isParser {
			parsers = append(parsers, newShapeParser(planned.compiledStage, needed.getProjection()))
			source += " " + syntax.Format(planned.parser)
		}
	}
	literals := listSourceLiterals(expected.Values)
	return &block.ParsedLabelTest{
		RequiredLabel: expected, Source: source,
		ListValues: func(lines shred.Column, visit func([]byte)) (isComplete bool, err error) {
			for _, parser := range parsers {
				if isComplete, err = parser.listValues(lines, visit); !isComplete {
					break
				}
			}
			return isComplete, err
		},
		Excludes: func(lines shred.Column) (isExcluded bool, err error) {
			for _, parser := range parsers {
				if isExcluded, err = parser.excludesValue(lines, expected.Values, literals); !isExcluded {
					break
				}
			}
			return isExcluded, err
		},
	}
}

// excludesValue returns true only if p gives its one label one of values for none of lines. literals is listSourceLiterals of values.
func (p *shapeParser) excludesValue(lines shred.Column, values []string, literals *textsearch.Clause) (isExcluded bool, err error) {
	shapes, err := lines.ReadShapes()
	if err != nil {
		return false, err
	}
	p.startBlock(shapes.Pieces)
	var sources []*shred.Piece
	for _, shape := range shapes.Shapes {
		parsed := p.parseShape(shape)
		switch found := &parsed.bindings[0]; {
		case found.kind == bindingUnknown || found.kind == bindingConstant && slices.Contains(values, string(found.constant)):
			return false, nil
		case found.kind == bindingField:
			piece := &shapes.Pieces[parsed.pieceIndexes[found.position]]
			if !slices.ContainsFunc(sources, func(other *shred.Piece) bool { return isSameSource(piece, other) }) {
				sources = append(sources, piece)
			}
		}
	}
	for _, piece := range sources {
		if isExcluded, err := excludesSource(lines, piece, literals); !isExcluded || err != nil {
			return false, err
		}
	}
	return true, nil
}

func isSameSource(a, b *shred.Piece) bool { return a.Field == b.Field && a.Class == b.Class }

// excludesSource returns true only if no value of piece has one of literals, or is a blank, which could give way to another
// source of its label.
func excludesSource(lines shred.Column, piece *shred.Piece, literals *textsearch.Clause) (bool, error) {
	return lines.ExcludesValues(piece.Field, len(blanks[piece.Class])+1, literals)
}

// newValueSearchStep returns a step that precedes all parsers, and rejects rows that cannot get the label expected: a parser
// extracts only a value that the line contains, literally or with escapes.
func (p *predicate) newValueSearchStep(expected block.RequiredLabel) func() error {
	search := textsearch.NewBlockFilter(textsearch.Requirement{listSourceLiterals(expected.Values)})
	column := p.findColumns(demand{names: map[string]bool{expected.Name: true}})[0]
	if expected.GetMinValueBytes() >= minSearchedValueBytes {
		column.required = search.Requirement()[0]
	}
	readsFields := !slices.ContainsFunc(p.plan.leading, func(planned plannedStage) bool { return planned.onlyExtracts && planned.testShape == nil })
	return func() error {
		isAbsent := func(row uint32) bool { return column.Codes[row] == absentCode }
		if err := p.loadColumn(column); err != nil || !slices.ContainsFunc(p.accepted, isAbsent) {
			return err
		}
		hasShapes, err := p.readShapes()
		// The search for an ID pays only if it spares the rebuilding of lines that have no fields.
		hasText := slices.ContainsFunc(p.shapes.Pieces, func(piece shred.Piece) bool { return piece.Class == shred.ClassAny })
		if err != nil || hasShapes && readsFields && (column.required == nil || !hasText) {
			return err
		}
		if err := p.searchLines(search); err != nil {
			return err
		}
		p.rejectRows(func(row uint32) bool { return !p.marks[row] && isAbsent(row) })
		return nil
	}
}
