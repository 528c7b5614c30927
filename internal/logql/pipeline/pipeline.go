// Package pipeline runs the stages of a LogQL query on entries. It works out which labels the later stages and the
// consumer read, and loads and extracts only those.
package pipeline

import (
	"fmt"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/logql/linetemplate"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/sched/checkpoint"
	"ringlog/internal/textsearch"
)

// stage transforms s, and reports whether the entry is kept. A stage may own buffers, so it serves one goroutine.
type stage func(s *state) bool

// stageFactory is a compiled stage. It returns an instance that produces at least the labels of needed.
type stageFactory func(needed projection) stage

// newSharedFactory returns the factory of a stage that has no buffers and does not depend on the projection.
func newSharedFactory(instance stage) stageFactory { return func(projection) stage { return instance } }

// compiledStage is a stage with its effect on the demand.
type compiledStage struct {
	newInstance stageFactory
	// addInputs turns the demand after the stage into the demand before it.
	addInputs func(*demand)
	// isFilter is true if the stage can drop an entry, and onlyExtracts if it has no effect but to add labels.
	isFilter, onlyExtracts bool
	// onlyTests is true if the stage reads only labels, and sets none but the error labels. onlyDropsErrors is true if it has
	// no effect on an entry without those. setsValue is true for unwrap.
	onlyTests, onlyDropsErrors, setsValue bool
	// testNumber may be nil.
	testNumber *numberTest
	// equalities lists labels that every entry has if it passes the stage.
	equalities []block.RequiredLabel
	// isParser is also true for unpack, which replaces the line.
	isParser bool
	// parser is nil unless isParser is true.
	parser *syntax.Parser
	// canFail is true for a parser that may set an error. testShape is nil unless a parser can run on shapes.
	canFail   bool
	testShape shapeTest
	// testsError is true for a label filter that compares an error label with a text.
	testsError bool
	// neverSelectsErrors is true for a label filter that keeps an entry with an error only if it would keep it without.
	neverSelectsErrors bool
	// labelExpansion bounds the bytes of labels that a parser adds for each byte of the line, apart from the names of one
	// that flattensJSON.
	labelExpansion int
	flattensJSON   bool
	// extractionCount bounds the named extractions and groups of a parser, each of which may copy the whole line.
	extractionCount int
	// templates are those of line_format and label_format, with nil for a rename.
	templates []*linetemplate.Template
	// index is that in Pipeline.stages. It is set by plan.
	index int
	// newReducer may be nil even if testShape is not.
	newReducer func(*shapeParser) pieceReducer
	// isUnpack is true for unpack, and formatsLine for line_format. lineFilter is set for a filter on a line that may have changed.
	isUnpack, formatsLine bool
	lineFilter            *lineFilter
	// terms holds the operands of a label filter that is a junction.
	terms []compiledStage
	isOr  bool
}

// numberTest is a stage for an entry whose one input label is a number below 2^53.
type numberTest struct {
	threshold float64
	// isKept holds the result for a number below, at and above threshold.
	isKept [3]bool
}

// affectsOnlyLabels reports whether, for the demand after, the stage has no effect but to add labels.
func (s *compiledStage) affectsOnlyLabels(after *demand) bool {
	return s.onlyExtracts || s.isParser && !after.line
}

// Pipeline is a compiled selector and its stages. Apart from SetCurrentTime, it is immutable and safe for concurrent use.
type Pipeline struct {
	selector model.Selector
	// lineFilters are the line filters that see the stored line. They run before all other stages.
	lineFilters []*lineFilter
	requirement textsearch.Requirement
	stages      []compiledStage
	// output is what the consumer reads.
	output demand
	// sampling is nil for a log query.
	sampling *Sampling
}

// Columns says which parts of an entry a pipeline reads, besides Timestamp and Level.
type Columns struct {
	Lines bool
	// AllMetadata is true if any metadata affects the result. Otherwise only the names in MetadataNames do.
	AllMetadata   bool
	MetadataNames []string
}

