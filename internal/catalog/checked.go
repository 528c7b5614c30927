package catalog

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"ringlog/internal/model"
)

// The checked objects of one root share no entry (I13), so a count adds their summaries without merging anything.
//
// A writer lists the checked objects of a root that it has read from the bucket (T10), and omits their entries from its
// output. Another writer may commit a copy meanwhile. The commit therefore compares the output with the root that it
// replaces, and this is the only place that enforces I13: an object stays checked only if no object that overlaps it in
// keys and time has entries that became checked after the writer's read. Otherwise it is committed unchecked, which is
// always safe, so two writers never starve each other. A later merge checks it.
//
// A writer may omit an entry because it has checked holders outside its inputs, and each merge of those keeps the entry or
// relies on a later holder. That holder must not be an input of the first writer, which would remove the last copy (T32). By
// I13, it could only be one that a node of cluster version 2 has checked since, without a merge.
// A commit therefore requires each object that it removes to be
// listed with the IsChecked that its writer saw.

// ListCheckedObjects returns the checked objects that overlap timeRange, except those in excluded.
func (m *Manifest) ListCheckedObjects(ctx context.Context, timeRange model.TimeRange, excluded []Object) ([]Object, error) {
	isExcluded := make(map[ObjectID]bool, len(excluded))
	for index := range excluded {
		isExcluded[excluded[index].ID] = true
	}
	objects, err := m.ListObjects(ctx, timeRange)
	return slices.DeleteFunc(objects, func(object Object) bool { return !object.IsChecked || isExcluded[object.ID] }), err
}

// Overlaps reports whether the key bounds and time ranges of o and other allow a common entry.
func (o *Object) Overlaps(other *Object) bool {
	return o.Section.TimeRange.Overlaps(other.Section.TimeRange) &&
		bytes.Compare(o.MinKey, other.MaxKey) <= 0 && bytes.Compare(other.MinKey, o.MaxKey) <= 0
}

// AreChecked reports whether objects is not empty, and all its elements are checked.
func AreChecked(objects []Object) bool {
	return len(objects) > 0 && !slices.ContainsFunc(objects, func(object Object) bool { return !object.IsChecked })
}

// ListUncheckedObjects returns the objects that lost IsChecked in a successful Commit.
func (t *Transaction) ListUncheckedObjects() []Object { return t.unchecked }

// uncheckConflicts returns the objects that change adds to m, and those of them that lose IsChecked. Their writer has
// probed the manifest of probedVersion.
func (m *Manifest) uncheckConflicts(ctx context.Context, change Change, probedVersion uint64) (added, unchecked []Object, err error) {
	var unprobed []Object
	checkedSince := m.Version() + 1
	if len(change.Sources) == 0 && AreChecked(change.Remove) {
		// A merge of checked objects needs no probe, because it commits only while m still lists all of them (T14). It
		// checks no further entry, so it makes no other writer's probe outdated either.
		checkedSince = slices.MaxFunc(change.Remove, func(a, b Object) int { return cmp.Compare(a.CheckedSince, b.CheckedSince) }).CheckedSince
	} else if unprobed, err = m.listUnprobedObjects(ctx, change, probedVersion); err != nil {
		return nil, nil, err
	}
	for _, object := range change.Add {
		if object.IsChecked && slices.ContainsFunc(unprobed, func(other Object) bool { return object.Overlaps(&other) }) {
			object.IsChecked = false
			object.IsSealed = false
			unchecked = append(unchecked, object)
		} else if object.IsChecked {
			object.CheckedSince = checkedSince
		}
		added = append(added, object)
	}
	return added, unchecked, nil
}

// listUnprobedObjects returns the objects in the time range of change's checked ones that have entries which became
// checked after probedVersion.
func (m *Manifest) listUnprobedObjects(ctx context.Context, change Change, probedVersion uint64) ([]Object, error) {
	if change.IsValidated {
		return nil, nil
	}
	timeRange := model.EmptyTimeRange
	for index := range change.Add {
		if change.Add[index].IsChecked {
			timeRange = timeRange.Union(change.Add[index].Section.TimeRange)
		}
	}
	objects, err := m.ListCheckedObjects(ctx, timeRange, nil)
	return slices.DeleteFunc(objects, func(object Object) bool { return object.CheckedSince <= probedVersion }), err
}
