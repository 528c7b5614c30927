package verify

import (
	"hash/maphash"
	"maps"
	"sync/atomic"

	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
)

const (
	// indexBudgetDivisor gives the part of the memory budget that the identity indexes of one verification share.
	indexBudgetDivisor = 16
	// indexedEntryBytes is the size of an element of identityIndex.owners at the map's lowest load.
	indexedEntryBytes = 40
	// indexedObjectDivisor gives the part of that memory that one object may take. Late lines make many small objects with long time
	// ranges, whereas a large object overlaps few others.
	indexedObjectDivisor = 64
)

// identityIndex holds a hash of each entry of the small objects that later ones overlap, so that those need not probe them. It identifies
// an object by its index in objects, which is in ascending order of the first timestamp.
type identityIndex struct {
	objects []catalog.Object
	memory  *memory.Manager
	// totalCapacity is the sum of the capacity of all indexes of the verification.
	totalCapacity *atomic.Int64
	// capacity is the highest number of hashes so far, since a map does not shrink.
	capacity int64
	// owners maps a hash to an object with that entry.
	owners map[uint64]int
	// indexed holds the objects that have all their entries in owners, and that may overlap the current one.
	indexed      map[int]bool
	indexedCount int64
	seed         maphash.Seed
}

func (v *verifier) newIdentityIndex(objects []catalog.Object) *identityIndex {
	return &identityIndex{
		objects: objects, memory: v.memory, totalCapacity: v.indexCapacity, owners: map[uint64]int{}, indexed: map[int]bool{}, seed: maphash.MakeSeed(),
	}
}

func (x *identityIndex) releaseMemory() {
	x.totalCapacity.Add(-x.capacity)
	x.memory.AddUnreservedBytes(-x.capacity * indexedEntryBytes)
}

// removeObject leaves the hashes of object to reserveEntries.
func (x *identityIndex) removeObject(object int) {
	if x.indexed[object] {
		delete(x.indexed, object)
		x.indexedCount -= x.objects[object].Section.EntryCount
	}
}

// reserveEntries reports whether the index has room for entryCount further hashes of one object.
func (x *identityIndex) reserveEntries(entryCount int64) bool {
	maxCapacity := x.memory.GetBudgetBytes() / indexBudgetDivisor / indexedEntryBytes
	if entryCount > maxCapacity/indexedObjectDivisor {
		return false
	}
	if int64(len(x.owners))+entryCount > x.capacity && int64(len(x.owners)) > 2*x.indexedCount {
		maps.DeleteFunc(x.owners, func(_ uint64, owner int) bool { return !x.indexed[owner] })
	}
	growth := max(0, int64(len(x.owners))+entryCount-x.capacity)
	if x.totalCapacity.Add(growth) > maxCapacity {
		x.totalCapacity.Add(-growth)
		return false
	}
	x.capacity += growth
	x.memory.AddUnreservedBytes(growth * indexedEntryBytes)
	return true
}

// startObject returns the function to call with each run of object, or nil if none is needed. That adds to sharing the indexed objects
// that may have one of the entries. The caller must call removeObject if it does not pass all runs.
func (x *identityIndex) startObject(object int, sharing map[int]bool) (visitRun func(model.Run)) {
	section := x.objects[object].Section
	isOverlapped := object+1 < len(x.objects) && x.objects[object+1].Section.TimeRange.Overlaps(section.TimeRange)
	isAdded := isOverlapped && x.reserveEntries(section.EntryCount)
	if isAdded {
		x.indexed[object] = true
		x.indexedCount += section.EntryCount
	} else if len(x.indexed) == 0 {
		return nil
	}
	return func(run model.Run) {
		keyHash := maphash.Bytes(x.seed, run.Key)
		for index := range run.Entries {
			entry := &run.Entries[index]
			hash := maphash.Comparable(x.seed, [...]uint64{
				keyHash, uint64(entry.Timestamp), entry.Origin, uint64(entry.Occurrence), maphash.Bytes(x.seed, entry.Line), maphash.Bytes(x.seed, entry.Metadata),
			})
			if owner, isFound := x.owners[hash]; isFound && owner != object && x.indexed[owner] {
				sharing[owner] = true
			} else if isAdded {
				x.owners[hash] = object
			}
		}
	}
}