// Compile compiles a log query.
func Compile(query *syntax.LogQuery) (*Pipeline, error) {
	p := &Pipeline{selector: query.Selector.Simplify(), output: demand{allLabels: true, line: true}}
	seesStoredLine := true
	for _, node := range combineStages(query.Stages) {
		var err error
		if filter, isLineFilter := node.(*syntax.LineFilter); isLineFilter {
			err = p.addLineFilter(filter, seesStoredLine)
		} else {
			var compiled compiledStage
			compiled, err = compileStage(node)
			p.stages = append(p.stages, compiled)
		}
		if err != nil {
			return nil, newCompileError(node, err)
		}
		seesStoredLine = seesStoredLine && !replacesLine(node)
	}
	return p, nil
}

func newCompileError(node syntax.Node, err error) error {
	return fmt.Errorf("invalid stage %.200s: %w", syntax.Format(node), err)
}

func (p *Pipeline) addLineFilter(node *syntax.LineFilter, seesStoredLine bool) error {
	filter, err := compileLineFilter(node)
	switch {
	case err != nil || filter.keepsEveryLine:
	case seesStoredLine:
		p.lineFilters = append(p.lineFilters, filter)
		if !filter.negated {
			p.requirement = textsearch.RequireAll(p.requirement, filter.requirement)
		}
	default:
		p.stages = append(p.stages, compiledStage{
			newInstance: newSharedFactory(func(s *state) bool { return filter.match(s.line, s.checkpoints) }),
			addInputs:   (*demand).addLine,
			isFilter:    true,
			lineFilter:  filter,
		})
	}
	return err
}

func replacesLine(node syntax.Stage) bool {
	switch node := node.(type) {
	case syntax.LineFormat, syntax.Decolorize:
		return true
	case *syntax.Parser:
		return node.Type == syntax.ParserUnpack
	}
	return false
}

func compileStage(node syntax.Stage) (compiledStage, error) {
	switch node := node.(type) {
	case *syntax.Parser:
		return compileParser(node)
	case syntax.LineFormat:
		return compileLineFormat(string(node))
	case *syntax.LabelFormat:
		return compileLabelFormat(node)
	case *syntax.LabelSelection:
		return compileLabelSelection(node), nil
	case syntax.LabelFilter:
		return compileLabelFilter(node)
	default:
		return compiledStage{newInstance: newSharedFactory(decolorize), addInputs: (*demand).addLine}, nil
	}
}

// Selector returns the stream selector. Processors and samplers do not apply it.
func (p *Pipeline) Selector() model.Selector { return p.selector }

// Columns returns the parts of an entry that the query's result depends on.
func (p *Pipeline) Columns() Columns {
	columns := p.getColumns(p.output)
	columns.Lines = columns.Lines || len(p.lineFilters) > 0
	return columns
}

// FiltersByLevel reports whether the level of an entry can decide whether the pipeline keeps it.
func (p *Pipeline) FiltersByLevel() bool {
	input := p.plan(demand{}, func(compiledStage, *demand) {})
	return new(input.getProjection()).includes(levelName)
}

// getColumns returns the parts of an entry that output depends on, apart from p.lineFilters.
func (p *Pipeline) getColumns(output demand) Columns {
	input := p.plan(output, func(compiledStage, *demand) {})
	// Metadata with the name of a stream label is visible only under another name.
	isHidden := func(name string) bool { return p.isStreamLabel(name) && !input.names[name+model.CollisionSuffix] }
	return Columns{
		Lines:         input.line,
		AllMetadata:   input.allLabels,
		MetadataNames: slices.DeleteFunc(input.getProjection().withoutLevel(), isHidden),
	}
}

// isStreamLabel reports whether every selected stream has the label name. A push always adds service_name.
func (p *Pipeline) isStreamLabel(name string) bool {
	return name == model.ServiceNameLabel || slices.ContainsFunc(p.selector, func(matcher model.Matcher) bool {
		return matcher.Name == name && !matcher.Matches(nil)
	})
}

