package pipeline

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/model"
	"ringlog/internal/textsearch"
)

// minSearchedValueBytes is the length from which a value is probably an ID. Searching shredded lines for an ID is cheaper than
// reading a column of them, and searching for a short word or number is not.
const minSearchedValueBytes = 16

type verdict uint8

const (
	verdictPending verdict = iota
	verdictYes
	verdictNo
	verdictMaybe
)

// outcome is the result of a stage for a class of rows.
type outcome struct {
	verdict verdict
	// seriesIndex is an index in Samples.Series.
	seriesIndex uint32
	value       float64
}

func getVerdict(isKept bool, s *state) verdict {
	switch {
	case !isKept:
		return verdictNo
	case s.hasError():
		return verdictMaybe
	}
	return verdictYes
}

// columnParser is a parser among the leading stages.
type columnParser struct {
	// shapeParser is nil if the parser needs whole lines.
	*shapeParser
	// parsed has an element for each shape of the current block, which is nil until it is needed.
	parsed []*parsedShape
}

func (p *predicate) addSteps() {
	// lastSteps only defer rows, so they follow the steps that can still reject them.
	var lastSteps []func() error
	for _, filter := range p.plan.lineFilters {
		if filter.needsLine() {
			p.deferredFilters = append(p.deferredFilters, filter)
			lastSteps = append(lastSteps, p.newLineFilterStep(filter))
		} else {
			p.steps = append(p.steps, p.newLineFilterStep(filter))
		}
	}
	if slices.ContainsFunc(slices.Concat(p.plan.leading, p.plan.remaining), plannedStage.testsLevel) {
		p.steps = append(p.steps, p.deferHiddenLevels)
	}
	// check is nil once its step is added.
	check := p.program.limitCheck
	_, equalities := p.plan.listEqualities()
	defersLongLines := p.plan.defersLongLines
	for _, planned := range p.plan.leading {
		if planned.onlyExtracts && defersLongLines {
			p.steps, defersLongLines = append(p.steps, func() error { return p.deferLongRows(p.plan.maxLineBytes) }), false
		}
		if planned.onlyExtracts && len(equalities) > 0 {
			longest := slices.MaxFunc(equalities, func(a, b model.Label) int { return cmp.Compare(len(a.Value), len(b.Value)) })
			p.steps = append(p.steps, p.newValueSearchStep(longest))
			equalities = nil
		}
		if planned.onlyExtracts {
			parser := p.newColumnParser(planned)
			p.steps = append(p.steps, p.newParserStep(planned, parser))
			if after := planned.after; planned.canFail && (after.readsError || after.readsErrorDetails) {
				p.steps = append(p.steps, func() error { return p.deferFailedRows(parser) })
			} else if planned.canFail && after.failsOnError {
				lastSteps = append(lastSteps, func() error { return p.deferFailedRows(parser) })
			}
		} else if planned.onlyTests {
			if check != nil && planned.index >= check.selectorIndex {
				p.steps, check = append(p.steps, p.newLimitStep(check)), nil
			}
			p.steps = append(p.steps, p.newTestStep(planned))
		}
	}
	if check != nil {
		lastSteps = append(lastSteps, p.newLimitStep(check))
	}
	if !p.plan.isRemainingColumnar {
		lastSteps = []func() error{p.deferAllRows}
	}
	p.steps = append(p.steps, lastSteps...)
}

func (s plannedStage) testsLevel() bool {
	return s.onlyTests && s.getInputs().names[model.DetectedLevelLabel]
}

// deferHiddenLevels defers the rows of the streams that have the label detected_level. Its column lacks their levels.
func (p *predicate) deferHiddenLevels() error {
	streams, spans := p.rows.GetLabelColumn(model.DetectedLevelLabel), p.rows.Spans
	if slices.ContainsFunc(spans, func(span block.Span) bool { return streams.Codes[span.Stream] != absentCode }) {
		p.deferRows(func(row uint32) bool {
			for row >= spans[0].To {
				spans = spans[1:]
			}
			return streams.Codes[spans[0].Stream] != absentCode
		})
	}
	return nil
}

