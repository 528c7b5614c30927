package tail

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
)

// followedObjects is the state of Follower.ReadObjects.
type followedObjects struct {
	// pending holds the level-0 objects that are listed and not read yet, by key. interrupted has the keys of those whose
	// reading has begun.
	pending     map[string]quorum.ListedObject
	interrupted map[string]bool
	// readLevel0 holds the level-0 objects whose entries are all read, or precede the Follower.
	readLevel0 level0Set
	// mustReadManifest is set if a level-0 object was deleted before it was read, or a read of the manifest failed.
	mustReadManifest bool
	// readTenantObjects holds the keys that the last search of the manifest read.
	readTenantObjects map[string]bool
	// marks holds the highest marks for which the manifest was checked. Data enters it only when a mark increases.
	marks catalog.Marks
	// Every entry that was acknowledged before readAt is read.
	readAt time.Time
}

func newFollowedObjects(marks catalog.Marks, readAt time.Time) followedObjects {
	return followedObjects{
		pending: map[string]quorum.ListedObject{}, interrupted: map[string]bool{}, readLevel0: level0Set{},
		readTenantObjects: map[string]bool{}, marks: marks, readAt: readAt,
	}
}

func (o *followedObjects) hasNewMark(marks catalog.Marks) bool {
	for name, value := range marks {
		if known, isKnown := o.marks[name]; !isKnown || value > known {
			return true
		}
	}
	return false
}

// level0Set is a set of level-0 objects.
type level0Set map[model.PartitionID]model.IDSet

func (s level0Set) addObject(object quorum.ListedObject) {
	ids := s[object.Partition]
	ids.Add(object.ID)
	s[object.Partition] = ids
}

func (s level0Set) addSources(sources []catalog.Source) {
	for _, source := range sources {
		s[source.Partition] = slices.Clone(s[source.Partition].Union(source.IDs))
	}
}

// skipStoredObjects starts the state with the objects of the first listing and the manifest as read.
func (f *Follower) skipStoredObjects(ctx context.Context, listing quorum.Listing) {
	f.objects = newFollowedObjects(maps.Clone(listing.Marks), f.startTime)
	for _, object := range listing.Objects {
		f.objects.readLevel0.addObject(object)
	}
	// A tail opens without the bucket too. It then searches the manifest once, at the next publication.
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if manifest, err := f.querier.Catalog.GetManifest(ctx, f.request.Tenant, listing.Marks); err == nil {
		sources, _ := manifest.ListSources()
		f.objects.readLevel0.addSources(sources)
	}
}