// plan visits the stages that affect output, from last to first, each with the demand that follows it. It returns
// the demand on the stored entry.
func (p *Pipeline) plan(output demand, visit func(compiledStage, *demand)) demand {
	current := output.clone()
	for index, compiled := range slices.Backward(p.stages) {
		if compiled.index = index; compiled.affects(&current) {
			visit(compiled, &current)
			compiled.addInputs(&current)
		}
	}
	return current
}

// affects reports whether s can drop an entry, or change what after reads.
func (s *compiledStage) affects(after *demand) bool {
	switch {
	case s.affectsOnlyLabels(after):
		return after.readsParsedLabels()
	case s.formatsLine:
		return after.line || after.readsErrorLabels() || after.failsOnError
	}
	return s.isFilter || !after.isEmpty()
}

// program is an instance of a pipeline for one goroutine and one demand.
type program struct {
	lineFilters   []*lineFilter
	loader        loader
	stages        []stage
	state         state
	variesByEntry bool
	// limitCheck is nil unless a filter must see whether the labels exceed their limit.
	limitCheck *limitCheck
	// extractsAll is true if each parser produces all its labels. exceedingIndex is the result of limitCheck for the current entry.
	extractsAll    bool
	exceedingIndex int
	// compiled has an element for each of stages.
	compiled []compiledStage
}

func (p *Pipeline) newProgram(output demand) *program {
	result := &program{lineFilters: p.lineFilters, limitCheck: p.newLimitCheck(), extractsAll: true, exceedingIndex: noStage}
	input := p.plan(output, func(compiled compiledStage, after *demand) {
		needed := after.getProjection()
		instance := compiled.newInstance(needed)
		result.extractsAll = result.extractsAll && needed.all
		if compiled.affectsOnlyLabels(after) && !after.readsErrorLabels() {
			instance = skipParserIfStored(instance, needed.names)
		}
		result.stages = append(result.stages, instance)
		result.compiled = append(result.compiled, compiled)
	})
	result.extractsAll = result.extractsAll && len(result.stages) == len(p.stages)
	slices.Reverse(result.compiled)
	slices.Reverse(result.stages)
	result.loader, result.variesByEntry = newLoader(input.getProjection()), input.variesByEntry
	return result
}

// skipParserIfStored returns a stage that runs parser unless the entry was stored with all the labels names. The parser
// could set none of them, so its errors do not fail a metric query, just as when the query reads no label at all.
func skipParserIfStored(parser stage, names [][]byte) stage {
	return func(s *state) bool {
		for _, name := range names {
			if found := s.find(name); found == nil || !found.isStored {
				return parser(s)
			}
		}
		return true
	}
}

// SetCheckpoint makes the stages call yield at short intervals, even within one line. After an error of yield, which Err
// returns, their results are void.
func (p *program) SetCheckpoint(yield func() error) {
	p.state.checkpoints = checkpoint.NewCounter(yield)
}

// Err returns the first error of the checkpoint function.
func (p *program) Err() error { return p.state.checkpoints.Err() }

func (p *program) matchLine(line []byte) bool {
	return matchAll(p.lineFilters, line, p.state.checkpoints)
}

// runStages runs everything but lineFilters, and leaves the result in p.state. As with other errors, an entry whose labels
// exceed the limit is kept, unless a filter drops it for that error.
func (p *program) runStages(entry *model.Entry) bool {
	p.loader.load(&p.state, entry)
	if p.limitCheck != nil {
		return p.runWithLimitCheck(entry)
	}
	return runAll(p.stages, &p.state)
}

func runAll(stages []stage, s *state) bool {
	for _, run := range stages {
		if s.checkpoints.AddWork(len(s.line)) != nil || !run(s) {
			return false
		}
		if s.isOverLimit() {
			break
		}
	}
	return true
}