// searchLines sets p.marks to whether each accepted row passes filter.
func (p *predicate) searchLines(filter *textsearch.BlockFilter) error {
	p.deselectRejected()
	p.markRows(p.accepted)
	shredded, err := p.rows.OpenShredded()
	if err != nil {
		return err
	}
	if shredded != nil {
		return shredded.Filter(filter.Requirement(), p.marks)
	}
	if err := p.rows.Load(block.PartLines); err != nil {
		return err
	}
	lines, offsets := p.rows.GetLines()
	filter.FilterLines(lines, offsets, p.marks)
	return nil
}

func (p *predicate) newLineFilterStep(filter *lineFilter) func() error {
	if len(filter.requirement) == 0 || filter.needsLine() && !filter.negated {
		return p.deferAllRows
	}
	search := textsearch.NewBlockFilter(filter.requirement)
	return func() error {
		if err := p.searchLines(search); err != nil {
			return err
		}
		if filter.needsLine() {
			p.deferRows(func(row uint32) bool { return p.marks[row] })
		} else {
			p.rejectRows(func(row uint32) bool { return p.marks[row] == filter.negated })
		}
		return nil
	}
}

// newValueSearchStep returns a step that precedes all parsers, and rejects rows that cannot get the label expected: a parser
// extracts only a value that the line contains, literally or with escapes.
func (p *predicate) newValueSearchStep(expected model.Label) func() error {
	escapes := []string{`\u`, `\U`, `\x`}
	if strings.ContainsAny(expected.Value, "\"'\\/#") || strings.ContainsFunc(expected.Value, unicode.IsControl) {
		escapes = []string{`\`}
	}
	literals := textsearch.Clause{textsearch.NewLiteral(expected.Value)}
	for _, escape := range escapes {
		literals = append(literals, textsearch.NewLiteral(escape))
	}
	search := textsearch.NewBlockFilter(textsearch.Requirement{literals})
	column := p.findColumns(demand{names: map[string]bool{expected.Name: true}})[0]
	readsFields := !slices.ContainsFunc(p.plan.leading, func(planned plannedStage) bool { return planned.onlyExtracts && planned.testShape == nil })
	return func() error {
		isAbsent := func(row uint32) bool { return column.Codes[row] == absentCode }
		if err := p.loadColumn(column); err != nil || !slices.ContainsFunc(p.accepted, isAbsent) {
			return err
		}
		if shredded, err := p.rows.OpenShredded(); err != nil || shredded != nil && readsFields && len(expected.Value) < minSearchedValueBytes {
			return err
		}
		if err := p.searchLines(search); err != nil {
			return err
		}
		p.rejectRows(func(row uint32) bool { return !p.marks[row] && isAbsent(row) })
		return nil
	}
}

func (p *predicate) newColumnParser(planned plannedStage) *columnParser {
	if planned.testShape == nil {
		return &columnParser{}
	}
	return &columnParser{shapeParser: newShapeParser(planned.compiledStage, p.plan.labels.getProjection())}
}

// newParserStep returns a step that only adds parser to p.parsers. The steps that read its labels extract them.
func (p *predicate) newParserStep(planned plannedStage, parser *columnParser) func() error {
	names := planned.after.getProjection().withoutLevel()
	return func() error {
		// See skipParserIfStored.
		if planned.after.readsErrorLabels() || slices.ContainsFunc(names, func(name string) bool { return !hasStreamLabel(p.rows, name) }) {
			parser.parsed = parser.parsed[:0]
			p.parsers = append(p.parsers, parser)
		}
		return nil
	}
}

// deferFailedRows defers the rows for which parser may set an error.
func (p *predicate) deferFailedRows(parser *columnParser) error {
	if !slices.Contains(p.parsers, parser) {
		return nil
	}
	if hasShapes, err := p.loadShapes(parser); !hasShapes {
		return cmp.Or(err, p.deferAllRows())
	}
	p.applyOutcomes(p.rowShapes, len(p.shapes.Shapes), func(row uint32) outcome {
		if p.parseShape(parser, p.rowShapes[row]).mayFail {
			return outcome{verdict: verdictMaybe}
		}
		return outcome{verdict: verdictYes}
	})
	return nil
}

// loadShapes reports whether parser can run on the shapes of the current block.
func (p *predicate) loadShapes(parser *columnParser) (hasShapes bool, err error) {
	if parser.shapeParser == nil {
		return false, nil
	}
	if p.shredded == nil {
		if p.shredded, err = p.rows.OpenShredded(); p.shredded == nil {
			return false, err
		}
		if p.shapes, err = p.shredded.ReadShapes(); err != nil {
			return false, err
		}
		if p.rowShapes, err = p.shredded.ReadRowShapes(); err != nil {
			return false, err
		}
	}
	if len(parser.parsed) == 0 {
		parser.parsed = frame.ResizeZeroed(parser.parsed, len(p.shapes.Shapes))
		parser.startBlock(len(p.shapes.Pieces))
	}
	return true, nil
}

func (p *predicate) parseShape(parser *columnParser, shape uint32) *parsedShape {
	if parser.parsed[shape] == nil {
		parser.parsed[shape] = parser.parseShape(p.shapes.Pieces, p.shapes.Shapes[shape])
		_ = p.state.checkpoints.AddWork(len(parser.example.text)) // The step ends with its error.
	}
	return parser.parsed[shape]
}

// newTestStep returns the step of a label filter or of unwrap.
func (p *predicate) newTestStep(planned plannedStage) func() error {
	columns, run := p.findColumns(planned.getInputs()), planned.newInstance(projection{})
	if len(columns) == 0 {
		planned.testNumber = nil // The stage reads only error labels.
	}
	if planned.testNumber != nil {
		columns[0] = &labelColumn{name: columns[0].name, index: columns[0].index, isNumeric: true}
		p.columns = append(p.columns, columns[0])
	}
	evaluate := func(row uint32) outcome {
		if planned.testNumber != nil && columns[0].Codes[row] == columns[0].numberCode {
			return outcome{verdict: verdictYes}
		}
		loadLabels(&p.state, columns, row)
		isKept := run(&p.state)
		return outcome{verdict: getVerdict(isKept, &p.state), value: p.state.value}
	}
	return func() error {
		if _, err := p.evaluateClasses(columns, evaluate); err != nil || len(p.accepted) == 0 {
			return err
		}
		if planned.setsValue {
			p.setValues(columns[0])
		} else if planned.testNumber != nil {
			p.testNumbers(columns[0], planned.testNumber)
		}
		return nil
	}
}

func (p *predicate) setValues(column *labelColumn) {
	for _, row := range p.accepted {
		if code := column.Codes[row]; column.isNumeric && code == column.numberCode {
			p.values[row] = column.numbers[row]
		} else {
			p.values[row] = p.outcomes[code].value
		}
	}
}

func (p *predicate) testNumbers(column *labelColumn, test func(float64) bool) {
	p.rejectRows(func(row uint32) bool { return column.Codes[row] == column.numberCode && !test(column.numbers[row]) })
}

// evaluateClasses calls applyOutcomes with the classes of columns, and returns them.
func (p *predicate) evaluateClasses(columns []*labelColumn, evaluate func(row uint32) outcome) (classes []uint32, err error) {
	classes, classCount, err := p.classifyRows(columns)
	if err == nil {
		p.applyOutcomes(classes, classCount, evaluate)
	}
	return classes, cmp.Or(err, p.state.checkpoints.Err())
}

// applyOutcomes calls evaluate with one accepted row of each class, stores the result in p.outcomes, and applies its verdict
// to all rows of the class.
func (p *predicate) applyOutcomes(classes []uint32, classCount int, evaluate func(row uint32) outcome) {
	const evaluationWork = 32
	p.outcomes = frame.ResizeZeroed(p.outcomes, classCount)
	outcomes := p.outcomes
	var hasVerdict [verdictMaybe + 1]bool
	for rows := skipEvaluated(p.accepted, classes, outcomes); len(rows) > 0; rows = skipEvaluated(rows, classes, outcomes) {
		if p.state.checkpoints.AddWork(evaluationWork) != nil {
			return
		}
		result := evaluate(rows[0])
		outcomes[classes[rows[0]]] = result
		hasVerdict[result.verdict] = true
	}
	if hasVerdict[verdictNo] {
		p.rejectRows(func(row uint32) bool { return outcomes[classes[row]].verdict == verdictNo })
	}
	if hasVerdict[verdictMaybe] {
		p.deferRows(func(row uint32) bool { return outcomes[classes[row]].verdict == verdictMaybe })
	}
}

// skipEvaluated returns rows from the first one whose class has no outcome.
func skipEvaluated(rows, classes []uint32, outcomes []outcome) []uint32 {
	for position, row := range rows {
		if outcomes[classes[row]].verdict == verdictPending {
			return rows[position:]
		}
	}
	return nil
}
