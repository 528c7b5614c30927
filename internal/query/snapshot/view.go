package snapshot

import (
	"context"
	"errors"
	"math"
	"sync"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// errViewReplaced ends an attempt of View.Run.
var errViewReplaced = errors.New("a source of the query's view has disappeared")

// View gives several trackers the same entries: it holds one listing of the replicas, and one manifest.
//
// A newer object also has entries that arrived later, so no tracker of a View replans alone. The View replans, and its work starts
// again. Each replan drops the new records, so the work ends up with objects, which outlast the records by far.
type View struct {
	// tracker has the records and the level-0 sections.
	tracker *Tracker
	// current is the snapshot of the running attempt.
	current *Snapshot
	// replanMutex is held during replaceSources.
	replanMutex sync.Mutex
}

// OpenView returns a view of the Tenant, TimeRange and List of request.
func (r *Reader) OpenView(ctx context.Context, request Request) (*View, error) {
	request.omitsTenantObjects = true
	tracker, err := r.TrackSources(ctx, request)
	return &View{tracker: tracker}, err
}

// DivideTimeRange returns the part of the view's range from its first record on, and then the earlier part, unless one is empty.
// Records disappear within seconds, so work that runs for each part in this order repeats only the first.
func (v *View) DivideTimeRange() []model.TimeRange {
	whole := v.tracker.GetSnapshot()
	firstTimestamp := int64(math.MaxInt64)
	for _, record := range whole.Records {
		firstTimestamp = min(firstTimestamp, record.TimeRange.Min)
	}
	if len(whole.Records) == 0 || firstTimestamp <= whole.TimeRange.Min {
		return []model.TimeRange{whole.TimeRange}
	}
	return []model.TimeRange{{Min: firstTimestamp, Max: whole.TimeRange.Max}, {Min: whole.TimeRange.Min, Max: firstTimestamp - 1}}
}

// Run calls work until one call has seen no replan.
func (v *View) Run(work func() error) error {
	for {
		v.current = v.tracker.GetSnapshot()
		if err := work(); !errors.Is(err, errViewReplaced) {
			return err
		}
	}
}

// TrackSources is Reader.TrackSources for the work of Run, within the view's time range. It ignores request.List.
func (v *View) TrackSources(ctx context.Context, request Request) (*Tracker, error) {
	whole := v.current
	sources := &Snapshot{TimeRange: request.TimeRange, Ring: whole.Ring, manifest: whole.manifest}
	tracker := &Tracker{reader: v.tracker.reader, request: request, view: v, latest: sources}
	if request.TimeRange.IsEmpty() {
		return tracker, nil
	}
	if whole.manifest != nil {
		err := request.listManifest(ctx, v.tracker.reader, whole.manifest, sources)
		if errors.Is(err, bucket.ErrNotFound) {
			err = v.replaceSources(ctx, &StaleError{ObjectKey: catalog.ManifestKey(request.Tenant), Message: err.Error()}, nil)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, record := range whole.Records {
		if record.TimeRange.Overlaps(request.TimeRange) {
			sources.Records = append(sources.Records, record)
		}
	}
	whole.addSectionsTo(sources, request.TimeRange)
	return tracker, nil
}

// replaceSources returns errViewReplaced after a replan, or the query's error. missing is the section of stale, or nil.
func (v *View) replaceSources(ctx context.Context, stale *StaleError, missing *Section) error {
	v.replanMutex.Lock()
	defer v.replanMutex.Unlock()
	if v.tracker.GetSnapshot() != v.current {
		return errViewReplaced
	}
	if err := v.tracker.HandleFailure(ctx, v.current, stale); err != nil {
		return err
	}
	isListed := false
	if manifest := v.tracker.GetSnapshot().manifest; manifest != nil && missing != nil && missing.Object != nil {
		// The next attempt meets an error of this listing again.
		_ = manifest.VisitObjects(ctx, missing.Summary.TimeRange, func(object *catalog.Object) bool {
			isListed = object.Key() == missing.Key
			return !isListed
		})
	}
	if isListed {
		return v.tracker.reportMissingObject(missing.Key)
	}
	return errViewReplaced
}

// addSectionsTo adds the sections of s that overlap timeRange to target.
func (s *Snapshot) addSectionsTo(target *Snapshot, timeRange model.TimeRange) {
	for _, section := range s.Sections {
		if section.Summary.TimeRange.Overlaps(timeRange) {
			target.Sections = append(target.Sections, section)
		}
	}
}
