package querier

import (
	"bytes"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/model"
)

// valueScan computes a projection on a worker or record holder.
type valueScan struct {
	valueSet
	task       *task
	parameters *valueParameters
	options    block.ScanOptions
	buffer     []byte
}

// headBatchBytes bounds the heads that a valueScan holds at once.
const headBatchBytes = 2 << 20

func (t *task) collectValues(ctx context.Context, parameters *valueParameters) (valueResult, error) {
	selector, err := logql.ParseSelector(parameters.Selector)
	if err != nil {
		return valueResult{}, err
	}
	scan := &valueScan{
		valueSet: newValueSet(), task: t, parameters: parameters,
		options: block.ScanOptions{Selector: selector, KeyRange: parameters.Cell.Keys, TimeRange: parameters.Cell.TimeRange},
	}
	if parameters.Records != nil {
		err = t.visitRecords(ctx, parameters.Records, block.DefaultBlockBytes, false, func(record []byte) error {
			entryCount := scan.stats.EntryCount
			err := block.VisitStreams(block.NewRecordSource(record), scan.options, parameters.Volume.Intervals, scan.addStream)
			scan.stats.BlockCount += min(scan.stats.EntryCount-entryCount, 1)
			return err
		})
	} else {
		err = scan.scanSections(ctx)
	}
	return scan.getResult(), err
}

// scanSections answers from the indexes for the blocks that are selected entirely, and from the heads for the others.
func (s *valueScan) scanSections(ctx context.Context) error {
	t, parameters := s.task, s.parameters
	indexes, err := t.loadIndexes(ctx, parameters.Sections, headBatchBytes)
	if err != nil {
		return err
	}
	var partlySelected []objectBlocks
	for position, index := range indexes {
		var whole, partial []block.Info
		for _, info := range index.SelectBlocks(s.options) {
			if s.canUseIndex(&info) {
				whole = append(whole, info)
			} else {
				partial = append(partial, info)
			}
		}
		s.addWholeBlocks(index, whole)
		partlySelected = append(partlySelected, objectBlocks{parameters.Sections[position].Key, partial})
		if err := t.slot.Checkpoint(ctx); err != nil {
			return err
		}
	}
	describe := func(selected selectedBlock) (struct{}, int64) { return struct{}{}, selected.info.Head.Length }
	for _, grouped := range makeBatches(flattenBlocks(partlySelected), headBatchBytes, describe) {
		if err := s.scanHeads(ctx, groupBlocks(grouped.items)); err != nil {
			return err
		}
		s.stats.BlockCount += int64(len(grouped.items))
	}
	return nil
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

func (s *valueScan) scanHeads(ctx context.Context, objects []objectBlocks) error {
	reader := s.task.newBlockReader()
	reads, _ := listPartReads(objects, false)
	err := s.task.slot.RunBlocking(ctx, func() error { return reader.fetchParts(ctx, reads) })
	for index := 0; err == nil && index < len(objects); index++ {
		err = reader.explainError(block.VisitStreams(reader.newSource(ctx, objects[index]), s.options, s.parameters.Volume.Intervals, s.addStream))
	}
	return err
}

func (s *valueScan) addStream(stream block.StreamStats) error {
	s.stats.EntryCount += stream.EntryCount
	s.stats.RawBytes += stream.RawBytes
	s.task.scanned.ProcessedLines += stream.EntryCount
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
	if s.size > s.task.getMaxResultBytes() {
		return s.task.newResultTooLargeError()
	}
	return nil
}
