package querier

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/status"
)

const (
	// timelineEntryBytes approximates the memory for each entry while a timeline is built.
	timelineEntryBytes = 24
	// maxTimelineLabelBytes bounds the memory of a timeline's series, without their timestamps.
	maxTimelineLabelBytes = 1 << 20
)

// errNeedsCells means that a slice has no timeline, and must be planned like any other region.
var errNeedsCells = errors.New("the slice's timeline cannot be built")

type timelineParameters struct {
	Pipeline pipelineName `cbor:"1,keyasint"`
	Steps    logql.Steps  `cbor:"2,keyasint"`
	Slices   []sliceKey   `cbor:"3,keyasint"`
}

// timelineResult is the partial aggregate of the slices that were cached, and their first timestamps.
type timelineResult struct {
	Partial     []byte  `cbor:"1,keyasint"`
	SliceStarts []int64 `cbor:"2,keyasint"`
}

func (t *task) countTimelines(ctx context.Context, parameters *timelineParameters) (result timelineResult, err error) {
	_, leaf, err := parameters.Pipeline.parse()
	if err == nil {
		err = t.acquireCPU(ctx)
	}
	if err != nil {
		return result, err
	}
	partial := leaf.NewPartial(parameters.Steps, t.getLimits(t.newCheckpoint(ctx)))
	for _, slice := range parameters.Slices {
		if timeline, isCached := t.timelines.Get(timelineKey{t.header.Tenant, parameters.Pipeline, slice}); isCached {
			result.SliceStarts = append(result.SliceStarts, slice.TimeRange.Min)
			if err = partial.AddTimeline(timeline); err == nil {
				err = t.slot.Checkpoint(ctx)
			}
			if err != nil {
				return result, err
			}
		}
	}
	result.Partial, err = partial.MarshalBinary()
	return result, err
}

// countSlice adds the timeline of a slice to partial, and caches it.
func (t *task) countSlice(ctx context.Context, parameters *cellParameters, leaf *logql.Leaf, partial *logql.Partial) error {
	timeline, err := t.timelines.Load(ctx, timelineKey{t.header.Tenant, parameters.Pipeline, *parameters.Slice}, func() (*logql.Timeline, int64, error) {
		builder := leaf.NewTimelineBuilder(logql.Limits{MaxBytes: maxTimelineLabelBytes})
		if err := t.countHeads(ctx, parameters, leaf, builder, nil); err != nil {
			return nil, 0, err
		}
		timeline := builder.Finish()
		return timeline, int64(len(parameters.Pipeline.Query)) + timeline.Size(), nil
	})
	switch {
	case err != nil && status.GetCode(err) == status.InvalidArgument:
		// A timeline also covers the entries between the query's windows, which must not fail it or count as series.
		return errNeedsCells
	case err != nil:
		return err
	}
	return partial.AddTimeline(timeline)
}

// countCell adds the entries of a cell to partial. If the leaf reads only stream labels and no entry can have a copy, a
// block of one stream within one pane is counted from the index.
func (t *task) countCell(ctx context.Context, parameters *cellParameters, leaf *logql.Leaf, partial *logql.Partial) error {
	if parameters.MayHaveCopies || !leaf.Pipeline.ReadsOnlyStreamLabels() {
		return t.countHeads(ctx, parameters, leaf, partial, nil)
	}
	var countError error
	err := t.countHeads(ctx, parameters, leaf, partial, func(info block.Info) (isCounted bool) {
		isWithin := parameters.Cell.TimeRange.ContainsRange(info.TimeRange)
		if countError == nil && isWithin && bytes.Equal(info.FirstKey, info.LastKey) && leaf.Pipeline.Selector().Matches(info.FirstKey) {
			isCounted, countError = partial.AddStreamCount(info.FirstKey, info.TimeRange, info.EntryCount)
		}
		if isCounted {
			t.scanned.add(Statistics{ProcessedBytes: info.RawBytes, ProcessedLines: info.EntryCount})
		}
		return isCounted
	})
	return cmp.Or(countError, err)
}

// countHeads counts every entry of a cell from the heads, without merging, and then subtracts the duplicates. See
// openCell for omitBlock.
func (t *task) countHeads(
	ctx context.Context, parameters *cellParameters, leaf *logql.Leaf, counter logql.Counter, omitBlock func(block.Info) bool,
) error {
	options := newScanOptions(leaf.Pipeline, parameters.Cell)
	options.SkipLines, options.SkipMetadata, options.SkipIdentity = true, true, true
	s, err := t.openCell(ctx, parameters, options, omitBlock)
	if err != nil {
		return err
	}
	_, needsMetadata := getNeededColumns(leaf.Pipeline)
	scanned, suspects, err := s.scanHeads(ctx, func(columns block.Columns) error {
		if needsMetadata && columns.HasMetadata {
			return errNeedsBodies
		}
		return counter.AddColumns(columns.Key, columns.Timestamps, columns.Levels)
	})
	t.scanned.add(Statistics{ProcessedBytes: scanned.BytesProcessed, ProcessedLines: scanned.LinesProcessed})
	if err == nil && len(suspects) > 0 {
		// The merge reads entries that are counted already.
		defer func(counted Statistics) { t.scanned = counted }(t.scanned)
		err = s.subtractDuplicates(ctx, suspects, counter)
	}
	return s.reader.explainError(err)
}

// scanHeads passes every copy of each entry to visit, and returns the blocks of newSources that may hold a duplicate.
func (s *cellScan) scanHeads(ctx context.Context, visit func(block.Columns) error) (block.Stats, []block.ScannedBlock, error) {
	scanner := block.NewHeadScanner(s.options, s.parameters.MayHaveCopies)
	defer scanner.Close()
	for _, source := range s.newSources(ctx, s.objects, s.records) {
		err := scanner.Scan(source, visit)
		if err == nil {
			err = s.slot.Checkpoint(ctx)
		}
		if err != nil {
			return block.Stats{}, nil, err
		}
	}
	return scanner.Stats(), scanner.FindSuspects(), nil
}
