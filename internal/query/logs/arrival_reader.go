package logs

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/status"
)

const (
	// arrivalPageWeight is the weight of sources after which a page ends, however few entries it has.
	arrivalPageWeight = 64 << 20
	// maxSurveyedSections is the number of sections after whose survey a page ends without entries, so that the caller sees progress.
	maxSurveyedSections = 1024
	// maxClockError bounds the time by which the CreatedAt of an object precedes the arrival of one of its entries.
	maxClockError = time.Minute
	// An ArrivalReader reserves replayedObjectBytes for each tenant object after the first objectsPerReservation, in steps of that count.
	replayedObjectBytes   = 1 << 10
	objectsPerReservation = 1024
)

var errTooManyObjects = status.Errorf(status.Unavailable, "this node has no memory to list the objects since the position; open a new tail")

// ArrivalReader reads a log query in the order of last arrivals, a page at a time. It finds every entry that was acknowledged
// before the first page, wherever it moves meanwhile. An entry is in several pages only if its copies have different
// last arrivals.
type ArrivalReader struct {
	// Reservation, unless it is nil, covers the list of objects. Its owner releases it after the last page.
	Reservation *memory.Reservation
	// FirstCreation is the time in Unix microseconds before which no object was created that has an entry to read, apart from
	// maxClockError. The default is the filter's First. It does not advance with the pages, since a clock may have stepped.
	FirstCreation int64

	service *Service
	request Request
	filter  ArrivalFilter
	next    arrivalPosition
	// sources is from the last snapshot, unless mustList is set. firstSources is the unpublished part of the first one that gave a page.
	sources, firstSources []plan.Source
	mustList, hasRead     bool
	// arrivalRanges bounds the arrivals of the unread entries of each source that was surveyed.
	arrivalRanges map[plan.SourceKey]model.TimeRange
	// endArrival is after every arrival of the first snapshot that was surveyed whole, and math.MaxInt64 until then.
	endArrival int64
}

// NewArrivalReader returns a reader of the entries of request's query and time range that filter selects.
func (s *Service) NewArrivalReader(request Request, filter ArrivalFilter) *ArrivalReader {
	return &ArrivalReader{
		service: s, request: request, filter: filter, next: getPushStart(filter.First), mustList: true,
		arrivalRanges: map[plan.SourceKey]model.TimeRange{}, FirstCreation: filter.First, endArrival: math.MaxInt64,
	}
}

// GetNextArrival returns the arrival before which every entry is read. It is math.MaxInt64 at the end.
func (r *ArrivalReader) GetNextArrival() int64 { return r.next.Arrival }

// IsFinished reports whether every entry is read that was acknowledged before the first page.
func (r *ArrivalReader) IsFinished() bool { return r.hasRead && r.next.Arrival >= r.endArrival }

// ListFirstSources returns the records and level-0 sections of the first page's snapshot. The reader finds every acknowledged entry of those.
func (r *ArrivalReader) ListFirstSources() []plan.Source { return r.firstSources }

// ReadPage passes the next page, which has from 0 to about maxBytes, to visit. Each page scans the sources that overlap it
// again. After any error, the next call reads the same entries.
func (r *ArrivalReader) ReadPage(ctx context.Context, maxBytes int64, visit func(*ArrivalPage) error) error {
	var page ArrivalPage
	err := r.service.runRead(ctx, &r.request, func(ctx context.Context, query *plan.Query) (err error) {
		if !r.mustList {
			if page, err = r.scanSources(ctx, query, maxBytes); !plan.IsStale(err) {
				return err
			}
		}
		page, err = r.scanNewSnapshot(ctx, query, maxBytes)
		return err
	})
	if r.mustList = err != nil; err != nil {
		return err
	}
	if err := visit(&page); err != nil {
		return err
	}
	if !r.hasRead {
		r.hasRead = true
		for _, source := range r.sources {
			if source.Section == nil || source.Section.Object == nil {
				r.firstSources = append(r.firstSources, source)
			}
		}
	}
	r.next = page.end
	return nil
}

