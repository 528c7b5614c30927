package pipeline

import (
	"cmp"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/textsearch"
)

// columnParser is a parser among the leading stages.
type columnParser struct {
	// shapeParser is nil if the parser needs whole lines.
	*shapeParser
	// parsed is empty, or has an element for each shape of the current block.
	parsed []boundShape
	// pattern is set if readCapture fills the columns.
	pattern *pattern
}

func (p *predicate) addSteps() {
	// lastSteps only defer rows, so they follow the steps that can still reject them.
	lastSteps := p.addLineFilterSteps()
	if slices.ContainsFunc(slices.Concat(p.plan.leading, p.plan.remaining), plannedStage.testsLevel) {
		p.steps = append(p.steps, p.deferHiddenLevels)
	}
	// check is nil once its step is added.
	check := p.program.limitCheck
	_, equalities := p.plan.listEqualities()
	defersLongLines := p.plan.defersLongLines
	for _, planned := range p.plan.leading {
		if planned.isParser && defersLongLines {
			p.steps, defersLongLines = append(p.steps, func() error { return p.deferLongRows(p.plan.maxLineBytes) }), false
		}
		if check != nil && planned.isFilter && planned.index >= check.selectorIndex {
			p.steps, check = append(p.steps, p.newLimitStep(check)), nil
		}
		if planned.isParser && len(equalities) > 0 {
			p.steps = append(p.steps, p.newValueSearchStep(findLongestValue(equalities)))
			equalities = nil
		}
		switch {
		case planned.onlyExtracts:
			parser := p.newColumnParser(planned)
			p.steps = append(p.steps, p.newParserStep(planned, parser))
			if after := planned.after; planned.canFail && (after.readsError || after.readsErrorDetails) {
				p.steps = append(p.steps, p.newFailureStep(parser))
			} else if planned.canFail && after.failsOnError {
				lastSteps = append(lastSteps, p.newFailureStep(parser))
			}
		case planned.isUnpack:
			p.steps = append(p.steps, p.newUnpackStep(planned))
		case planned.lineFilter != nil:
			p.steps = append(p.steps, p.newLineFilterStep(planned.lineFilter), p.newFoldEscapeStep(planned.lineFilter))
		case planned.onlyTests:
			step, _ := p.newFilterStep(&planned.compiledStage)
			p.steps = append(p.steps, step)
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

// addLineFilterSteps adds the steps that reject rows by their stored line, and returns those that defer rows.
func (p *predicate) addLineFilterSteps() (deferringSteps []func() error) {
	for index, filter := range slices.Concat(p.plan.lineFilters, p.plan.foldingFilters) {
		if !filter.needsLine() && index < len(p.plan.lineFilters) {
			p.steps = append(p.steps, p.newLineFilterStep(filter))
		}
		switch {
		case filter.needsLine() && len(filter.requirement) > 0 && filter.suitsFieldMatcher():
			deferringSteps = append(deferringSteps, (&fieldMatcher{predicate: p, filter: filter}).deferUnmatchedRows)
		case filter.needsLine():
			deferringSteps = append(deferringSteps, p.newLineFilterStep(filter))
		case filter.foldEscapes != nil:
			deferringSteps = append(deferringSteps, p.newFoldEscapeStep(filter))
		default:
			continue
		}
		p.deferredFilters = append(p.deferredFilters, filter)
	}
	return deferringSteps
}

// newFoldEscapeStep returns a step that defers the rare lines for which the literals of filter are not the whole truth.
func (p *predicate) newFoldEscapeStep(filter *lineFilter) func() error {
	search := textsearch.NewBlockFilter(textsearch.Requirement{filter.foldEscapes})
	return func() error {
		if filter.foldEscapes == nil {
			return nil
		}
		err := p.searchLines(search)
		p.deferRows(func(row uint32) bool { return p.marks[row] })
		return err
	}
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

func (p *predicate) newColumnParser(planned plannedStage) *columnParser {
	if planned.parser.Type == syntax.ParserPattern && p.plan.isRemainingColumnar && len(p.plan.labels.names) <= maxCaptureColumns {
		parsed, _ := parsePattern(planned.parser.Expression) // compileParser has checked it.
		return &columnParser{pattern: parsed}
	}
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

// newUnpackStep returns a step that leaves only the rows accepted for which unpack changes nothing.
func (p *predicate) newUnpackStep(planned plannedStage) func() error {
	parser := p.newColumnParser(planned)
	return func() error {
		parser.parsed = parser.parsed[:0]
		return p.deferFailedRows(parser)
	}
}

// newFailureStep returns a step that calls deferFailedRows, unless parser was skipped.
func (p *predicate) newFailureStep(parser *columnParser) func() error {
	return func() error {
		if !slices.Contains(p.parsers, parser) {
			return nil
		}
		return p.deferFailedRows(parser)
	}
}

// deferFailedRows defers the rows for which parser may set an error or replace the line.
func (p *predicate) deferFailedRows(parser *columnParser) error {
	if hasShapes, err := p.loadShapes(parser); !hasShapes {
		return cmp.Or(err, p.deferAllRows())
	}
	if slices.ContainsFunc(parser.parsed, func(shape boundShape) bool { return shape.mayFail }) {
		rowShapes, err := p.shredded.ReadRowShapes()
		if err != nil {
			return err
		}
		p.deferRows(func(row uint32) bool { return parser.parsed[rowShapes[row]].mayFail })
	}
	return nil
}

// readShapes sets p.shapes, and reports whether the current block has any.
func (p *predicate) readShapes() (hasShapes bool, err error) {
	if p.shredded == nil {
		if p.shredded, err = p.rows.OpenShredded(); p.shredded != nil {
			p.shapes, err = p.shredded.ReadShapes()
		}
	}
	return p.shredded != nil && err == nil, err
}

// loadShapes reports whether parser can run on the shapes of the current block.
func (p *predicate) loadShapes(parser *columnParser) (hasShapes bool, err error) {
	if parser.shapeParser == nil {
		return false, nil
	}
	if hasShapes, err := p.readShapes(); !hasShapes {
		return false, err
	}
	if len(parser.parsed) > 0 {
		return true, nil
	}
	parser.startBlock(p.shapes.Pieces)
	for _, shape := range p.shapes.Shapes {
		parser.parsed = append(parser.parsed, parser.parseShape(shape))
		if err := p.state.checkpoints.AddWork(len(parser.example.text)); err != nil {
			return false, err
		}
	}
	return true, nil
}
