package catalog

import (
	"bytes"
	"context"
	"slices"
)

// Delta is the difference between two manifests of a tenant. An object whose fields have changed is in both lists.
// The lists are in the order of a manifest. Their objects are immutable, so the caller may retain them.
type Delta struct {
	Added, Removed []*Object
}

// ListChanges returns what turns previous into m. A nil previous stands for an empty manifest. It reads only the pages
// that the two do not share, so its cost follows the commits between them, and not the size of either.
//
// The replaced pages of previous are deleted after the deletion delay. The error then wraps bucket.ErrNotFound.
func (m *Manifest) ListChanges(ctx context.Context, previous *Manifest) (Delta, error) {
	newer, older := unsharedTree{manifest: m}, unsharedTree{manifest: previous}
	newer.addPage(&m.snapshot.Value.Tree)
	if previous != nil {
		older.addPage(&previous.snapshot.Value.Tree)
	}
	for len(newer.unread)+len(older.unread) > 0 {
		dropSharedPages(&newer, &older)
		// The trees may differ in height, so no leaf is read while an unread interior page may still refer to it.
		isInterior := func(reference pageReference) bool { return reference.ObjectCount > int64(m.store.limits.LeafObjects) }
		isSelected := isInterior
		if !slices.ContainsFunc(newer.unread, isInterior) && !slices.ContainsFunc(older.unread, isInterior) {
			isSelected = func(pageReference) bool { return true }
		}
		for _, tree := range []*unsharedTree{&newer, &older} {
			if err := tree.readPages(ctx, isSelected); err != nil {
				return Delta{}, err
			}
		}
	}
	return subtractObjects(newer.objects, older.objects), nil
}

// unsharedTree is the part of a manifest that ListChanges has not found in the other one.
type unsharedTree struct {
	manifest *Manifest
	objects  []*Object
	unread   []pageReference
}

func (t *unsharedTree) addPage(content *page) {
	for index := range content.Objects {
		t.objects = append(t.objects, &content.Objects[index])
	}
	t.unread = append(t.unread, content.Children...)
}

// readPages replaces the selected elements of t.unread by their contents.
func (t *unsharedTree) readPages(ctx context.Context, isSelected func(pageReference) bool) error {
	selected := slices.DeleteFunc(slices.Clone(t.unread),
		func(reference pageReference) bool { return !isSelected(reference) })
	if len(selected) == 0 {
		return nil
	}
	t.unread = slices.DeleteFunc(t.unread, isSelected)
	pages, err := t.manifest.getPages(ctx, selected)
	if err != nil {
		return err
	}
	for _, content := range pages {
		t.addPage(content)
	}
	return nil
}

func dropSharedPages(a, b *unsharedTree) {
	treeCounts := make(map[ObjectID]int, len(a.unread))
	for _, reference := range slices.Concat(a.unread, b.unread) {
		treeCounts[reference.ID]++
	}
	isShared := func(reference pageReference) bool { return treeCounts[reference.ID] > 1 }
	a.unread, b.unread = slices.DeleteFunc(a.unread, isShared), slices.DeleteFunc(b.unread, isShared)
}

// subtractObjects reorders both arguments.
func subtractObjects(newer, older []*Object) (delta Delta) {
	compare := func(a, b *Object) int { return compareSortKeys(a.getSortKey(), b.getSortKey()) }
	slices.SortFunc(newer, compare)
	slices.SortFunc(older, compare)
	for len(newer) > 0 && len(older) > 0 {
		switch order := compare(newer[0], older[0]); {
		case order < 0:
			delta.Added, newer = append(delta.Added, newer[0]), newer[1:]
		case order > 0 || !newer[0].hasSameFields(older[0]):
			delta.Removed, older = append(delta.Removed, older[0]), older[1:]
		default:
			newer, older = newer[1:], older[1:]
		}
	}
	return Delta{Added: append(delta.Added, newer...), Removed: append(delta.Removed, older...)}
}

// hasSameFields is reflect.DeepEqual at a small part of its cost.
func (o *Object) hasSameFields(other *Object) bool {
	return o.ID == other.ID && o.Section == other.Section && o.Size == other.Size && o.SortedRun == other.SortedRun &&
		o.CreatedAt == other.CreatedAt && o.IsDense == other.IsDense && o.IsSealed == other.IsSealed &&
		o.IsChecked == other.IsChecked && o.SummaryOffset == other.SummaryOffset &&
		o.SummaryLength == other.SummaryLength && o.PlacementKey == other.PlacementKey &&
		o.HasEarlierCopies == other.HasEarlierCopies && o.IsJoined == other.IsJoined &&
		o.CheckedSince == other.CheckedSince && o.IsPublishedOnTime == other.IsPublishedOnTime &&
		o.PurgeDigest == other.PurgeDigest && o.IsSpare == other.IsSpare &&
		o.HasOnlyLaterCopies == other.HasOnlyLaterCopies && bytes.Equal(o.MinKey, other.MinKey) &&
		bytes.Equal(o.MaxKey, other.MaxKey) && bytes.Equal(o.Rollup, other.Rollup) &&
		bytes.Equal(o.RollupDetails, other.RollupDetails)
}
