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
	// lineFilters omits those that the line filter of the scan decides.
	lineFilters []*lineFilter
	// leading holds the first stages, as long as they only extract or test labels. remaining holds the others.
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
	plan := &columnPlan{lineFilters: slices.DeleteFunc(slices.Clone(p.lineFilters), p.isDecidedByScan)}
	plan.remainingInput = p.plan(output, func(compiled compiledStage, after *demand) {
		plan.remaining = append(plan.remaining, plannedStage{compiled, after.clone()})
	})
	slices.Reverse(plan.remaining)
	for len(plan.remaining) > 0 && len(plan.leading) < maxLeadingStages {
		next := plan.remaining[0]
		if !next.onlyExtracts && !next.onlyDropsErrors && (!next.onlyTests || !plan.addLabels(next.getInputs())) {
			break
		}
		plan.leading = append(plan.leading, next)
		plan.remaining = plan.remaining[1:]
		plan.remainingInput = next.after
	}
	plan.maxLineBytes, plan.defersLongLines = p.boundFilteredLineBytes()
	plan.isRemainingColumnar = !plan.remainingInput.variesByEntry && plan.addLabels(plan.remainingInput)
	return plan
}

func (p *Pipeline) isDecidedByScan(filter *lineFilter) bool {
	return filter.isLiteral && !filter.negated && slices.ContainsFunc(p.requirement, func(clause textsearch.Clause) bool {
		return slices.Equal(clause, filter.requirement[0])
	})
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
func (c *columnPlan) listEqualities() (stored, parsed []model.Label) {
	followsParser := false
	for _, planned := range c.leading {
		followsParser = followsParser || planned.onlyExtracts
		if followsParser {
			parsed = append(parsed, planned.equalities...)
		} else {
			stored = append(stored, planned.equalities...)
		}
	}
	return stored, parsed
}

// NewScanOptions returns the options of a scan whose rows go to Processor.FilterRows or Sampler.SampleRows. They serve one
// goroutine.
func (p *Pipeline) NewScanOptions(keys block.KeyRange, timeRange model.TimeRange) block.ScanOptions {
	options := block.ScanOptions{Selector: p.selector, KeyRange: keys, TimeRange: timeRange}
	if len(p.requirement) > 0 {
		options.LineFilter = textsearch.NewBlockFilter(p.requirement)
	}
	output := p.output
	if p.sampling == nil {
		output = demand{}
	}
	plan := p.planColumns(output)
	stored, parsed := plan.listEqualities()
	options.MetadataEquals = stored
	options.NeedsSizes = p.sampling != nil && p.sampling.CountsBytes || p.newLimitCheck() != nil || plan.defersLongLines
	if p.sampling == nil && len(parsed) == 0 {
		// A log query probably returns rows of each block that the scan visits.
		return options
	}
	columns := p.getColumns(output)
	options.SkipIdentity = true
	options.SkipMetadata = !columns.AllMetadata
	options.MetadataColumns = columns.MetadataNames
	options.SkipLines = !plan.remainingInput.variesByEntry && !slices.ContainsFunc(plan.lineFilters, (*lineFilter).needsLine)
	for _, planned := range plan.leading {
		options.NeedsFields = options.NeedsFields || planned.testShape != nil
		options.SkipLines = options.SkipLines && (!planned.onlyExtracts || planned.testShape != nil)
	}
	// The search for an ID rejects most blocks before their fields are read.
	options.NeedsFields = options.NeedsFields &&
		!slices.ContainsFunc(parsed, func(label model.Label) bool { return len(label.Value) >= minSearchedValueBytes })
	return options
}
