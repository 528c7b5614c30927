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

// getDistance returns the time from the leading end of timeRange to the first timestamp of other, which overlaps it.
func (l ListLimit) getDistance(timeRange, other model.TimeRange) uint64 {
	other = other.Intersect(timeRange)
	if l.IsBackward {
		return uint64(timeRange.Max - other.Max)
	}
	return uint64(other.Min - timeRange.Min)
}

// ListLeadingLeaves returns a leading part of timeRange that is not empty, and leaves with all objects that overlap it.
// Its cost follows limit, not the size of the manifest.
func (m *Manifest) ListLeadingLeaves(ctx context.Context, timeRange model.TimeRange, limit ListLimit,
) (leaves []Leaf, listedRange model.TimeRange, _ error) {
	var unread []pageReference
	objectCount := 0
	addPage := func(content *page, reference pageReference) {
		if len(content.Objects) > 0 {
			leaves = append(leaves, Leaf{reference.ID, reference.TimeRange, content.Objects})
		}
		objectCount += content.countOverlapping(reference, timeRange)
		_, unread = (&page{Children: content.Children}).appendOverlapping(nil, unread, timeRange)
	}
	tree := &m.snapshot.Value.Tree
	for addPage(tree, pageReference{TimeRange: GetTimeRange(tree.Objects)}); ; {
		batch := slices.Clone(unread[:limit.selectPages(unread, timeRange, objectCount)])
		if len(batch) == 0 {
			break
		}
		pages, err := m.getPages(ctx, batch)
		if err != nil {
			return nil, timeRange, err
		}
		unread = unread[len(batch):]
		for index, content := range pages {
			addPage(content, batch[index])
		}
	}
	if len(unread) > 0 && limit.IsBackward {
		timeRange.Min = unread[0].TimeRange.Max + 1
	} else if len(unread) > 0 {
		timeRange.Max = unread[0].TimeRange.Min - 1
	}
	return leaves, timeRange, nil
}

// countOverlapping returns the number of p.Objects that overlap timeRange. reference locates p.
func (p *page) countOverlapping(reference pageReference, timeRange model.TimeRange) (count int) {
	if timeRange.ContainsRange(reference.TimeRange) {
		return len(p.Objects)
	}
	for index := range p.Objects {
		if p.Objects[index].Section.TimeRange.Overlaps(timeRange) {
			count++
		}
	}
	return count
}

// ListLeadingObjects is ListLeadingLeaves, but returns copies of the objects whose time range overlaps listedRange.
func (m *Manifest) ListLeadingObjects(ctx context.Context, timeRange model.TimeRange, limit ListLimit,
) (objects []Object, listedRange model.TimeRange, _ error) {
	leaves, listedRange, err := m.ListLeadingLeaves(ctx, timeRange, limit)
	for _, leaf := range leaves {
		objects, _ = (&page{Objects: leaf.Objects}).appendOverlapping(objects, nil, listedRange)
	}
	return objects, listedRange, err
}

// VisitObjects calls visit for each object whose time range overlaps timeRange, until it returns false. It holds at most
// maxParallelPageReads pages at once. The object is immutable, and the caller may retain it, which retains its leaf.
func (m *Manifest) VisitObjects(ctx context.Context, timeRange model.TimeRange, visit func(*Object) bool) error {
	return m.VisitUnresolvedObjects(ctx, timeRange, nil, visit)
}

// Leaf is some objects of a manifest, in its order. They are immutable, so the caller may retain them.
type Leaf struct {
	// ID is equal in two leaves, of any versions of a manifest, only if they have the same Objects. It is zero for the
	// objects that are in no leaf page, which any commit may change.
	ID ObjectID
	// TimeRange is the smallest range that contains the timestamps of Objects.
	TimeRange model.TimeRange
	Objects   []Object
}

// VisitLeaves calls visit for each leaf whose time range overlaps timeRange, until it returns false. A leaf may also
// have objects outside timeRange. It copies no object, so a caller that remembers its work by Leaf.ID pays only for
// changes.
func (m *Manifest) VisitLeaves(ctx context.Context, timeRange model.TimeRange, visit func(Leaf) bool) error {
	return m.visitUnresolvedLeaves(ctx, timeRange, nil, visit)
}

func (m *Manifest) getPages(ctx context.Context, references []pageReference) ([]*page, error) {
	pages := make([]*page, len(references))
	var missingIndexes []int
	for index, reference := range references {
		if pages[index], _ = m.store.pages.GetIfPresent(reference.ID.formatKey(m.tenant, pageSuffix)); pages[index] == nil {
			missingIndexes = append(missingIndexes, index)
		}
	}
	err := m.store.environment.RunTasks(len(missingIndexes), maxParallelPageReads, func(task int) (err error) {
		index := missingIndexes[task]
		pages[index], err = m.getListedPage(ctx, references[index].ID)
		return err
	})
	return pages, err
}

func (p *page) appendOverlapping(objects []Object, children []pageReference, timeRange model.TimeRange) ([]Object, []pageReference) {
	for index := range p.Objects {
		if p.Objects[index].Section.TimeRange.Overlaps(timeRange) {
			objects = append(objects, p.Objects[index])
		}
	}
	for _, child := range p.Children {
		if child.TimeRange.Overlaps(timeRange) {
			children = append(children, child)
		}
	}
	return objects, children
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
