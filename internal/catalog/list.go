package catalog

import (
	"cmp"
	"context"
	"slices"

	"ringlog/internal/model"
)

// ListLimit bounds a listing to the start of its time range or, with IsBackward, to its end. The zero value is no bound.
type ListLimit struct {
	// ObjectCount is the number of objects after which no further page is read.
	ObjectCount int
	IsBackward  bool
}

// ListFilter reduces a listing while its pages are read. The zero value selects every object.
type ListFilter struct {
	// SelectObject must not modify its argument. If it is set, the listed objects lack Rollup, and must not be committed again.
	SelectObject func(*Object) (bool, error)
	// ResolvePage gets the roll-ups of pages within the time range, and reports whether to skip each page.
	ResolvePage func(*Rollup) bool
}

// maxDecodedPages bounds the pages that one listing holds at a time.
const maxDecodedPages = 40

// getDistance returns the time from the leading end of timeRange to the first timestamp of other, which overlaps it.
func (l ListLimit) getDistance(timeRange, other model.TimeRange) uint64 {
	other = other.Intersect(timeRange)
	if l.IsBackward {
		return uint64(timeRange.Max - other.Max)
	}
	return uint64(other.Min - timeRange.Min)
}

// ListLeadingObjects returns a leading part of timeRange that is not empty, and the objects whose time range overlaps it.
// Its cost follows limit, not the size of the manifest.
func (m *Manifest) ListLeadingObjects(ctx context.Context, timeRange model.TimeRange, limit ListLimit, filter ListFilter,
) (objects []Object, listedRange model.TimeRange, err error) {
	var unread []pageReference
	overlappingCount := 0
	for pages := []*page{&m.snapshot.Value.Tree}; len(pages) > 0; {
		var children []pageReference
		for _, parent := range pages {
			children = append(children, parent.Children...)
		}
		if unread, err = m.appendUnresolved(ctx, unread, children, timeRange, filter); err != nil {
			return nil, timeRange, err
		}
		for _, parent := range pages {
			for index := 0; index < len(parent.Objects) && err == nil; index++ {
				if object := &parent.Objects[index]; object.Section.TimeRange.Overlaps(timeRange) {
					overlappingCount++
					objects, err = filter.appendSelected(objects, object)
				}
			}
		}
		if err != nil {
			return nil, timeRange, err
		}
		count := min(limit.selectPages(unread, timeRange, overlappingCount), maxDecodedPages)
		pages = make([]*page, count)
		if err := m.store.environment.RunTasks(count, maxParallelPageReads, func(index int) (err error) {
			pages[index], err = m.store.getPage(ctx, m.tenant, unread[index].ID)
			return err
		}); err != nil {
			return nil, timeRange, err
		}
		unread = unread[count:]
	}
	if len(unread) == 0 {
		return objects, timeRange, nil
	}
	if limit.IsBackward {
		timeRange.Min = unread[0].TimeRange.Max + 1
	} else {
		timeRange.Max = unread[0].TimeRange.Min - 1
	}
	return slices.DeleteFunc(objects, func(object Object) bool { return !object.Section.TimeRange.Overlaps(timeRange) }), timeRange, nil
}

func (f ListFilter) appendSelected(objects []Object, object *Object) ([]Object, error) {
	if f.SelectObject == nil {
		return append(objects, *object), nil
	}
	isSelected, err := f.SelectObject(object)
	if isSelected {
		objects = append(objects, *object)
		objects[len(objects)-1].Rollup = nil
	}
	return objects, err
}

// appendUnresolved appends those of children that overlap timeRange, and that filter does not skip.
func (m *Manifest) appendUnresolved(ctx context.Context, unread, children []pageReference, timeRange model.TimeRange, filter ListFilter,
) ([]pageReference, error) {
	var contained []pageReference
	for _, child := range children {
		if filter.ResolvePage != nil && child.RollupLength > 0 && timeRange.ContainsRange(child.TimeRange) {
			contained = append(contained, child)
		} else if child.TimeRange.Overlaps(timeRange) {
			unread = append(unread, child)
		}
	}
	err := m.store.visitRollups(ctx, m.tenant, contained, func(child pageReference, rollup *Rollup) {
		if !filter.ResolvePage(rollup) {
			unread = append(unread, child)
		}
	})
	return unread, err
}

// selectPages sorts unread by distance, and returns how many of them to read after listedCount objects.
func (l ListLimit) selectPages(unread []pageReference, timeRange model.TimeRange, listedCount int) (count int) {
	if l.ObjectCount == 0 {
		return len(unread)
	}
	slices.SortStableFunc(unread, func(a, b pageReference) int {
		return cmp.Compare(l.getDistance(timeRange, a.TimeRange), l.getDistance(timeRange, b.TimeRange))
	})
	for ; count < len(unread) && (listedCount < l.ObjectCount || l.getDistance(timeRange, unread[count].TimeRange) == 0); count++ {
		listedCount += int(unread[count].ObjectCount)
	}
	return count
}
