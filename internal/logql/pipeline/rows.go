package pipeline

import (
	"cmp"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

// FilterRows deselects the rows that do not match. rows must come from a scan with the options of NewScanOptions.
func (p *Processor) FilterRows(rows *block.Rows) error {
	if p.predicate == nil {
		p.predicate = p.pipeline.newPredicate(demand{}, p.filter)
	}
	columnar := p.predicate
	if len(columnar.steps)+len(columnar.remaining) == 0 {
		return nil
	}
	err := columnar.runSteps(rows)
	if err == nil && len(columnar.accepted) > 0 && len(columnar.remaining) > 0 {
		_, err = columnar.evaluateClasses(columnar.remainingColumns, func(row uint32) outcome {
			return outcome{decision: columnar.runRemaining(&columnar.state, row)}
		})
	}
	if err != nil {
		return err
	}
	return columnar.resolveDeferred(func(_ uint32, entry *model.Entry) (bool, error) {
		return len(p.filter.stages) == 0 || p.filter.runStages(entry), nil
	})
}

// Samples holds a sample for each selected row of a block.
type Samples[Series any] struct {
	// Rows lists the selected rows in order.
	Rows []uint32
	// Series may have duplicates. SeriesIndexes holds an index in it for each row.
	Series        []*Series
	SeriesIndexes []uint32
	// Values has an element for each row with Unwrap or CountsBytes, and is otherwise empty.
	Values []float64
}

func (s *Sampler[Series]) ensurePredicate() *predicate {
	if s.predicate == nil {
		s.predicate = s.pipeline.newPredicate(s.pipeline.output, s.program)
	}
	return s.predicate
}

// IsDecidedByHead reports whether SampleLevel gives the series of all rows, which come from a scan as for SampleRows.
func (s *Sampler[Series]) IsDecidedByHead(rows *block.Rows) bool {
	input := &s.ensurePredicate().deferredInput
	readsMetadata := input.AllMetadata && rows.HasMetadata() || slices.ContainsFunc(input.MetadataNames, func(name string) bool {
		return rows.MayHaveMetadata(name) && (slices.Contains(input.MetadataNames, name+model.CollisionSuffix) || !hasStreamLabel(rows, name))
	})
	return !s.variesByEntry && len(s.predicate.plan.lineFilters)+len(s.predicate.plan.foldingFilters) == 0 && !readsMetadata
}

// ReadsLevel reports whether the series of an entry may depend on its level.
func (s *Sampler[Series]) ReadsLevel() bool { return s.loader.needsLevel }

// SampleRows deselects the rows that give no sample, and returns the samples of the others, which are valid until the next
// call. rows must come from a scan with the options of NewScanOptions.
func (s *Sampler[Series]) SampleRows(rows *block.Rows) (*Samples[Series], error) {
	columnar, samples := s.ensurePredicate(), &s.samples
	samples.Series = samples.Series[:0]
	samples.SeriesIndexes = frame.ResizeZeroed(samples.SeriesIndexes, rows.CountRows())
	err := columnar.runSteps(rows)
	if s.countsBytes || s.pipeline.sampling.Unwrap != nil {
		columnar.values = frame.Resize(columnar.values, rows.CountRows())
		samples.Values = columnar.values
	}
	if err == nil && len(columnar.accepted) > 0 {
		err = s.sampleAccepted(rows)
	}
	if err != nil {
		return nil, err
	}
	err = columnar.resolveDeferred(func(row uint32, entry *model.Entry) (bool, error) {
		series, value, err := s.sampleMatch(entry)
		if series != nil {
			samples.SeriesIndexes[row] = samples.addSeries(series)
		}
		if len(samples.Values) > 0 {
			samples.Values[row] = value
		}
		return series != nil, err
	})
	samples.Rows = columnar.listSelected()
	return samples, err
}

func (s *Samples[Series]) addSeries(series *Series) (index uint32) {
	const maxComparisons = 16
	for index := max(len(s.Series)-maxComparisons, 0); index < len(s.Series); index++ {
		if s.Series[index] == series {
			return uint32(index)
		}
	}
	s.Series = append(s.Series, series)
	return uint32(len(s.Series) - 1)
}

func (s *Sampler[Series]) sampleAccepted(rows *block.Rows) error {
	columnar, samples := s.predicate, &s.samples
	var resolveErr error
	classes, err := columnar.evaluateClasses(columnar.remainingColumns, func(row uint32) outcome {
		if resolveErr != nil {
			return outcome{decision: decisionDrop}
		}
		result := outcome{decision: columnar.runRemaining(&s.state, row)}
		result.value = s.state.value
		if result.decision == decisionKeep {
			var series *Series
			series, resolveErr = s.resolve(s.encodeSeriesLabels())
			result.seriesIndex = samples.addSeries(series)
		}
		return result
	})
	if err := cmp.Or(err, resolveErr); err != nil {
		return err
	}
	if seriesIndexes, outcomes := samples.SeriesIndexes, columnar.outcomes; len(samples.Series) > 1 {
		for _, row := range columnar.accepted {
			seriesIndexes[row] = outcomes[classes[row]].seriesIndex
		}
	}
	if slices.ContainsFunc(columnar.plan.remaining, func(planned plannedStage) bool { return planned.setsValue }) {
		for _, row := range columnar.accepted {
			samples.Values[row] = columnar.outcomes[classes[row]].value
		}
	}
	if s.countsBytes {
		if err := rows.Load(block.PartSizes); err != nil {
			return err
		}
		for _, row := range columnar.accepted {
			samples.Values[row] = float64(rows.GetLineBytes(row))
		}
	}
	return nil
}
