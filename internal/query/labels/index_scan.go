package labels

import (
	"cmp"
	"context"
	"math"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/query/worker"
)

// batchGrowth is the ratio of the sections in one round trip for heads to those in the previous one.
const batchGrowth = 8

// partialSection lists the blocks of a section for which the index does not suffice.
type partialSection struct {
	objectKey string
	// index is nil unless it has the projection of blocks.
	index  *block.Index
	blocks []block.Info
}

// scanSections answers from the indexes for the blocks that are selected entirely. Of the other blocks it reads the heads,
// unless the index shows that they have nothing that the answer lacks.
func (s *valueScan) scanSections(ctx context.Context, scanner *block.Scanner) error {
	selectors := relaxSelectors(s.selectors)
	var sections []partialSection
	err := s.task.VisitIndexes(ctx, func(index *block.Index) bool {
		return s.parameters.Projection == projectLabelValue && !index.HasLabelValues(s.parameters.LabelName) ||
			slices.ContainsFunc(selectors, func(selector model.Selector) bool { return index.NeedsPostings(block.ScanOptions{Selector: selector}) })
	}, func(position int, index *block.Index) error {
		whole, partial := s.divideBlocks(s.task.Sections[position].Key, index, selectors)
		s.addWholeBlocks(index, whole)
		if len(partial) > 0 {
			section := partialSection{objectKey: s.task.Sections[position].Key, blocks: partial}
			if s.hasProjection(index) && s.task.TryRetainIndex(index) {
				section.index = index
			} else {
				worker.ShortenKeys(index, partial)
			}
			sections = append(sections, section)
		}
		return cmp.Or(s.checkpoints.Err(), s.task.ReserveResult(s.size))
	})
	if err != nil {
		return err
	}
	batchSize := len(sections)
	if s.listsLabels() {
		batchSize = batchGrowth
	}
	for ; len(sections) > 0 && err == nil; batchSize *= batchGrowth {
		batch := sections[:min(batchSize, len(sections))]
		sections = sections[len(batch):]
		err = cmp.Or(scanner.ScanBlocks(s.listNeededBlocks(batch), s.task.NewFetchFunc(ctx), s.AddRows), s.checkpoints.Err())
	}
	return err
}

func (s *valueScan) listNeededBlocks(sections []partialSection) (refs []block.Ref) {
	isNew := func(value string) bool {
		_, isKnown := s.values[value]
		return s.checkpoints.AddWork(len(value)) == nil && !isKnown
	}
	for _, section := range sections {
		if section.index != nil && !slices.ContainsFunc(s.listIndexedLabels(section.index, section.blocks), isNew) {
			continue
		}
		for position := range section.blocks {
			refs = append(refs, block.Ref{Object: section.objectKey, Info: &section.blocks[position]})
		}
	}
	return refs
}

// divideBlocks returns the selected blocks of index, by whether the index says as much about them as their heads do.
func (s *valueScan) divideBlocks(objectKey string, index *block.Index, relaxed []model.Selector) (whole, partial []block.Info) {
	blocks := index.GetBlocks()
	hasMatch, hasOnlyMatches := make([]bool, len(blocks)), make([]bool, len(blocks))
	for _, selector := range relaxed {
		options := s.parameters.Cell.NewScanOptions(selector)
		options.Checkpoint = func() error { return s.checkpoints.AddWork(math.MaxInt32) } // The counter keeps the error.
		index.MarkMatches(options, hasMatch, hasOnlyMatches)
	}
	for position := range blocks {
		if info := &blocks[position]; hasOnlyMatches[position] && len(relaxed) == len(s.selectors) && s.canUseIndex(index, info) &&
			!s.task.HasDeletions(objectKey, info.TimeRange) {
			whole = append(whole, *info)
		} else if hasMatch[position] {
			partial = append(partial, *info)
		}
	}
	return whole, partial
}

func (s *valueScan) listsLabels() bool {
	return s.parameters.Projection == projectLabelNames || s.parameters.Projection == projectLabelValue
}

// hasProjection reports whether the query lists labels, and index has those.
func (s *valueScan) hasProjection(index *block.Index) bool {
	return s.parameters.Projection == projectLabelNames && index.HasLabelNames() ||
		s.parameters.Projection == projectLabelValue && index.HasLabelValues(s.parameters.LabelName)
}

// listIndexedLabels returns the projection of all streams of blocks. It requires hasProjection.
func (s *valueScan) listIndexedLabels(index *block.Index, blocks []block.Info) []string {
	if s.parameters.Projection == projectLabelNames {
		return index.GetLabelNames(blocks)
	}
	return index.GetLabelValues(s.parameters.LabelName, blocks)
}

// canUseIndex reports whether the index has the projection of a block whose streams all match.
func (s *valueScan) canUseIndex(index *block.Index, info *block.Info) bool {
	if !s.parameters.Cell.TimeRange.ContainsRange(info.TimeRange) {
		return false
	}
	if s.listsLabels() {
		return s.hasProjection(index)
	}
	volume := &s.parameters.Volume
	_, hasOneService := info.GetService()
	isOneSeries := slices.Equal(info.FirstKey, info.LastKey) ||
		hasOneService && slices.Equal(volume.Grouping.LabelNames, []string{model.ServiceNameLabel})
	return isOneSeries && volume.Intervals.GetIndex(info.TimeRange.Min) == volume.Intervals.GetIndex(info.TimeRange.Max)
}

// addWholeBlocks adds the projection of blocks that satisfy canUseIndex.
func (s *valueScan) addWholeBlocks(index *block.Index, blocks []block.Info) {
	if s.listsLabels() && len(blocks) > 0 {
		s.addValues(s.listIndexedLabels(index, blocks))
		return
	}
	for _, info := range blocks {
		s.stats.BlockCount++
		s.addStream(block.StreamStats{Key: info.FirstKey, TimeRange: info.TimeRange, EntryCount: info.EntryCount, RawBytes: info.RawBytes})
	}
}