// ReadObjects passes to visit the entries of new objects that ReadRecords has missed. After an error it can be called
// again.
func (f *Follower) ReadObjects(ctx context.Context, visit Visitor) error {
	f.mutex.Lock()
	progress := f.progress
	f.progress.objects = nil
	f.mutex.Unlock()

	state := &f.objects
	// A manifest names only the sources of each partition's latest publication. If those were listed before any mark rose,
	// no object can have been flushed and published between two listings.
	expectedSources := level0Set{}
	for partition, ids := range state.readLevel0 {
		expectedSources[partition] = slices.Clone(ids)
	}
	for key, object := range progress.objects {
		if !state.readLevel0[object.Partition].Contains(object.ID) {
			state.pending[key] = object.ListedObject
		}
		if !state.hasNewMark(object.marks) {
			expectedSources.addObject(object.ListedObject)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(state.pending), func(a, b string) int {
		return cmp.Compare(state.pending[a].Section.TimeRange.Max, state.pending[b].Section.TimeRange.Max)
	}) {
		err := f.readLevel0Object(ctx, key, visit)
		if plan.IsStale(err) {
			// A level-0 object is deleted only after it is published.
			f.querier.Catalog.Invalidate(f.request.Tenant)
			state.mustReadManifest = true
		} else if err != nil {
			return err
		}
		state.readLevel0.addObject(state.pending[key])
		delete(state.pending, key)
		delete(state.interrupted, key)
	}
	if state.hasNewMark(progress.marks) || state.mustReadManifest {
		if err := f.readManifest(ctx, progress.marks, expectedSources, visit); err != nil {
			// A compaction may have replaced an object or a page of the cached manifest.
			f.querier.Catalog.Invalidate(f.request.Tenant)
			state.mustReadManifest = true
			return err
		}
		for name, value := range progress.marks {
			state.marks[name] = max(state.marks[name], value)
		}
		state.mustReadManifest = false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	state.readAt = progress.recordsReadAt
	return nil
}

// readLevel0Object passes the entries of the pushes that f.pushes lacks to visit. Two pushes may have one Arrival, so it
// compares the digests of the others, and reads those that differ again.
func (f *Follower) readLevel0Object(ctx context.Context, key string, visit Visitor) error {
	object := f.objects.pending[key]
	listed := &snapshot.Section{Key: key, Summary: object.Section, Partition: object.Partition, Flusher: object.Flusher}
	wasInterrupted := f.objects.interrupted[key]
	// The decision for an Arrival holds for the whole object, although ReadRecords keeps adding pushes.
	isLogged := map[int64]bool{}
	missed, skipped := pushDigests{}, pushDigests{}
	err := f.scanSection(ctx, listed, f.startTime, func(entries []logs.StoredEntry) error {
		entries = slices.DeleteFunc(entries, func(entry logs.StoredEntry) bool {
			if _, isDecided := isLogged[entry.Arrival]; !isDecided {
				isLogged[entry.Arrival] = f.pushes.mayContain(entry.Arrival)
			}
			if isLogged[entry.Arrival] {
				skipped[entry.Arrival] += entry.HashIdentity()
			}
			return isLogged[entry.Arrival]
		})
		missed.addEntries(entries)
		f.objects.interrupted[key] = true
		return visit(entries, wasInterrupted)
	})
	if err != nil {
		return err
	}
	maps.DeleteFunc(skipped, func(arrival int64, digest uint64) bool { return f.pushes.hasRead(object.Partition, arrival, digest) })
	f.pushes.addDigests(object.Partition, missed)
	if len(skipped) == 0 {
		return nil
	}
	return f.scanSection(ctx, listed, f.objects.readAt, func(entries []logs.StoredEntry) error {
		return visit(slices.DeleteFunc(entries, func(entry logs.StoredEntry) bool { return skipped[entry.Arrival] == 0 }), true)
	})
}

// readManifest reads the tenant's new objects, unless the manifest shows that they hold only entries of expectedSources.
func (f *Follower) readManifest(
	ctx context.Context, marks catalog.Marks, expectedSources level0Set, visit Visitor,
) error {
	state, scope := &f.objects, f.getScope()
	manifest, err := f.querier.Catalog.GetManifest(ctx, f.request.Tenant, marks)
	if err != nil {
		return err
	}
	sources, isComplete := manifest.ListSources()
	hasUnreadSource := slices.ContainsFunc(sources, func(source catalog.Source) bool {
		return len(source.IDs.Subtract(expectedSources[source.Partition])) > 0
	})
	if isComplete && !hasUnreadSource && !state.mustReadManifest {
		return nil
	}
	objects, err := manifest.ListObjects(ctx, scope.TimeRange)
	if err != nil {
		return err
	}
	listedKeys := map[string]bool{}
	for _, object := range objects {
		if object.CreatedAt < state.readAt.Add(-maxVisibilityDelay).Unix() || !scope.OverlapsKeys(object.MinKey, object.MaxKey) {
			continue
		}
		listed := &snapshot.Section{Key: object.Key(), Summary: object.Section, Object: &object}
		if !state.readTenantObjects[listed.Key] {
			if err := f.scanSection(ctx, listed, state.readAt, func(entries []logs.StoredEntry) error { return visit(entries, true) }); err != nil {
				return err
			}
		}
		state.readTenantObjects[listed.Key] = true
		listedKeys[listed.Key] = true
	}
	state.readTenantObjects = listedKeys
	state.readLevel0.addSources(sources)
	return nil
}

// scanSection passes the entries that may have been acknowledged after readAt to visit.
func (f *Follower) scanSection(ctx context.Context, listed *snapshot.Section, readAt time.Time, visit func([]logs.StoredEntry) error) error {
	oldestArrival, startArrival := readAt.Add(-maxVisibilityDelay).UnixMicro(), f.startTime.UnixMicro()
	return f.querier.Logs.ReadSources(ctx, f.request, []plan.Source{{Section: listed}}, func(entries []logs.StoredEntry) error {
		return visit(slices.DeleteFunc(entries, func(entry logs.StoredEntry) bool {
			return entry.Arrival < oldestArrival || entry.Arrival < startArrival && entry.Timestamp <= f.historyEnd
		}))
	})
}
