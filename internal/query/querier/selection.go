package querier

import (
	"context"
	"slices"
	"strings"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/objectcache"
	"ringlog/internal/query/snapshot"
)

const (
	// indexBatchBytes bounds the stored size of the indexes of one task.
	indexBatchBytes = 4 << 20
	// indexExpansion approximates the ratio of a parsed index to a stored one.
	indexExpansion = 4
	// spansPerTask keeps spans small enough for cells to be cut between them.
	spansPerTask = 8
	// spanOverheadBytes approximates the memory of a span beyond its variable fields.
	spanOverheadBytes = 256
)

// formatSelector returns the text that logql.ParseSelector turns into selector.
func formatSelector(selector model.Selector) string {
	matchers := make([]string, len(selector))
	for index, matcher := range selector {
		matchers[index] = matcher.String()
	}
	return "{" + strings.Join(matchers, ",") + "}"
}

// batchSections groups sections by the worker that caches their indexes. A few small ones stay on the coordinator.
func (q *query) batchSections(sections []*snapshot.Section) []*batch[int, *snapshot.Section] {
	var indexBytes int64
	for _, listed := range sections {
		indexBytes += listed.Summary.IndexLength
	}
	q.addPlannedWeight(indexBytes)
	isLocal := len(sections) <= q.sizes.maxLocalSources && indexBytes <= indexBatchBytes/16
	return makeBatches(sections, indexBatchBytes, func(listed *snapshot.Section) (int, int64) {
		if isLocal {
			return localWorker, listed.Summary.IndexLength
		}
		return q.getPreferredWorker(listed.Key, 0), listed.Summary.IndexLength
	})
}

// batchSelections is batchSections for tasks that need only the selections of sections. Those that the coordinator has
// cached stay with it, so a repeated search of recent data reads the few new indexes itself and asks no worker.
func (q *query) batchSelections(sections []*snapshot.Section, selector model.Selector, withBodies bool) []*batch[int, *snapshot.Section] {
	text := formatSelector(selector)
	var cached, uncached []*snapshot.Section
	for _, listed := range sections {
		if _, isCached := q.selections.Get(newSelectionKey(listed, text, withBodies)); isCached {
			cached = append(cached, listed)
		} else {
			uncached = append(uncached, listed)
		}
	}
	return append(makeBatches(cached, indexBatchBytes, func(listed *snapshot.Section) (int, int64) {
		return localWorker, listed.Summary.IndexLength
	}), q.batchSections(uncached)...)
}

// selectionParameters asks for the blocks of Sections that may hold entries of Selector in Cell.
type selectionParameters struct {
	Selector string              `cbor:"1,keyasint"`
	Cell     cell                `cbor:"2,keyasint"`
	Sections []*snapshot.Section `cbor:"3,keyasint"`
	// WithBodies says how the spans will be scanned, which determines their size.
	WithBodies bool `cbor:"4,keyasint"`
}

func (q *query) callSelectBlocks(
	ctx context.Context, selector model.Selector, bounds cell, sections *batch[int, *snapshot.Section], withBodies bool,
) ([]*span, error) {
	return selectBlocksProcedure.call(ctx, q, q.getCandidates(sections.group), &selectionParameters{
		Selector: formatSelector(selector), Cell: bounds, Sections: sections.items, WithBodies: withBodies,
	})
}

// selectionKey identifies the spans of a section that a selector selects, at any time. They are cached apart from the
// index, which is far larger if the section has many streams.
type selectionKey struct {
	objectKey     string
	sectionOffset int64
	selector      string
	withBodies    bool
}

func newSelectionKey(listed *snapshot.Section, selector string, withBodies bool) selectionKey {
	return selectionKey{listed.Key, listed.Summary.Offset, selector, withBodies}
}

// selection is the blocks of a section that a selector selects.
type selection struct {
	spans   []*span
	density density
}

func (s selection) estimateMemory(key selectionKey) int64 {
	size := len(key.objectKey) + len(key.selector)
	for _, cached := range s.spans {
		size += spanOverheadBytes + len(cached.Packed) + len(cached.Summary.FirstKey) + len(cached.Summary.LastKey)
	}
	return int64(size)
}

func (t *task) selectBlocks(ctx context.Context, parameters *selectionParameters) (spans []*span, err error) {
	selections, err := t.getSelections(ctx, parameters)
	for _, selected := range selections {
		spans = append(spans, selected.spans...)
	}
	return slices.DeleteFunc(spans, func(other *span) bool { return !parameters.Cell.overlapsBlock(&other.Summary) }), err
}

// getSelections returns the selection of each of parameters.Sections, at any time.
func (t *task) getSelections(ctx context.Context, parameters *selectionParameters) ([]selection, error) {
	getKey := func(listed *snapshot.Section) selectionKey {
		return newSelectionKey(listed, parameters.Selector, parameters.WithBodies)
	}
	selections := make([]selection, len(parameters.Sections))
	var uncached []*snapshot.Section
	var positions []int
	for position, listed := range parameters.Sections {
		var isCached bool
		if selections[position], isCached = t.selections.Get(getKey(listed)); !isCached {
			uncached, positions = append(uncached, listed), append(positions, position)
		}
	}
	if len(uncached) == 0 {
		return selections, nil
	}
	selector, err := logql.ParseSelector(parameters.Selector)
	if err != nil {
		return nil, err
	}
	indexes, err := t.loadIndexes(ctx, uncached, 0)
	if err != nil {
		return nil, err
	}
	for position, index := range indexes {
		blocks := index.SelectBlocks(block.ScanOptions{Selector: selector, TimeRange: model.AllTime})
		selected := selection{
			makeSpans(uncached[position].Key, blocks, parameters.WithBodies, t.sizes.minScanBytes/spansPerTask), measureDensity(blocks),
		}
		key := getKey(uncached[position])
		t.selections.Set(key, selected, selected.estimateMemory(key))
		selections[positions[position]] = selected
		if err := t.slot.Checkpoint(ctx); err != nil {
			return nil, err
		}
	}
	return selections, nil
}

// loadIndexes reserves memory for the indexes of sections plus extraBytes, reads them, and takes a CPU slot.
func (t *task) loadIndexes(ctx context.Context, sections []*snapshot.Section, extraBytes int64) ([]*block.Index, error) {
	extents, size := make([]objectcache.Extent, len(sections)), extraBytes
	for position, listed := range sections {
		extents[position] = locateExtent(listed.Key, block.GetIndexExtent(listed.Summary))
		size += indexExpansion * listed.Summary.IndexLength
	}
	if err := t.reserveMemory(ctx, memory.Scan, size); err != nil {
		return nil, err
	}
	indexes, err := t.indexes.Get(ctx, &t.account, extents, func(position int, data []byte) (*block.Index, int, error) {
		slot, err := t.config.Scheduler.Acquire(ctx, t.header.getSlotRequest())
		if err != nil {
			return nil, 0, err
		}
		defer slot.Release()
		index, err := block.ParseIndex(sections[position].Summary, data)
		if err != nil {
			return nil, 0, err
		}
		return index, index.GetMemoryBytes(), nil
	})
	if err != nil {
		return nil, err
	}
	return indexes, t.acquireCPU(ctx)
}
