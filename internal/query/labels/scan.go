package labels

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/worker"
)

// valueScan computes a projection on a worker.
type valueScan struct {
	valueSet
	task       *worker.Task
	parameters *valueParameters
	options    block.ScanOptions
	buffer     []byte
}

func collectValues(ctx context.Context, task *worker.Task, parameters *valueParameters) (valueResult, error) {
	selector, err := logql.ParseSelector(parameters.Selector)
	if err != nil {
		return valueResult{}, err
	}
	scan := &valueScan{valueSet: newValueSet(), task: task, parameters: parameters, options: parameters.Cell.NewScanOptions(selector)}
	for index := 0; err == nil && index < len(task.Records); index++ {
		err = task.VisitRecord(ctx, index, func(record []byte) error {
			entryCount := scan.stats.EntryCount
			err := scan.scanHeads(ctx, block.NewRecordSource(record))
			scan.stats.BlockCount += min(scan.stats.EntryCount-entryCount, 1)
			return err
		})
	}
	if err == nil {
		err = scan.scanSections(ctx)
	}
	return scan.getResult(), err
}

// scanSections answers from the indexes for the blocks that are selected entirely, and from the heads for the others.
func (s *valueScan) scanSections(ctx context.Context) error {
	indexes, err := s.task.LoadIndexes(ctx, func(index *block.Index) bool {
		return index.NeedsPostings(s.options) || s.parameters.Projection == projectLabelValue && !index.HasLabelValues(s.parameters.LabelName)
	})
	if err != nil {
		return err
	}
	var partlySelected []block.Ref
	for position, index := range indexes {
		var whole []block.Info
		for _, info := range index.SelectBlocks(s.options) {
			if s.canUseIndex(&info) {
				whole = append(whole, info)
			} else {
				partlySelected = append(partlySelected, block.Ref{Object: s.task.Sections[position].Key, Info: &info})
			}
		}
		s.addWholeBlocks(index, whole)
		if err := cmp.Or(s.task.ReserveResult(s.size), s.task.Checkpoint(ctx)); err != nil {
			return err
		}
	}
	s.stats.BlockCount += int64(len(partlySelected))
	return s.scanHeads(ctx, block.NewRefSource(partlySelected, s.task.NewFetchFunc(ctx)))
}

// canUseIndex reports whether the index says as much about the selected block as its head does.
func (s *valueScan) canUseIndex(info *block.Info) bool {
	// Keys begin with service_name, so a block whose first and last key agree on it has no other service.
	hasOneService := bytes.Equal(info.FirstKey.Get(model.ServiceNameLabel), info.LastKey.Get(model.ServiceNameLabel))
	selector := s.options.Selector
	selectsEveryStream := len(selector) == 0 || hasOneService && selector.Matches(info.FirstKey) &&
		!slices.ContainsFunc(selector, func(matcher model.Matcher) bool { return matcher.Name != model.ServiceNameLabel })
	if !selectsEveryStream || s.options.TimeRange.Intersect(info.TimeRange) != info.TimeRange {
		return false
	}
	if volume := &s.parameters.Volume; s.parameters.Projection == projectVolume {
		return hasOneService && slices.Equal(volume.Grouping.LabelNames, []string{model.ServiceNameLabel}) &&
			volume.Intervals.GetIndex(info.TimeRange.Min) == volume.Intervals.GetIndex(info.TimeRange.Max)
	}
	return s.parameters.Projection == projectLabelNames || s.parameters.Projection == projectLabelValue
}

// addWholeBlocks adds the projection of blocks that satisfy canUseIndex.
func (s *valueScan) addWholeBlocks(index *block.Index, blocks []block.Info) {
	switch {
	case len(blocks) == 0:
	case s.parameters.Projection == projectLabelNames:
		s.addValues(index.GetLabelNames(blocks))
	case s.parameters.Projection == projectLabelValue:
		s.addValues(index.GetLabelValues(s.parameters.LabelName, blocks))
	default:
		for _, info := range blocks {
			s.addVolume(block.StreamStats{Key: info.FirstKey, TimeRange: info.TimeRange, RawBytes: info.RawBytes})
		}
	}
}

func (s *valueScan) scanHeads(ctx context.Context, source block.Source) error {
	return block.VisitStreams(source, s.options, s.parameters.Volume.Intervals, func(stream block.StreamStats) error {
		return cmp.Or(s.addStream(stream), s.task.Checkpoint(ctx))
	})
}

func (s *valueScan) addStream(stream block.StreamStats) error {
	s.stats.EntryCount += stream.EntryCount
	s.stats.RawBytes += stream.RawBytes
	s.task.AddScanStats(block.Stats{LinesProcessed: stream.EntryCount})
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
		s.addVolume(stream)
	}
	return s.task.ReserveResult(s.size)
}
