package table

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// object is the part of a catalog.Object that is needed to find or to decode its rows.
type object struct {
	_            struct{} `cbor:",toarray"`
	ID           catalog.ObjectID
	Section      model.Section
	PlacementKey uint64
	// ArrivalEnd exceeds the model.Entry.Arrival of each entry. It is 0 unless the table has seen the object's slice.
	ArrivalEnd int64
}

func newObject(listed *catalog.Object) object {
	return object{ID: listed.ID, Section: listed.Section, PlacementKey: listed.GetPlacementKey()}
}

func newSliceObject(uploaded *catalog.Object, arrivals model.TimeRange) object {
	described := newObject(uploaded)
	described.ArrivalEnd = min(arrivals.Max, math.MaxInt64-1) + 1
	return described
}

func (o *object) getKey() string { return (&catalog.Object{ID: o.ID, Section: o.Section}).Key() }

func (o *object) getSeconds() secondRange { return getSecondRange(o.Section.TimeRange) }

// compareObjects is the order of a manifest, so its listings are nearly sorted.
func compareObjects(a, b *object) int {
	if a.Section.TimeRange.Max != b.Section.TimeRange.Max {
		return cmp.Compare(a.Section.TimeRange.Max, b.Section.TimeRange.Max)
	}
	return catalog.CompareObjectIDs(a.ID, b.ID)
}

// setDigest is the sum of the 128-bit hashes of the IDs in a set of objects.
type setDigest [2]uint64

func hashObjectID(id catalog.ObjectID) setDigest {
	fields := binary.LittleEndian.AppendUint64(make([]byte, 0, 64), id.Epoch)
	hash := xxh3.Hash128(binary.LittleEndian.AppendUint64(append(fields, id.Writer[:]...), id.Sequence))
	return setDigest{hash.Hi, hash.Lo}
}

func (d *setDigest) add(other setDigest) { d[0], d[1] = d[0]+other[0], d[1]+other[1] }

func (d *setDigest) subtract(other setDigest) { d[0], d[1] = d[0]-other[0], d[1]-other[1] }

// rootName identifies the checked objects of one root that reach MinSecond.
type rootName struct {
	_      struct{} `cbor:",toarray"`
	Digest setDigest
	// NewestSecond is the newest committed second that has passed. MinSecond precedes it by Config.Horizon.
	MinSecond, NewestSecond int64
	// Version is that of the manifest.
	Version uint64
}

// rootDelta describes the root Name as a change of the root Base, or of the empty set if Base is nil.
type rootDelta struct {
	Name rootName  `cbor:"1,keyasint"`
	Base *rootName `cbor:"2,keyasint,omitempty"`
	// Added is sorted by compareObjects.
	Added []object `cbor:"3,keyasint,omitempty"`
	// RemovedIndexes holds ascending indexes in the sorted objects of Base.
	RemovedIndexes []int `cbor:"4,keyasint,omitempty"`
}

// listRoot returns the root of manifest at now, without a base.
func listRoot(ctx context.Context, manifest *catalog.Manifest, now time.Time, horizon time.Duration) (*rootDelta, error) {
	return listRootSince(ctx, manifest, getRootBounds(manifest, now, horizon))
}

func getRootBounds(manifest *catalog.Manifest, now time.Time, horizon time.Duration) rootName {
	newestSecond := min(now.Unix(), GetSecond(manifest.GetTimeRange().Max))
	return rootName{MinSecond: newestSecond - int64(horizon/time.Second), NewestSecond: newestSecond, Version: manifest.Version()}
}

// listRootSince is listRoot for the seconds of bounds.
func listRootSince(ctx context.Context, manifest *catalog.Manifest, bounds rootName) (*rootDelta, error) {
	root := &rootDelta{Name: rootName{MinSecond: bounds.MinSecond, NewestSecond: bounds.NewestSecond, Version: manifest.Version()}}
	err := manifest.VisitObjects(ctx, getTimeRangeSince(bounds.MinSecond), func(listed *catalog.Object) bool {
		if listed.IsChecked {
			root.Added = append(root.Added, newObject(listed))
			root.Name.Digest.add(hashObjectID(listed.ID))
		}
		return true
	})
	slices.SortFunc(root.Added, func(a, b object) int { return compareObjects(&a, &b) })
	return root, err
}

// applyChanges returns listRootSince of a manifest that differs by changes from the one of r. r has no base, and bounds does not
// begin before it. Listing the whole horizon again would add 55 ms to each commit of the largest tenant.
func (r *rootDelta) applyChanges(bounds rootName, changes catalog.Delta) *rootDelta {
	selectObjects := func(changed []*catalog.Object) (selected []object) {
		for _, listed := range changed {
			if listed.IsChecked && GetSecond(listed.Section.TimeRange.Max) >= bounds.MinSecond {
				selected = append(selected, newObject(listed))
			}
		}
		slices.SortFunc(selected, func(a, b object) int { return compareObjects(&a, &b) })
		return selected
	}
	added, removed := selectObjects(changes.Added), selectObjects(changes.Removed)
	next := &rootDelta{Name: bounds, Added: make([]object, 0, len(r.Added)+len(added))}
	next.Name.Digest = r.Name.Digest
	for index := range added {
		next.Name.Digest.add(hashObjectID(added[index].ID))
	}
	for index := range r.Added {
		kept := &r.Added[index]
		for ; len(added) > 0 && compareObjects(&added[0], kept) < 0; added = added[1:] {
			next.Added = append(next.Added, added[0])
		}
		if isRemoved := len(removed) > 0 && removed[0].ID == kept.ID; isRemoved {
			removed = removed[1:]
		} else if kept.getSeconds().Max >= bounds.MinSecond {
			next.Added = append(next.Added, *kept)
			continue
		}
		next.Name.Digest.subtract(hashObjectID(kept.ID))
	}
	next.Added = append(next.Added, added...)
	return next
}

// getTimeRangeSince returns the timestamps from the start of second on.
func getTimeRangeSince(second int64) model.TimeRange {
	switch {
	case second <= GetSecond(model.AllTime.Min):
		return model.AllTime
	case second > GetSecond(model.AllTime.Max):
		return model.EmptyTimeRange
	}
	return model.TimeRange{Min: second * int64(time.Second), Max: model.AllTime.Max}
}

// subtractBase returns r as a change of base. Neither has a base itself.
func (r *rootDelta) subtractBase(base *rootDelta) *rootDelta {
	delta, baseIndex := &rootDelta{Name: r.Name, Base: new(base.Name)}, 0
	for index := range r.Added {
		current := &r.Added[index]
		for ; baseIndex < len(base.Added) && compareObjects(&base.Added[baseIndex], current) < 0; baseIndex++ {
			delta.RemovedIndexes = append(delta.RemovedIndexes, baseIndex)
		}
		if baseIndex < len(base.Added) && base.Added[baseIndex].ID == current.ID {
			baseIndex++
		} else {
			delta.Added = append(delta.Added, *current)
		}
	}
	for ; baseIndex < len(base.Added); baseIndex++ {
		delta.RemovedIndexes = append(delta.RemovedIndexes, baseIndex)
	}
	return delta
}
