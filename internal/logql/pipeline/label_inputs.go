package pipeline

import (
	"maps"
	"slices"
)

// GetLabelNames returns the stream labels that the stages and their consumer read, unless Columns has AllMetadata.
func (p *Pipeline) GetLabelNames() []string {
	return slices.Sorted(maps.Keys(p.plan(p.output, func(compiledStage, *demand) {}).names))
}

// ReadsOnlyLabelsAndLength is ReadsOnlyLabels, except that the value of a sample may be the length of the stored line.
func (p *Pipeline) ReadsOnlyLabelsAndLength() bool {
	return !p.plan(p.output, func(compiledStage, *demand) {}).variesByEntry && len(p.lineFilters) == 0
}