// scanNewSnapshot replaces r.sources, and returns their next page.
func (r *ArrivalReader) scanNewSnapshot(ctx context.Context, query *plan.Query, maxBytes int64) (page ArrivalPage, _ error) {
	r.sources = nil
	oldestCreation := time.UnixMicro(r.FirstCreation).Add(-maxClockError).Unix()
	objectCount, hasMemory := int64(0), true
	tracker, err := query.TrackTailSources(ctx, r.service.getTailScope(&r.request), func(object *catalog.Object) bool {
		if object.CreatedAt < oldestCreation || !hasMemory {
			return false
		}
		if objectCount++; objectCount%objectsPerReservation == 0 {
			hasMemory = r.Reservation.TryGrow(objectCount * replayedObjectBytes)
		}
		return hasMemory
	})
	if err != nil {
		return page, err
	}
	err = tracker.RunWithReplans(ctx, func(listed *snapshot.Snapshot) (err error) {
		if !hasMemory {
			// Other tails may need what this one has reserved so far.
			r.sources, r.arrivalRanges = nil, nil
			r.Reservation.Release()
			return errTooManyObjects
		}
		r.sources, objectCount = plan.ListSources(listed), 0
		page, err = r.scanSources(ctx, query, maxBytes)
		return err
	})
	return page, err
}

// scanSources returns the next page of r.sources.
func (r *ArrivalReader) scanSources(ctx context.Context, query *plan.Query, maxBytes int64) (ArrivalPage, error) {
	if isComplete, err := r.surveySources(ctx, query); err != nil || !isComplete {
		return ArrivalPage{from: r.next, end: r.next}, err
	}
	if r.endArrival == math.MaxInt64 {
		r.endArrival = math.MinInt64
		for _, arrivalRange := range r.arrivalRanges {
			r.endArrival = max(r.endArrival, arrivalRange.Max+1)
		}
	}
	getRange := func(source plan.Source) model.TimeRange {
		return r.arrivalRanges[source.GetKey()].Intersect(model.TimeRange{Min: r.next.Arrival, Max: math.MaxInt64})
	}
	pending := slices.DeleteFunc(slices.Clone(r.sources), func(source plan.Source) bool { return getRange(source).IsEmpty() })
	slices.SortStableFunc(pending, func(a, b plan.Source) int { return cmp.Compare(getRange(a).Min, getRange(b).Min) })
	parameters := r.service.newReadParameters(&r.request, readEntries, r.filter)
	parameters.From, parameters.MaxBytes = r.next, int64(float64(maxBytes)/r.service.PhaseDivisor)+1
	var weight int64
	for index, source := range pending {
		if first := getRange(source).Min; float64(weight) >= arrivalPageWeight/r.service.PhaseDivisor && first > getRange(pending[index-1]).Min {
			pending, parameters.End = pending[:index], getPushStart(first)
			break
		}
		// A source that continues from the last page does not count, so that it is scanned for a full page.
		if getRange(source).Min > r.next.Arrival {
			weight += source.GetWeight()
		}
	}
	return collectPage(ctx, query, parameters, pending)
}

// surveySources finds arrival ranges that are not known yet, and reports whether those are all. It keeps its progress after an error.
func (r *ArrivalReader) surveySources(ctx context.Context, query *plan.Query) (isComplete bool, _ error) {
	previous := r.arrivalRanges
	r.arrivalRanges = make(map[plan.SourceKey]model.TimeRange, len(r.sources))
	var unknown []plan.Source
	sectionCount, maxCount := 0, int(maxSurveyedSections/r.service.PhaseDivisor)+1
	for _, source := range r.sources {
		if arrivalRange, isKnown := previous[source.GetKey()]; isKnown {
			r.arrivalRanges[source.GetKey()] = arrivalRange
		} else if source.Section == nil {
			unknown = append(unknown, source)
		} else if sectionCount++; sectionCount <= maxCount {
			unknown = append(unknown, source)
		}
	}
	parameters := r.service.newReadParameters(&r.request, readArrivalRanges, r.filter)
	parameters.From = r.next
	return sectionCount <= maxCount, plan.Scatter(ctx, query, plan.Job[readParameters, readResult]{
		Procedure: readProcedure, Sources: unknown, IsLight: true,
		Prepare: func([]int, int) *readParameters { return &parameters },
		Collect: func(indexes []int, _ *readParameters, result *readResult) error {
			for index, source := range result.resolveSources(unknown, indexes) {
				if source != nil {
					r.arrivalRanges[source.GetKey()] = result.ArrivalRanges[index]
				}
			}
			return nil
		},
	})
}
