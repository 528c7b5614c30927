package catalog

import (
	"context"
	"slices"

	"ringlog/internal/version"
)

// A resend has copies in nearly every object that its original went to. Dropping them is safe only after those objects are verified
// in the bucket, which costs more than storing them. A publication therefore writes them to a spare object instead.
//
// Each entry of a spare object is also in an object of the same root that is not spare, its holder, unless a deletion or a retention
// has removed that copy (I14). Counts and the usage skip spare objects. A tail reads them for their arrivals. So do the other queries
// unless HasOnlyLaterCopies is set, since the earliest copy decides the order of equal timestamps. In all else a spare object is an
// unchecked one, so clearing IsSpare changes no result.
//
// Merges keep each entry of a holder or rely on a checked object, never on a spare one. So only a data loss can take a holder away:
//
//   - A commit with Change.IsDataLoss clears IsSpare in the objects that overlap the lost ones, which also restores their copies.
//   - A writer that found its holders before such a commit adds its objects without IsSpare.
//   - A commit requires each object that it removes to be listed with the IsSpare that its writer saw.
//   - A rebuild clears IsSpare everywhere.

// SpareFeature is Object.IsSpare, and with it format 6 of a root and format 4 of a page.
var SpareFeature = version.Feature{Name: "spare objects", Version: 3}

// AllowsSpareObjects reports whether t may add an object with IsSpare.
func (t *Transaction) AllowsSpareObjects() bool { return t.store.IsFeatureActive(SpareFeature) }

// LossMark is equal in two versions of a manifest only if no object was lost between them.
type LossMark struct {
	// epoch grows with each rebuild, among other events.
	epoch          uint64
	abandonedBytes int64
}

// GetLossMark returns the mark of m.
func (m *Manifest) GetLossMark() LossMark {
	return LossMark{m.snapshot.Value.Epoch, m.GetRemovalRecord().AbandonedBytes}
}

// OmitSpareObjects returns the other elements of objects, in a new slice.
func OmitSpareObjects(objects []Object) []Object {
	return slices.DeleteFunc(slices.Clone(objects), func(object Object) bool { return object.IsSpare })
}

func hasSpareObject(objects []Object) bool {
	return slices.ContainsFunc(objects, func(object Object) bool { return object.IsSpare })
}

// clearSpareFlags returns objects with the spare ones as ordinary unchecked ones, in a new slice.
func clearSpareFlags(objects []Object) []Object {
	objects = slices.Clone(objects)
	for index := range objects {
		if object := &objects[index]; object.IsSpare {
			object.IsSpare, object.HasOnlyLaterCopies, object.IsSealed = false, false, false
		}
	}
	return objects
}

// listDependentObjects returns the spare objects of m whose holders may be in lost.
func (m *Manifest) listDependentObjects(ctx context.Context, lost []Object) (dependent []Object, _ error) {
	err := m.VisitObjects(ctx, GetTimeRange(lost), func(object *Object) bool {
		if object.IsSpare && slices.ContainsFunc(lost, func(holder Object) bool { return object.Overlaps(&holder) }) {
			dependent = append(dependent, *object)
		}
		return true
	})
	return dependent, err
}
