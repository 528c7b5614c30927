package tail

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
)

// followedObjects is the state of Follower.ReadObjects.
type followedObjects struct {
	// listed holds the level-0 objects of all listings. pending holds those that are not read yet, by key.
	listed  catalog.Level0Set
	pending map[string]quorum.ListedObject
	// Unless hasGap is set, every entry of manifest is read, or in an object of listed, or precedes the Follower or its last replay.
	// manifest is nil until it has been read.
	manifest *catalog.Manifest
	hasGap   bool
	// marks holds the highest marks for which manifest was read. Data leaves the listings only when a mark increases.
	marks catalog.Marks
	// replay is nil unless one is in progress.
	replay      *replay
	reservation *memory.Reservation
}

func (o *followedObjects) hasNewMark(marks catalog.Marks) bool {
	for name, value := range marks {
		if known, isKnown := o.marks[name]; !isKnown || value > known {
			return true
		}
	}
	return false
}

// mergeMarks returns the highest of each mark, in a new map.
func mergeMarks(a, b catalog.Marks) catalog.Marks {
	merged := make(catalog.Marks, len(a))
	maps.Copy(merged, a)
	for name, value := range b {
		merged[name] = max(merged[name], value)
	}
	return merged
}

// skipStoredObjects starts the state with the objects of the first listing and the manifest as read.
func (f *Follower) skipStoredObjects(ctx context.Context, listing *quorum.Listing) {
	f.objects.marks = listing.Marks
	for _, object := range listing.Objects {
		f.objects.listed.AddID(object.Partition, object.ID)
	}
	// A tail opens without the bucket too. It then replays once, at the next publication.
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if manifest, err := f.querier.Catalog.GetManifest(ctx, f.request.Tenant, listing.Marks); err == nil {
		f.objects.manifest = manifest
	}
}

// ReadObjects passes to visit the entries of new objects that ReadRecords has missed. After an error that is not from
// visit, it can be called again.
func (f *Follower) ReadObjects(ctx context.Context, visit Visitor) (err error) {
	state := &f.objects
	if f.getProgress().marks == nil {
		return nil
	}
	f.startObjectWait()
	defer func() {
		f.updateProgress(func(progress *followProgress) { progress.isReplaying = false })
		if err == nil {
			f.endObjectWait()
		}
	}()
	if state.replay != nil {
		return f.continueReplay(ctx, visit)
	}
	readAt, err := f.trackObjects(ctx)
	if err != nil {
		return err
	}
	keys := slices.SortedFunc(maps.Keys(state.pending), func(a, b string) int {
		return cmp.Or(cmp.Compare(state.pending[a].Section.TimeRange.Max, state.pending[b].Section.TimeRange.Max), cmp.Compare(a, b))
	})
	firstMissedArrival := int64(math.MaxInt64)
	for _, key := range keys {
		if state.hasGap {
			break
		}
		// Once one object needs a replay, that also reads the later ones.
		firstUnread, err := f.readLevel0Object(ctx, key, firstMissedArrival == math.MaxInt64, visit)
		switch {
		case plan.IsStale(err):
			state.hasGap = true
		case err != nil:
			return err
		case firstUnread == math.MaxInt64:
			delete(state.pending, key)
		default:
			firstMissedArrival = min(firstMissedArrival, firstUnread)
		}
		if _, err := f.trackObjects(ctx); err != nil {
			return err
		}
	}
	switch {
	case state.hasGap:
		f.startFullReplay()
	case firstMissedArrival < math.MaxInt64:
		f.startReplay(firstMissedArrival, readAt, keys)
	default:
		f.advancePosition(readAt, math.MaxInt64)
		return nil
	}
	return f.continueReplay(ctx, visit)
}

// advancePosition records that every attempt is read which was acknowledged before readAt and arrived before nextArrival.
func (f *Follower) advancePosition(readAt time.Time, nextArrival int64) {
	f.updateProgress(func(progress *followProgress) {
		progress.completeArrival = max(progress.completeArrival, min(readAt.Add(-maxVisibilityDelay).UnixMicro(), nextArrival))
	})
}

// trackObjects takes the objects of the listings, and compares the manifest with them. Afterwards, every attempt that was
// acknowledged before readAt is read or in a pending object, unless hasGap is set.
//
// A manifest names only the latest publications of a partition, so a long read must call it often to avoid a gap.
func (f *Follower) trackObjects(ctx context.Context) (readAt time.Time, _ error) {
	state := &f.objects
	progress := f.takeListedObjects()
	if !state.hasNewMark(progress.marks) {
		return progress.recordsReadAt, nil
	}
	manifest, err := f.querier.Catalog.GetManifest(ctx, f.request.Tenant, progress.marks)
	if err != nil {
		return readAt, err
	}
	readRecords := f.takeListedObjects().readRecords
	switch {
	case state.manifest == nil:
		state.manifest, state.hasGap = manifest, true
	case manifest.Version() > state.manifest.Version():
		added, isComplete := manifest.ListSourcesSince(state.manifest)
		hasUnlistedSource := slices.ContainsFunc(added, func(source catalog.Source) bool {
			return len(source.IDs.Subtract(state.listed[source.Partition]).Subtract(readRecords[source.Partition])) > 0
		})
		state.manifest, state.hasGap = manifest, state.hasGap || !isComplete || hasUnlistedSource
	}
	state.marks = progress.marks
	return progress.recordsReadAt, nil
}

func (f *Follower) takeListedObjects() (taken followProgress) {
	f.updateProgress(func(progress *followProgress) { taken, progress.objects = *progress, nil })
	for key, object := range taken.objects {
		if !f.objects.listed[object.Partition].Contains(object.ID) {
			f.objects.listed.AddID(object.Partition, object.ID)
			f.objects.pending[key] = object
		}
	}
	return taken
}

// readLevel0Object finds the pushes of a pending object that are not read. If mayVisit is set and they fit in one page, it
// passes them to visit. Otherwise it returns their first arrival, which is math.MaxInt64 if none is left.
func (f *Follower) readLevel0Object(ctx context.Context, key string, mayVisit bool, visit Visitor) (firstUnread int64, _ error) {
	object, progress := f.objects.pending[key], f.getProgress()
	source := plan.Source{Section: &snapshot.Section{Key: key, Summary: object.Section, Partition: object.Partition, Flusher: object.Flusher}}
	if progress.replayedSources[source.GetKey()] {
		return math.MaxInt64, nil
	}
	filter := f.getFilter()
	if object.ID.IsPack() {
		// A pack repeats flushes of any age, including those that precede the Follower.
		filter.First = max(filter.First, progress.completeArrival)
	}
	pushes, err := f.querier.Logs.SummarizePushes(ctx, f.request, filter, source)
	if err != nil {
		return math.MaxInt64, err
	}
	if pushes = f.duplicates.pushes.selectUnread(object.Partition, pushes, progress.completeArrival); len(pushes) == 0 {
		return math.MaxInt64, nil
	}
	var size int64
	for _, push := range pushes {
		filter.Only = append(filter.Only, push.Arrival)
		size += push.Bytes
	}
	slices.Sort(filter.Only)
	if !mayVisit || size > f.getPageBytes() {
		return filter.Only[0], nil
	}
	page, err := f.querier.Logs.ReadSources(ctx, f.request, filter, []plan.Source{source})
	if err == nil {
		err = f.visitPage(ctx, &page, nil, visit)
	}
	return math.MaxInt64, err
}
