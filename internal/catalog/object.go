package catalog

import (
	"bytes"
	"cmp"

	"github.com/zeebo/xxh3"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

// Object describes one data object of a tenant.
type Object struct {
	ID ObjectID `cbor:"1,keyasint"`
	// Section is the only section of the object.
	Section model.Section `cbor:"2,keyasint"`
	// Size is the length of the whole object in bytes.
	Size int64 `cbor:"3,keyasint"`
	// MinKey <= key <= MaxKey holds for every stream key in the object. The bounds may be shortened, so they need not
	// be valid stream keys. Set them with SetKeyBounds.
	MinKey []byte `cbor:"4,keyasint"`
	MaxKey []byte `cbor:"5,keyasint"`
	// SortedRun is shared by the objects that one merge wrote for one time window. In ID.Sequence order, they hold one
	// sorted sequence of entries without duplicates.
	SortedRun uint64 `cbor:"6,keyasint"`
	// CreatedAt is in Unix seconds.
	CreatedAt int64 `cbor:"7,keyasint"`
	// IsDense is set if the object has the encoding of the final form, and not the fast one.
	IsDense bool `cbor:"8,keyasint,omitempty"`
	// IsSealed is set if background compaction never merges the object again.
	IsSealed bool `cbor:"9,keyasint,omitempty"`
	// IsChecked is set if the object shares no entry with any other checked object of the same manifest (I13).
	IsChecked bool `cbor:"10,keyasint,omitempty"`
	// SummaryOffset and SummaryLength locate the summary of the object's entries. The length is 0 if there is none.
	SummaryOffset int64 `cbor:"11,keyasint,omitempty"`
	SummaryLength int64 `cbor:"12,keyasint,omitempty"`
	// PlacementKey is 0 unless the object's writer was chosen by it. Readers call GetPlacementKey.
	PlacementKey uint64 `cbor:"13,keyasint,omitempty"`
	// HasEarlierCopies is set if each entry was also in a checked object, but precedes that copy in entry order (T11),
	// or is a retry that a tail needs.
	HasEarlierCopies bool `cbor:"14,keyasint,omitempty"`
	// IsJoined is set if the object has the blocks of several sorted runs. They share no entry, but are not in order.
	IsJoined bool `cbor:"15,keyasint,omitempty"`
	// CheckedSince is a version of the manifest from which on checked objects have held all entries of this one.
	// Commit sets it.
	CheckedSince uint64 `cbor:"16,keyasint,omitempty"`
	// IsPublishedOnTime is set if each entry was published before a tail's position could pass its last arrival.
	IsPublishedOnTime bool `cbor:"17,keyasint,omitempty"`
	// Rollup is empty, or is set by SetRollup.
	Rollup []byte `cbor:"18,keyasint,omitempty"`
	// PurgeDigest is the digest, for the object's time range, of some deletions that select none of its entries.
	PurgeDigest uint64 `cbor:"19,keyasint,omitempty"`
	// RollupDetails is empty, or is set by SetRollup. It is ignored unless IsChecked is set.
	RollupDetails []byte `cbor:"20,keyasint,omitempty"`
	// IsSpare is set if each entry is also in an object without IsSpare (I14). It excludes IsChecked and IsJoined. See spare.go.
	IsSpare bool `cbor:"21,keyasint,omitempty" since:"3"`
	// HasOnlyLaterCopies is set in a spare object if none of its entries precedes its holder's copy in entry order. Only tails read it.
	HasOnlyLaterCopies bool `cbor:"22,keyasint,omitempty" since:"3"`
}

// GetTimeRange returns the smallest range that contains the timestamps of objects.
func GetTimeRange(objects []Object) model.TimeRange {
	timeRange := model.EmptyTimeRange
	for index := range objects {
		timeRange = timeRange.Union(objects[index].Section.TimeRange)
	}
	return timeRange
}

// objectVersion1 is an Object in a page or a root of format 1.
type objectVersion1 struct {
	_                 struct{} `cbor:",toarray"`
	ID                ObjectID
	Section           model.Section
	Size              int64
	MinKey, MaxKey    []byte
	SortedRun         uint64
	CreatedAt         int64
	IsDense, IsSealed bool
}

// UnmarshalCBOR decodes the map of format 2, or the array of format 1. No object of format 1 is sealed, because
// compaction must still check it.
func (o *Object) UnmarshalCBOR(data []byte) error {
	const arrayMajorType = 4
	if data[0]>>5 != arrayMajorType {
		type objectWithoutMethods Object
		return envelope.UnmarshalCBOR(data, (*objectWithoutMethods)(o))
	}
	var old objectVersion1
	err := envelope.UnmarshalCBOR(data, &old)
	*o = Object{
		ID: old.ID, Section: old.Section, Size: old.Size, MinKey: old.MinKey, MaxKey: old.MaxKey, SortedRun: old.SortedRun,
		CreatedAt: old.CreatedAt, IsDense: old.IsDense,
	}
	return err
}

// GetPlacementKey returns the hash from which the nodes that cache and scan the object follow.
func (o *Object) GetPlacementKey() uint64 {
	if o.PlacementKey != 0 {
		return o.PlacementKey
	}
	return xxh3.HashSeed(o.ID.Writer[:], o.ID.Sequence)
}

// SummaryTrailerBytes is the size of the trailer that ends an object with a summary.
const SummaryTrailerBytes = 12

// LocateIDSketch returns the bytes between the summary and its trailer. length is 0 if there are none.
func (o *Object) LocateIDSketch() (offset, length int64) {
	if o.SummaryOffset == 0 {
		return 0, 0
	}
	offset = o.SummaryOffset + o.SummaryLength
	return offset, max(o.Size-SummaryTrailerBytes-offset, 0)
}

// IsPurged reports whether deletions are known to select no entry of o. Any writer may commit a deleted entry, however late, so
// the state of a delete request never shows that.
func (o *Object) IsPurged(deletions model.Deletions) bool {
	digest := deletions.ComputeDigest(o.Section.TimeRange)
	return digest == 0 || digest == o.PurgeDigest
}

// Key returns the bucket key of the object.
func (o *Object) Key() string { return o.ID.formatKey(o.Section.Tenant, dataSuffix) }

const maxKeyBoundBytes = 96

// SetKeyBounds sets MinKey and MaxKey from the first and last stream key in the object. It retains neither.
func (o *Object) SetKeyBounds(first, last model.StreamKey) {
	o.MinKey = bytes.Clone(first[:min(len(first), maxKeyBoundBytes)])
	for index := maxKeyBoundBytes - 1; index < len(last); index++ {
		if last[index] != 0xFF {
			o.MaxKey = append(bytes.Clone(last[:index]), last[index]+1)
			return
		}
	}
	o.MaxKey = bytes.Clone(last)
}

// sortKey orders the objects of a manifest.
type sortKey struct {
	_       struct{} `cbor:",toarray"`
	MaxTime int64
	ID      ObjectID
}

func (o *Object) getSortKey() sortKey { return sortKey{MaxTime: o.Section.TimeRange.Max, ID: o.ID} }

func compareSortKeys(a, b sortKey) int {
	if a.MaxTime != b.MaxTime {
		return cmp.Compare(a.MaxTime, b.MaxTime)
	}
	return CompareObjectIDs(a.ID, b.ID)
}

func compareObjects(a, b Object) int { return compareSortKeys(a.getSortKey(), b.getSortKey()) }

func compareObjectToKey(object Object, key sortKey) int {
	return compareSortKeys(object.getSortKey(), key)
}
