package tail

import (
	"math"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
	"ringlog/internal/ring"
	"ringlog/internal/status"
)

const (
	// maxPositionLead is how far a cursor from another node may lie after the clock, unless that was corrected backward.
	maxPositionLead = time.Second
	// maxOpeningDelay bounds the wait of a new tail for the slowest clock. With a larger lag, the tail opens at that clock's time.
	maxOpeningDelay = 2 * time.Second
	// maxRewind bounds the earlier entries that a resume repeats because the time was wrongly in the past for a while.
	maxRewind = 24 * time.Hour
	// correctionMargin is in microseconds.
	correctionMargin = int64(ring.TimeCorrectionMargin / time.Microsecond)
)

var (
	errTimeCorrected = finalError{status.Errorf(status.Unavailable,
		"the cluster's time was corrected backward; reconnect for the later entries")}
	errUnrecordedCorrection = status.Errorf(status.Unavailable,
		"the time was corrected backward since the cursor in resume_from, and the bucket has no record of that yet; retry")
	errCorrectionsUnknown = status.Errorf(status.InvalidArgument,
		"since the cursor in resume_from, repair-ring has rebuilt the ring; query the range and open a new tail")
	errRewindTooLong = status.Errorf(status.InvalidArgument,
		"since the cursor in resume_from, the cluster's time was corrected to over %s before both the cursor and now; "+
			"query the range and open a new tail", maxRewind)
)

// Cursor is all that a node needs to continue a tail. It selects the entries that may not have been sent by their last
// arrivals, which are in Unix microseconds. Record IDs cannot do that, since compaction discards them.
//
// Arrivals repeat after a backward correction of the time. The ring records each correction, so a cursor names the ring version
// under which its arrivals count. A tail closes when the ring gets another correction, and the resume rewinds the cursor.
type Cursor struct {
	// RingVersion is the version up to which the cursor takes ring.State.TimeCorrections into account.
	RingVersion uint64
	// Every acknowledged attempt that arrived before Position is sent, or precedes the tail.
	Position int64
	// An entry that arrived before OpenedAt precedes the tail if its timestamp is at most HistoryEnd. The others of the minute
	// before OpenedAt are selected: such an attempt may become visible later, and the store may drop its retry as a copy
	// (probe.MaxCopyDelay).
	OpenedAt, HistoryEnd int64
	// OldArrivals holds the selected arrivals of the time before a correction. Earlier ones that are still in the future can
	// only be from that time too, so they are not selected.
	OldArrivals model.TimeRange
	// CorrectedFrom is the From of the last correction that OldArrivals covers. Several nodes may record that one.
	CorrectedFrom int64
	// Backlog has no Limit once the earlier entries are sent.
	Backlog backlogSelection
}

// backlogSelection is the newest Limit entries from the timestamp Start on, of those that arrived before EndArrival.
//
// Without a Limit, EndArrival is 0, or the position at which an unfinished replay began. The previous release ignores that.
type backlogSelection struct{ Start, Limit, EndArrival int64 }

// getReplayStart returns a position at which all objects had been read that were created before it. A position within a replay
// lacks that property: the replay follows the arrivals, and a node whose time is ahead assigns some that are after the CreatedAt of their object.
func (c *Cursor) getReplayStart() int64 {
	if c.Backlog.Limit == 0 && c.Backlog.EndArrival != 0 {
		return min(c.Position, c.Backlog.EndArrival)
	}
	return c.Position
}

// getSlowestTime returns a time that the clocks of all nodes have reached. It ignores a forward step until each attempt that
// arrived before the step is visible.
func getSlowestTime(querier *query.Services) time.Time {
	now := querier.Clock.Now()
	return now.Add(-querier.GetClockLag().Recent)
}

