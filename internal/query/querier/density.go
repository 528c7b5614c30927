package querier

import (
	"context"
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
)

// density summarizes the selected entries of a source, for estimating the cost of a part of its time range.
type density struct {
	_          struct{} `cbor:",toarray"`
	TimeRange  model.TimeRange
	EntryCount int64
	// BlockDuration is the mean, over the entries, of the nanoseconds that their block spans.
	BlockDuration float64
}

func getDuration(timeRange model.TimeRange) float64 {
	return float64(uint64(timeRange.Max-timeRange.Min)) + 1
}

func measureDensity(blocks []block.Info) density {
	measured := density{TimeRange: model.EmptyTimeRange}
	for index := range blocks {
		info := &blocks[index]
		measured.TimeRange = measured.TimeRange.Union(info.TimeRange)
		measured.EntryCount += info.EntryCount
		measured.BlockDuration += float64(info.EntryCount) * getDuration(info.TimeRange)
	}
	measured.BlockDuration /= float64(max(measured.EntryCount, 1))
	return measured
}

// estimateWeight returns the scan weight of the heads that overlap timeRange, which overlaps d.
func (d *density) estimateWeight(timeRange model.TimeRange) float64 {
	fraction := (getDuration(d.TimeRange.Intersect(timeRange)) + d.BlockDuration) / getDuration(d.TimeRange)
	return min(fraction, 1) * float64(getScanWeight(d.EntryCount, 0, false))
}

// getDensities returns the density of the blocks that selector selects in each of sections. The coordinator caches
// them, so it asks the workers only about new sections.
func (q *query) getDensities(ctx context.Context, selector model.Selector, sections []*snapshot.Section) ([]density, error) {
	text, densities, indexes := formatSelector(selector), make([]density, len(sections)), map[*snapshot.Section]int{}
	var uncached []*snapshot.Section
	for index, listed := range sections {
		var isCached bool
		if densities[index], isCached = q.densities.Get(newSelectionKey(listed, text, false)); !isCached {
			uncached, indexes[listed] = append(uncached, listed), index
		}
	}
	group, ctx := q.newTaskGroup(ctx)
	for _, grouped := range q.batchSections(uncached) {
		group.Go(func() error {
			measured, err := measureSectionsProcedure.call(ctx, q, q.getCandidates(grouped.group),
				&selectionParameters{Selector: text, Sections: grouped.items})
			if err != nil {
				return err
			}
			if len(measured) != len(grouped.items) {
				return fmt.Errorf("a worker measured %d of %d sections", len(measured), len(grouped.items))
			}
			for position, listed := range grouped.items {
				densities[indexes[listed]] = measured[position]
				q.densities.Set(newSelectionKey(listed, text, false), measured[position], int64(len(listed.Key)+len(text)))
			}
			return nil
		})
	}
	return densities, group.Wait()
}

// measureSections ignores parameters.Cell.
func (t *task) measureSections(ctx context.Context, parameters *selectionParameters) ([]density, error) {
	selections, err := t.getSelections(ctx, parameters)
	densities := make([]density, len(selections))
	for index, selected := range selections {
		densities[index] = selected.density
	}
	return densities, err
}
