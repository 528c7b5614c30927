package querier

import (
	"bytes"
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
	"ringlog/internal/sched"
)

const (
	// headExpansion approximates the ratio of a decoded head to a stored one.
	headExpansion = 6
	// blockOverheadBytes approximates the memory that locates one block during a scan.
	blockOverheadBytes = 512
)

// cellPlanner divides the scan of one pipeline into disjoint cells.
type cellPlanner struct {
	*query
	pipeline pipelineName
	selector model.Selector
}

func getSectionFootprint(s *snapshot.Section) footprint {
	return footprint{
		firstKey: s.FirstKey, lastKey: s.LastKey, timeRange: s.Summary.TimeRange,
		weight: getScanWeight(s.Summary.EntryCount, s.Summary.RawBytes, true),
	}
}

// divideRegions returns disjoint cells that cover the sources of bounds, each with few enough blocks to plan at once.
func (p *cellPlanner) divideRegions(taken *snapshot.Snapshot, bounds cell) []cell {
	var footprints []footprint
	for _, listed := range taken.Sections {
		footprints = append(footprints, getSectionFootprint(listed))
	}
	for _, record := range taken.Records {
		footprints = append(footprints, footprint{timeRange: record.TimeRange})
	}
	var regions []cell
	for _, region := range newPart(bounds, footprints).divide(p.sizes.regionBytes) {
		regions = append(regions, region.cell)
	}
	return regions
}

// planCells returns disjoint cells that cover the selected entries of bounds, in key order if it has one timestamp.
func (p *cellPlanner) planCells(ctx context.Context, taken *snapshot.Snapshot, bounds cell, withBodies bool) ([]*cellParameters, error) {
	spans, footprints, err := p.listFootprints(ctx, taken, bounds, withBodies)
	if err != nil {
		return nil, err
	}
	whole := newPart(bounds, footprints)
	p.addPlannedWeight(whole.weight)
	// Each worker gets about two cells. More cells use more cores, of which a worker is assumed to have as many as this
	// node, but they also cost more CPU time, so they must be larger.
	workerWeight := whole.weight / int64(2*len(p.workers)+1)
	coreWeight := max(workerWeight/int64(sched.GetCoreCount()), 2*p.sizes.minScanBytes)
	maxWeight := min(max(min(workerWeight, coreWeight), p.sizes.minScanBytes), p.sizes.maxScanBytes)
	var cells []*cellParameters
	for _, divided := range whole.divide(maxWeight) {
		cells = append(cells, p.newCellParameters(taken, spans, divided, withBodies))
	}
	return cells, nil
}

// listFootprints returns the selected spans of bounds, and footprints that index those spans and then taken.Records.
func (p *cellPlanner) listFootprints(
	ctx context.Context, taken *snapshot.Snapshot, bounds cell, withBodies bool,
) ([]*span, []footprint, error) {
	spans, err := p.selectSpans(ctx, taken, bounds, withBodies)
	if err != nil {
		return nil, nil, err
	}
	footprints := make([]footprint, 0, len(spans)+len(taken.Records))
	for index, selected := range spans {
		summary := &selected.Summary
		weight := getScanWeight(summary.EntryCount, summary.RawBytes, withBodies) + summary.Head.Length
		footprints = append(footprints, footprint{summary.FirstKey, summary.LastKey, summary.TimeRange, weight, index})
	}
	for index, record := range taken.Records {
		weight := getScanWeight(record.EntryCount, record.RawBytes, withBodies)
		footprints = append(footprints, footprint{timeRange: record.TimeRange, weight: weight, index: len(spans) + index})
	}
	return spans, footprints, nil
}