// newOpeningCursor returns the cursor of a tail that opens now, with the result of request as its earlier entries. After
// openingDelay, no node assigns an arrival before its OpenedAt.
func newOpeningCursor(querier *query.Services, request *logs.Request) (_ Cursor, openingDelay time.Duration) {
	// The ring is read first, so that the cursor claims no correction that came after its time.
	ringVersion, corrections := listCorrections(querier, 0)
	now, lag := querier.Clock.Now().UnixMicro(), querier.GetClockLag()
	openedAt, openingDelay := now, lag.Current
	if openingDelay > maxOpeningDelay {
		openedAt, openingDelay = now-lag.Current.Microseconds(), 0
	}
	cursor := Cursor{
		RingVersion: ringVersion, Position: max(now-lag.Recent.Microseconds()-maxVisibilityDelay.Microseconds(), 1), OpenedAt: openedAt,
		HistoryEnd: max(request.TimeRange.Min, math.MinInt64+1) - 1,
		Backlog:    backlogSelection{Start: request.TimeRange.Min, Limit: int64(request.Limit), EndArrival: openedAt},
	}
	for _, correction := range corrections {
		if correction.From > max(now, cursor.OldArrivals.Max) {
			cursor.CorrectedFrom = correction.From
			// Other nodes may keep the old time a little longer.
			cursor.OldArrivals = model.TimeRange{Min: correction.From - correctionMargin, Max: correction.From}
		}
	}
	return cursor, openingDelay
}

// listCorrections returns the ring's version, and its corrections after knownVersion, oldest first. One that the node has yet to
// record has the version math.MaxUint64.
func listCorrections(querier *query.Services, knownVersion uint64) (ringVersion uint64, corrections []ring.TimeCorrection) {
	// A correction moves from the node to the ring, so it is found at least once in this order.
	if unrecorded := querier.GetUnrecordedTimeCorrection(); unrecorded != nil {
		corrections = []ring.TimeCorrection{{Version: math.MaxUint64, From: unrecorded.From, To: unrecorded.To}}
	}
	current := querier.Rings.Current()
	return current.Version, slices.DeleteFunc(slices.Concat(current.TimeCorrections, corrections), func(correction ring.TimeCorrection) bool {
		return correction.Version <= knownVersion
	})
}

func (c *Cursor) isInFuture(now time.Time) bool {
	return max(c.Position, c.OpenedAt) > now.Add(maxPositionLead).UnixMicro()
}

// getFirstCreation returns a time from which the objects were created that hold the unread entries of a replay from replayStart.
// After a backward correction, that precedes the arrivals of the old time.
func (c *Cursor) getFirstCreation(querier *query.Services, replayStart int64) int64 {
	firstCreation := replayStart
	_, corrections := listCorrections(querier, 0)
	for _, correction := range corrections {
		if correction.From+correctionMargin >= replayStart {
			// A tail that opened after the correction has no entry of the old time to send.
			firstCreation = min(firstCreation, max(correction.To-correctionMargin, c.OpenedAt))
		}
	}
	return firstCreation
}

// checkTime returns errTimeCorrected if a tail at c must close. A correction that is not recorded yet closes it later.
func (c *Cursor) checkTime(querier *query.Services) error {
	ringVersion, corrections := listCorrections(querier, c.RingVersion)
	if c.isInFuture(querier.Clock.Now()) || len(corrections) > 0 && corrections[0].Version <= ringVersion {
		return errTimeCorrected
	}
	return nil
}

// applyCorrections rewinds c, so that it also selects each push since the corrections that it does not know.
func (c *Cursor) applyCorrections(querier *query.Services) error {
	ringVersion, corrections := listCorrections(querier, c.RingVersion)
	now := querier.Clock.Now()
	minPosition := min(c.Position, now.UnixMicro()) - maxRewind.Microseconds()
	for _, correction := range corrections {
		if correction.Version > ringVersion {
			return errUnrecordedCorrection
		}
		if correction.IsUnbounded() {
			return errCorrectionsUnknown
		}
		if distance := correction.From - c.CorrectedFrom; max(distance, -distance) > correctionMargin {
			c.CorrectedFrom = correction.From
			c.OldArrivals = model.TimeRange{Min: c.Position, Max: max(c.OldArrivals.Max, correction.From)}
		}
		firstArrival := max(correction.To-correctionMargin, 1)
		c.Position, c.OpenedAt = min(c.Position, firstArrival), min(c.OpenedAt, firstArrival)
	}
	c.RingVersion = max(c.RingVersion, ringVersion)
	switch {
	case c.isInFuture(now):
		return errUnrecordedCorrection
	case c.Position < minPosition:
		return errRewindTooLong
	}
	return nil
}
