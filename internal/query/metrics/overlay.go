package metrics

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/query/deduplicate"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/recovery"
)

// overlay is the sources of a snapshot that overlap a cell and are not in the base.
type overlay struct {
	cell    wire.Cell
	shard   deduplicate.Shard
	listed  *snapshot.Snapshot
	sources []plan.Source
}

// cellSizeError means that a cell must be replaced by its halves, each with its shard.
type cellSizeError struct {
	halves [2]wire.Cell
	shards [2]deduplicate.Shard
}

func (*cellSizeError) Error() string { return "the cell has too many entries" }

// aggregateOverlay adds the distinct entries of whole that the base lacks.
func (l *leafQuery) aggregateOverlay(ctx context.Context, whole overlay) error {
	if len(whole.sources) == 0 {
		return nil
	}
	c := &cellQuery{leafQuery: l, overlay: whole}
	// Only a scan tells how many entries the query selects. A cut that few sources span costs less than finding out.
	halves, spanningCount := whole.halveTime()
	shards := [2]deduplicate.Shard{whole.shard, whole.shard}
	if entryCount := plan.CountEntries(whole.sources); entryCount*deduplicate.FingerprintBytes <= l.CellBytes || spanningCount > entryCount/8 {
		err := c.aggregateCell(ctx)
		tooLarge, mustDivide := errors.AsType[*cellSizeError](err)
		if !mustDivide {
			return err
		}
		halves, shards = tooLarge.halves, tooLarge.shards
	}
	group, ctx := recovery.NewGroup(ctx)
	for index, half := range halves {
		part := c.restrictTo(half, shards[index])
		group.Go(func() error { return l.aggregateOverlay(ctx, part) })
	}
	return group.Wait()
}

// getOccupiedCell returns the part of the cell within the time range of the sources.
func (o overlay) getOccupiedCell() wire.Cell {
	return wire.Cell{Keys: o.cell.Keys, TimeRange: plan.GetTimeRange(o.sources).Intersect(o.cell.TimeRange)}
}

func (o overlay) restrictTo(cell wire.Cell, shard deduplicate.Shard) overlay {
	return overlay{cell, shard, o.listed, selectSources(o.sources, cell)}
}

// selectSources returns the sources whose bounds overlap cell.
func selectSources(sources []plan.Source, cell wire.Cell) (selected []plan.Source) {
	for _, source := range sources {
		section := source.Section
		if source.GetTimeRange().Overlaps(cell.TimeRange) &&
			(section == nil || section.Object == nil || cell.OverlapsKeys(section.Object.MinKey, section.Object.MaxKey)) {
			selected = append(selected, source)
		}
	}
	return selected
}

// halveCell cuts the cell by time if few sources span the cut, since those are scanned for both halves. Otherwise it cuts at
// middleKey, which lies in the cell. It fails if the cell has one timestamp and one key.
func (o overlay) halveCell(middleKey model.StreamKey) (halves [2]wire.Cell, isDivisible bool) {
	if bytes.Equal(middleKey, o.cell.Keys.From) {
		middleKey = append(slices.Clip(middleKey), 0)
	}
	halves, spanningCount := o.halveTime()
	if o.cell.Keys.Contains(middleKey) && spanningCount > plan.CountEntries(o.sources)/2 {
		halves = [2]wire.Cell{o.cell, o.cell}
		halves[0].Keys.To = middleKey
		halves[1].Keys.From = middleKey
		return halves, true
	}
	return halves, spanningCount < math.MaxInt64
}

// halveTime also returns the number of entries of the sources that are in both halves, or math.MaxInt64 if all entries of the
// cell have one timestamp.
func (o overlay) halveTime() (halves [2]wire.Cell, spanningCount int64) {
	occupied := o.getOccupiedCell().TimeRange
	if occupied.Min >= occupied.Max {
		return halves, math.MaxInt64
	}
	cut := occupied.Min + int64(uint64(occupied.Max-occupied.Min)/2)
	halves = [2]wire.Cell{o.cell, o.cell}
	halves[0].TimeRange.Max = cut
	halves[1].TimeRange.Min = cut + 1
	for _, source := range o.sources {
		if timeRange := source.GetTimeRange(); timeRange.Min <= cut && cut < timeRange.Max {
			spanningCount += source.GetEntryCount()
		}
	}
	return halves, spanningCount
}