// newCellParameters resolves a part of the footprints that listFootprints returned for taken.
func (p *cellPlanner) newCellParameters(taken *snapshot.Snapshot, spans []*span, divided part, withBodies bool) *cellParameters {
	slices.SortFunc(divided.footprints, func(a, b footprint) int { return cmp.Compare(a.index, b.index) })
	planned := &cellParameters{Pipeline: p.pipeline, Cell: divided.cell, WithBodies: withBodies, weight: divided.weight}
	var records []*quorum.ListedRecord
	for _, source := range divided.footprints {
		if source.index < len(spans) {
			planned.Spans = append(planned.Spans, spans[source.index])
		} else {
			records = append(records, taken.Records[source.index-len(spans)])
		}
	}
	planned.Records = p.batchRecords(taken, records)
	var sections []*snapshot.Section
	for index, selected := range planned.Spans {
		if index == 0 || planned.Spans[index-1].ObjectKey != selected.ObjectKey {
			sections = append(sections, taken.Sections[selected.ObjectKey])
		}
	}
	planned.MayHaveCopies = len(records) > 0 || mayShareEntries(sections)
	planned.MemoryBytes = planned.estimateMemory()
	return planned
}

// estimateMemory adds up the stored bytes and one decoded block of each source.
func (c *cellParameters) estimateMemory() int64 {
	var size int64
	for index, selected := range c.Spans {
		summary := &selected.Summary
		storedBytes := summary.Head.Length
		if c.WithBodies {
			storedBytes += summary.Body.Length
		}
		size += storedBytes + selected.BlockCount*blockOverheadBytes
		if index == 0 || c.Spans[index-1].ObjectKey != selected.ObjectKey {
			decodedBytes := headExpansion*summary.Head.Length + getScanWeight(summary.EntryCount, summary.RawBytes, c.WithBodies)
			size += (storedBytes + decodedBytes) / selected.BlockCount
		}
	}
	for _, records := range c.Records {
		if c.WithBodies {
			size += records.StoredBytes + min(records.RawBytes, block.DefaultBlockBytes)
			continue
		}
		for _, record := range records.records {
			size += min(record.EntryCount*entryWeight, record.Size)
		}
	}
	return size
}

// selectSpans returns the blocks that may have a selected entry in bounds, each object's together and in order.
func (p *cellPlanner) selectSpans(ctx context.Context, taken *snapshot.Snapshot, bounds cell, withBodies bool) ([]*span, error) {
	var sections []*snapshot.Section
	for _, listed := range taken.Sections {
		if listed.Summary.TimeRange.Overlaps(bounds.TimeRange) && bounds.overlapsKeys(listed.FirstKey, listed.LastKey) {
			sections = append(sections, listed)
		}
	}
	var mutex sync.Mutex
	var spans []*span
	group, ctx := p.newTaskGroup(ctx)
	for _, grouped := range p.batchSelections(sections, p.selector, withBodies) {
		group.Go(func() error {
			selected, err := p.callSelectBlocks(ctx, p.selector, bounds, grouped, withBodies)
			mutex.Lock()
			defer mutex.Unlock()
			spans = append(spans, selected...)
			return err
		})
	}
	err := group.Wait()
	return spans, err
}

// chooseWorker returns the worker of cells[index], which is likely to have scanned the same blocks for an earlier query.
// Time ranges move between repetitions of a query, so cells that were cut by time are assigned by their position in
// time, in units of about their duration. Other cells are assigned by their index.
func (p *cellPlanner) chooseWorker(cells []*cellParameters, index int) int {
	if len(p.workers) == 0 || len(cells) == 1 && len(cells[0].Spans) <= p.sizes.maxLocalSources {
		return localWorker
	}
	offset, bounds := uint64(index), cells[index].Cell
	if scope := newScope(p.selector, bounds.TimeRange); bytes.Equal(bounds.Keys.From, scope.Keys.From) && bytes.Equal(bounds.Keys.To, scope.Keys.To) {
		duration := uint64(bounds.TimeRange.Max - bounds.TimeRange.Min)
		offset = (uint64(bounds.TimeRange.Min) + duration/2) >> bits.Len64(duration)
	}
	workerCount := len(p.workers)
	if len(cells) <= p.cachingCount {
		workerCount = p.cachingCount
	}
	return int((xxh3.HashString(formatSelector(p.selector)) + offset) % uint64(workerCount))
}
