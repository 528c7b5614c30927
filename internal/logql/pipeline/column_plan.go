package pipeline

import (
	"slices"
	"strings"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/textsearch"
)

// maxLeadingStages bounds the memory of a predicate, in which a stage may own a column or a cache of shapes.
const maxLeadingStages = 16

// plannedStage is a stage that affects the output, with the demand that follows it.
type plannedStage struct {
	compiledStage
	after demand
}

// columnPlan divides a pipeline for evaluation on the columns of a block.
type columnPlan struct {
	// lineFilters omits those that the line filter of the scan decides. foldingFilters holds those of them that have fold escapes.
	lineFilters, foldingFilters []*lineFilter
	// leading holds the first stages, as long as they only extract or test labels, or search the stored line. remaining holds the others.
	leading, remaining []plannedStage
	// remainingInput is the demand between the two, and isRemainingColumnar is true if columns can meet it.
	remainingInput      demand
	isRemainingColumnar bool
	// labels lists the labels that are read as columns.
	labels demand
	// If defersLongLines is true, a line over maxLineBytes must be decided by rows, on which its labels may exceed their limit
	// before the first filter runs.
	defersLongLines bool
	maxLineBytes    int
}

func (p *Pipeline) planColumns(output demand) *columnPlan {
	plan := &columnPlan{}
	for _, filter := range p.lineFilters {
		if !p.isDecidedByScan(filter) {
			plan.lineFilters = append(plan.lineFilters, filter)
		} else if filter.foldEscapes != nil {
			plan.foldingFilters = append(plan.foldingFilters, filter)
		}
	}
	plan.remainingInput = p.plan(output, func(compiled compiledStage, after *demand) {
		plan.remaining = append(plan.remaining, plannedStage{compiled, after.clone()})
	})
	slices.Reverse(plan.remaining)
	for len(plan.remaining) > 0 && len(plan.leading) < maxLeadingStages {
		next := plan.remaining[0]
		readsNoLabel := next.isParser || next.onlyDropsErrors || next.lineFilter != nil && next.lineFilter.isLiteral
		if !readsNoLabel && (!next.onlyTests || !plan.addLabels(next.getInputs())) {
			break
		}
		plan.leading = append(plan.leading, next)
		plan.remaining = plan.remaining[1:]
		plan.remainingInput = next.after
	}
	plan.maxLineBytes, plan.defersLongLines = p.boundFilteredLineBytes()
	plan.isRemainingColumnar = readsOnlyLabels(plan.remaining, output) && plan.addLabels(plan.remainingInput)
	return plan
}

// readsOnlyLabels reports whether stages need nothing of an entry but its labels, unless a template fails.
func readsOnlyLabels(stages []plannedStage, output demand) bool {
	isLineFormatted := false
	for _, planned := range stages {
		if inputs := planned.getInputs(); inputs.timestamp || inputs.hasParser || inputs.line && !isLineFormatted {
			return false
		}
		isLineFormatted = isLineFormatted || planned.formatsLine
	}
	return !isLineFormatted || !output.line
}

func (p *Pipeline) isDecidedByScan(filter *lineFilter) bool {
	return filter.isLiteral && !filter.negated && slices.Contains(p.requirement, filter.requirement[0])
}

func (s *compiledStage) getInputs() (inputs demand) {
	s.addInputs(&inputs)
	return inputs
}

// addLabels reports whether columns can hold the labels of inputs. They do not follow the renaming of colliding labels.
func (c *columnPlan) addLabels(inputs demand) bool {
	labels := c.labels.clone()
	for name := range inputs.names {
		if strings.HasSuffix(name, model.CollisionSuffix) {
			return false
		}
		labels.addName(name)
	}
	if inputs.allLabels || labels.allLabels {
		return false
	}
	c.labels = labels
	return true
}

// listEqualities returns the labels that every result has, by whether their filter precedes all parsers.
func (c *columnPlan) listEqualities() (stored, parsed []block.RequiredLabel) {
	followsParser := false
	for _, planned := range c.leading {
		followsParser = followsParser || planned.isParser
		if followsParser {
			parsed = append(parsed, planned.equalities...)
		} else {
			stored = append(stored, planned.equalities...)
		}
	}
	return stored, parsed
}

// needsLines reports whether ordinary rows must be rebuilt.
func (c *columnPlan) needsLines() bool {
	return !c.isRemainingColumnar && c.remainingInput.variesByEntry || slices.ContainsFunc(c.lineFilters, (*lineFilter).needsLine) ||
		slices.ContainsFunc(c.leading, func(planned plannedStage) bool {
			return planned.onlyExtracts && (planned.testShape == nil || !c.isRemainingColumnar)
		})
}

// getScanOutput returns what a scan reads of its rows. That of a log query only filters them.
func (p *Pipeline) getScanOutput() demand {
	if p.sampling == nil {
		return demand{}
	}
	return p.output
}

// IsColumnar reports whether a scan of shredded blocks decides ordinary rows without rebuilding their lines.
func (p *Pipeline) IsColumnar() bool { return !p.planColumns(p.getScanOutput()).needsLines() }

// NewScanOptions returns the options of a scan whose rows go to Processor.FilterRows or Sampler.SampleRows. They serve one
// goroutine.
func (p *Pipeline) NewScanOptions(keys block.KeyRange, timeRange model.TimeRange) block.ScanOptions {
	options := block.ScanOptions{Selector: p.selector, KeyRange: keys, TimeRange: timeRange}
	if len(p.requirement) > 0 {
		options.LineFilter = textsearch.NewBlockFilter(p.requirement)
	}
	output := p.getScanOutput()
	plan := p.planColumns(output)
	stored, parsed := plan.listEqualities()
	options.MetadataEquals = stored
	checksLimit := p.newLimitCheck() != nil || plan.defersLongLines
	options.NeedsSizes = p.sampling != nil && p.sampling.CountsBytes || checksLimit
	if p.sampling == nil && len(parsed) == 0 {
		// A log query probably returns rows of each block that the scan visits.
		return options
	}
	columns := p.getColumns(output)
	options.SkipIdentity = true
	options.SkipMetadata = !columns.AllMetadata
	options.MetadataColumns = columns.MetadataNames
	options.SkipLines = !plan.needsLines()
	// The search for an ID rejects most blocks before their fields are read.
	searchesID := len(parsed) > 0 && findLongestValue(parsed).GetMinValueBytes() >= minSearchedValueBytes
	options.NeedsFields = !searchesID && slices.ContainsFunc(plan.leading, func(planned plannedStage) bool { return planned.testShape != nil })
	// An entry whose labels exceed their limit may be kept without the ID.
	if searchesID && !checksLimit {
		options.ParsedLabel = plan.newParsedLabelTest(findLongestValue(parsed))
	}
	return options
}
