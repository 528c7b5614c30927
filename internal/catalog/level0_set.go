package catalog

import (
	"context"
	"maps"
	"slices"

	"ringlog/internal/model"
)

// Level0Set is a set of level-0 objects.
type Level0Set map[model.PartitionID]model.IDSet

func (s Level0Set) AddID(partition model.PartitionID, id model.ID) {
	ids := s[partition]
	ids.Add(id)
	s[partition] = ids
}

// LoadLedger reads the ledger of partition into s, unless s has that partition already.
func (s Level0Set) LoadLedger(ctx context.Context, store *Store, partition model.PartitionID) (err error) {
	if _, isLoaded := s[partition]; !isLoaded {
		s[partition], err = store.ReadLedger(ctx, partition)
	}
	return err
}

func (s Level0Set) ListSources() (sources []Source) {
	for _, partition := range slices.Sorted(maps.Keys(s)) {
		sources = append(sources, Source{Partition: partition, IDs: s[partition]})
	}
	return sources
}

// ListKeys returns the bucket keys of the objects, in order.
func (s Level0Set) ListKeys() (keys []string) {
	for _, source := range s.ListSources() {
		for id := range source.IDs.All() {
			keys = append(keys, Level0Key(source.Partition, id))
		}
	}
	return keys
}

func newLevel0Set(sources []Source) Level0Set {
	set := Level0Set{}
	for _, source := range sources {
		set[source.Partition] = source.IDs
	}
	return set
}

// addAll adds the objects of other to s, and returns s.
func (s Level0Set) addAll(other Level0Set) Level0Set {
	for partition, ids := range other {
		s[partition] = s[partition].Union(ids)
	}
	return s
}

// removeAll removes the objects of other from s, and returns s.
func (s Level0Set) removeAll(other Level0Set) Level0Set {
	for partition, ids := range other {
		if s[partition] = s[partition].Subtract(ids); len(s[partition]) == 0 {
			delete(s, partition)
		}
	}
	return s
}

func (s Level0Set) countRanges() (rangeCount int) {
	for _, ids := range s {
		rangeCount += len(ids)
	}
	return rangeCount
}
