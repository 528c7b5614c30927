// Package snapshot finds the sources that hold a tenant's entries: records on replicas, sections of level-0 objects,
// and the objects of the tenant's manifest. docs/guarantees.md defines the invariants (I) and the counterexamples (T)
// that the comments name.
//
// An entry moves through those three forms in that order, and gains each form before it loses the previous one. A
// Reader lists them in the same order, so it finds every entry at least once. A source may still disappear before the
// query reads it. The query then reports a StaleError to its Tracker, which takes another snapshot (I8).
//
// The package waits only through its Catalog, that Catalog's Environment and a Request's List function, so the
// simulation in test/simulation replays it exactly.
package snapshot

import (
	"slices"
	"sync"
	"sync/atomic"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
)

// Section is a tenant's data in one object. Only Key, Summary, IsJoined and IDSketch are sent to workers. Queries
// share sections, so they change no field but FirstWorker.
type Section struct {
	_       struct{} `cbor:",toarray"`
	Key     string
	Summary model.Section
	// IsJoined is set if the blocks are not in order, so that a merge needs a source for each.
	IsJoined bool
	// FirstKey and LastKey bound the stream keys. They are nil for a level-0 object.
	FirstKey, LastKey []byte `cbor:"-"`
	// IDSketch locates the ID sketch of the object. Its length is 0 if there is none.
	IDSketch block.Extent `cbor:"-"`
	// SortedRun is that of a tenant object, or 0.
	SortedRun uint64 `cbor:"-"`
	// Object is the manifest's entry. It is nil for a level-0 object, which has the fields of its listing instead.
	Object    *catalog.Object   `cbor:"-"`
	Partition model.PartitionID `cbor:"-"`
	ID        model.ID          `cbor:"-"`
	Flusher   model.NodeID      `cbor:"-"`
	// FirstWorker is the memo of placement.Workers.FindPreferred for Object.
	FirstWorker atomic.Uint64 `cbor:"-"`
}

// Snapshot is an immutable set of sources that covers every entry of a Request that was acknowledged before the query
// began. The sources may hold copies of each other's entries.
type Snapshot struct {
	// TimeRange is the part of the request's range that is covered, which is all of it without a Request.Limit.
	TimeRange model.TimeRange
	Ring      *ring.Ring
	Records   []*quorum.ListedRecord
	// Sections has distinct keys. sectionsByKey is built at its first use, which most queries never make.
	Sections      []*Section
	sectionsByKey map[string]*Section
	indexOnce     sync.Once
	// level0Partitions holds the partitions of the level-0 sections, by object key.
	level0Partitions map[string]model.PartitionID
	// manifest is nil if no published entry can lie in TimeRange.
	manifest *catalog.Manifest
}

// GetManifest returns the manifest from which the objects of s come, or nil if it needs none.
func (s *Snapshot) GetManifest() *catalog.Manifest { return s.manifest }

// FindSection returns the section of the object with key, or nil.
func (s *Snapshot) FindSection(key string) *Section {
	s.indexOnce.Do(func() {
		s.sectionsByKey = make(map[string]*Section, len(s.Sections))
		for _, section := range s.Sections {
			s.sectionsByKey[section.Key] = section
		}
	})
	return s.sectionsByKey[key]
}

// isPublished reports whether the manifest of s has the entries of a record or a level-0 object.
func (s *Snapshot) isPublished(partition model.PartitionID, id model.ID) bool {
	return s.manifest != nil && s.manifest.GetSourceIDs(partition).Contains(id)
}

// dropPublishedRecords requires a manifest. The records of a partition are adjacent, and finding its IDs takes linear
// time.
func (s *Snapshot) dropPublishedRecords() {
	var previous *quorum.ListedRecord
	var publishedIDs model.IDSet
	s.Records = slices.DeleteFunc(s.Records, func(record *quorum.ListedRecord) bool {
		if previous == nil || previous.Partition != record.Partition {
			previous, publishedIDs = record, s.manifest.GetSourceIDs(record.Partition)
		}
		return publishedIDs.Contains(record.ID)
	})
}

// dropNewRecords removes the records that arrived since previous. They are not needed, and without them each replan
// has fewer records that a flush could remove, so that a slow query does not replan at every flush.
//
// If a section of previous is gone and is not in the manifest, a record that previous lacks may be old: s may come from replicas
// that have not yet heard that it was flushed to that section. Then every record of the section's partition is kept, or of all
// partitions for a tenant object or an older manifest. hasMovedSource reports whether a record or a section of previous is gone.
func (s *Snapshot) dropNewRecords(previous *Snapshot) (hasMovedSource bool) {
	hasLostSection := map[model.PartitionID]bool{}
	for _, section := range previous.Sections {
		if s.FindSection(section.Key) != nil {
			continue
		}
		partition, isLevel0 := previous.level0Partitions[section.Key]
		if !isLevel0 {
			return true
		}
		hasLostSection[partition] = hasLostSection[partition] || !s.isPublished(partition, section.ID)
	}
	if previous.manifest != nil && (s.manifest == nil || s.manifest.Version() < previous.manifest.Version()) {
		return len(hasLostSection) > 0
	}
	isNeeded := make(map[quorum.RecordKey]bool, len(previous.Records))
	for _, record := range previous.Records {
		isNeeded[record.GetKey()] = true
	}
	s.Records = slices.DeleteFunc(s.Records, func(record *quorum.ListedRecord) bool {
		return !isNeeded[record.GetKey()] && !hasLostSection[record.Partition]
	})
	// Without a lost section, the remaining records are a subset of those of previous.
	return len(hasLostSection) > 0 || len(s.Records) < len(previous.Records)
}
