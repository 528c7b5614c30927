package pipeline

import (
	"maps"
	"slices"
)

// GetLabelNames returns the stream labels that the stages and their consumer read, unless Columns has AllMetadata.
func (p *Pipeline) GetLabelNames() []string {
	return slices.Sorted(maps.Keys(p.plan(p.output, func(compiledStage, *demand) {}).names))
}

// LineUse says how much of each line a pipeline needs.
type LineUse uint8

const (
	// LineUnused means that the result for an entry depends only on its stream, level and metadata.
	LineUnused LineUse = iota
	// LineSearched means that it also depends on the length of the line, or on the literals that the line contains.
	LineSearched
	// LineRead means that the stages parse or transform the line, or read the timestamp.
	LineRead
)

// GetLineUse returns how much of each line the stages and their consumer need.
func (p *Pipeline) GetLineUse() LineUse {
	switch input := p.plan(p.output, func(compiledStage, *demand) {}); {
	case input.variesByEntry || slices.ContainsFunc(p.lineFilters, (*lineFilter).needsLine):
		return LineRead
	case input.line || len(p.lineFilters) > 0:
		return LineSearched
	}
	return LineUnused
}

// KeepsAllEntries reports whether p has no filter.
func (p *Pipeline) KeepsAllEntries() bool {
	return len(p.lineFilters) == 0 && !slices.ContainsFunc(p.stages, func(compiled compiledStage) bool { return compiled.isFilter })
}
