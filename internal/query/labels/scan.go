package labels

import (
	"cmp"
	"context"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/worker"
	"ringlog/internal/sched/checkpoint"
)

// valueScan computes a projection on a worker, in one pass for all selectors.
type valueScan struct {
	valueSet
	task       *worker.Task
	parameters *valueParameters
	selectors  []model.Selector
	// union is nil if there is one selector, which the scanner applies.
	union       *selectorSet
	checkpoints *checkpoint.Counter
	buffer      []byte
}

// newValueScan also returns the options of the scan whose rows AddRows takes.
func newValueScan(ctx context.Context, task *worker.Task, parameters *valueParameters) (*valueScan, block.ScanOptions, error) {
	s := &valueScan{
		valueSet: newValueSet(), task: task, parameters: parameters,
		checkpoints: checkpoint.NewCounter(func() error { return task.Checkpoint(ctx) }),
	}
	for _, text := range parameters.Selectors {
		selector, err := logql.ParseCanonicalSelector(text)
		if err := cmp.Or(err, task.Checkpoint(ctx)); err != nil {
			return nil, block.ScanOptions{}, err
		}
		s.selectors = append(s.selectors, selector)
	}
	options := block.ScanOptions{
		KeyRange: parameters.Cell.Keys, TimeRange: parameters.Cell.TimeRange,
		SkipLines: true, SkipMetadata: true, SkipIdentity: true, SkipTimes: !s.needsSizes(), NeedsSizes: s.needsSizes(),
		Checkpoint: func() error { return task.Checkpoint(ctx) },
	}
	if len(s.selectors) == 1 {
		options.Selector = s.selectors[0]
	} else {
		s.union = newSelectorSet(s.selectors, s.checkpoints)
	}
	return s, options, nil
}

func collectValues(ctx context.Context, task *worker.Task, parameters *valueParameters) (valueResult, error) {
	s, options, err := newValueScan(ctx, task, parameters)
	if err != nil {
		return valueResult{}, err
	}
	scanner := task.NewScanner(options)
	defer scanner.Close()
	for index := 0; err == nil && index < len(task.Records); index++ {
		err = task.VisitRecord(ctx, index, func(record []byte) error { return scanner.ScanRecord(record, s.AddRows) })
	}
	if err == nil {
		err = s.scanSections(ctx, scanner)
	}
	task.AddScanStats(block.Stats{LinesProcessed: s.stats.EntryCount})
	return s.getResult(), err
}

func (s *valueScan) needsSizes() bool {
	return s.parameters.hasSums()
}

// AddRows adds the projection of the selected rows, and deselects those that match no selector.
func (s *valueScan) AddRows(rows *block.Rows) (err error) {
	if s.union != nil {
		if err := s.union.keepStreams(rows); err != nil || len(rows.Spans) == 0 {
			return err
		}
	}
	s.stats.BlockCount++
	visit := func(stream block.StreamStats) error {
		s.addStream(stream)
		return cmp.Or(s.task.ReserveResult(s.size), s.checkpoints.AddWork(len(stream.Key)))
	}
	switch {
	case s.needsSizes():
		err = rows.VisitStreams(s.parameters.Volume.Intervals, visit)
	case s.parameters.Projection == projectLabelValue:
		column := rows.GetLabelColumn(s.parameters.LabelName)
		for _, span := range rows.Spans {
			addValue(&s.valueSet, column.Get(span.Stream), 0)
		}
		err = s.task.ReserveResult(s.size)
	default:
		for index := 0; err == nil && index < len(rows.Spans); index++ {
			err = visit(block.StreamStats{Key: rows.GetKey(rows.Spans[index].Stream)})
		}
	}
	return cmp.Or(err, s.checkpoints.AddWork(rows.CountRows()))
}

func (s *valueScan) addStream(stream block.StreamStats) {
	s.stats.EntryCount += stream.EntryCount
	s.stats.RawBytes += stream.RawBytes
	switch s.parameters.Projection {
	case projectLabelNames:
		for name := range stream.Key.All() {
			addValue(&s.valueSet, name, 0)
		}
	case projectLabelValue:
		addValue(&s.valueSet, stream.Key.Get(s.parameters.LabelName), 0)
	case projectKey:
		addValue(&s.valueSet, stream.Key, 0)
	case projectKeyHash:
		addHash(&s.valueSet, streamsSketchName, xxh3.Hash(stream.Key))
	case projectValueHashes:
		for name, value := range stream.Key.All() {
			addHash(&s.valueSet, name, xxh3.Hash(value))
		}
	case projectVolume:
		s.buffer = s.parameters.Volume.addStream(&s.valueSet, s.buffer, stream)
	}
}
