package metrics

import (
	"context"
	"errors"
	"slices"

	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
)

var errBaseReplaced = errors.New("an object of the base has left the manifest")

// listOverlay returns the sources of a later snapshot that are not in the base. All cells share the result.
func (l *leafQuery) listOverlay(listed *snapshot.Snapshot) ([]plan.Source, error) {
	l.replanMutex.Lock()
	defer l.replanMutex.Unlock()
	if listed == l.replanned.listed {
		return l.replanned.sources, nil
	}
	isBase := make(map[string]bool, len(l.base))
	for _, source := range l.base {
		if listed.FindSection(source.Section.Key) == nil {
			return nil, errBaseReplaced
		}
		isBase[source.Section.Key] = true
	}
	l.replanned = overlay{listed: listed, sources: slices.DeleteFunc(plan.ListSources(listed), func(source plan.Source) bool {
		return source.Section != nil && isBase[source.Section.Key]
	})}
	return l.replanned.sources, nil
}

// extendBase moves remaining to the tracker's latest snapshot, whose new checked objects join the base. The sums of the
// other objects stay valid, so a commit during a count costs only the objects that it has added. No cell may be running.
func (l *leafQuery) extendBase(ctx context.Context, remaining overlay) (overlay, error) {
	listed := l.tracker.GetSnapshot()
	sources, err := l.listOverlay(listed)
	if err != nil {
		return overlay{}, err
	}
	l.replanned, remaining.listed, remaining.sources = overlay{}, listed, nil
	var added []plan.Source
	for _, source := range selectSources(sources, remaining.cell) {
		if source.IsChecked() {
			added = append(added, source)
		} else {
			remaining.sources = append(remaining.sources, source)
		}
	}
	// The tables know only the objects that the new root has checked, and only those share no entry with added.
	addedRange := plan.GetTimeRange(added)
	for _, source := range l.base {
		if source.IsChecked() != listed.FindSection(source.Section.Key).Object.IsChecked ||
			!source.IsChecked() && source.GetTimeRange().Overlaps(addedRange) {
			return overlay{}, errBaseReplaced
		}
	}
	l.base = append(slices.Clip(l.base), added...)
	return remaining, l.aggregateBaseObjects(ctx, listed, added, remaining.cell)
}
