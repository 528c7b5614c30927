package tail

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/plan"
)

// replay reads all sources of the tenant in the order of arrivals, so that the position advances with each page.
type replay struct {
	reader *logs.ArrivalReader
	// At the end, every attempt that was acknowledged before readAt is read, and so are the pending objects with objectKeys.
	// The entries of withheld are the exception.
	readAt     time.Time
	objectKeys []string
	// isFull means that the replay begins at the position.
	isFull bool
	// readID is that of the pushes that the replay logs.
	readID   uint32
	withheld withheldEntries
}

// startFullReplay closes the gap: it starts a replay of every attempt that may be unread.
func (f *Follower) startFullReplay() {
	f.objects.hasGap = false
	f.startReplay(math.MinInt64, getSlowestTime(f.querier), slices.Collect(maps.Keys(f.objects.pending)))
	f.objects.replay.isFull = true
}

func (f *Follower) startReplay(firstArrival int64, readAt time.Time, objectKeys []string) {
	filter := f.getFilter()
	filter.First = max(firstArrival, f.getProgress().completeArrival)
	f.objects.replay = &replay{
		reader: f.querier.Logs.NewArrivalReader(f.request, filter), readAt: readAt, objectKeys: objectKeys,
		withheld: newWithheldEntries(f.objects.pending),
	}
	var replayStart int64
	f.updateProgress(func(progress *followProgress) { replayStart = progress.beginReplayRange(progress.completeArrival) })
	f.objects.replay.reader.FirstCreation = f.origin.getFirstCreation(f.querier, replayStart)
	f.objects.replay.reader.Reservation = f.objects.reservation
}

// maxReplayRanges bounds followProgress.replayRanges. A slow client can be several replays behind.
const maxReplayRanges = 8

// beginReplayRange adds a range from start unless the last one is unfinished, and returns the start of the last one.
func (p *followProgress) beginReplayRange(start int64) int64 {
	if count := len(p.replayRanges); count > 0 && p.replayRanges[count-1].Max == math.MaxInt64 {
		return p.replayRanges[count-1].Min
	}
	ranges := append(slices.Clone(p.replayRanges), model.TimeRange{Min: start, Max: math.MaxInt64})
	if len(ranges) > maxReplayRanges {
		ranges = slices.Replace(ranges, 0, 2, ranges[0].Union(ranges[1]))
	}
	p.replayRanges = ranges
	return start
}

func (p *followProgress) endReplayRange() {
	p.replayRanges = slices.Clone(p.replayRanges)
	p.replayRanges[len(p.replayRanges)-1].Max = p.completeArrival
}

// continueReplay reads the remaining pages. After an error it continues with the page that failed.
func (f *Follower) continueReplay(ctx context.Context, visit Visitor) error {
	current := f.objects.replay
	f.updateProgress(func(progress *followProgress) { progress.isReplaying = current.isFull })
	for !current.reader.IsFinished() {
		if err := current.reader.ReadPage(ctx, f.getPageBytes(), func(page *logs.ArrivalPage) error {
			f.endObjectWait()
			defer f.startObjectWait()
			current.withheld.removeFromPage(page)
			return f.visitPage(ctx, page, current, visit)
		}); err != nil {
			return err
		}
		f.advancePosition(current.readAt, min(current.reader.GetNextArrival(), current.withheld.firstArrival))
		if _, err := f.trackObjects(ctx); err != nil {
			return err
		}
	}
	for _, key := range current.objectKeys {
		delete(f.objects.pending, key)
	}
	if current.isFull {
		replayed := map[plan.SourceKey]bool{}
		for _, source := range current.reader.ListFirstSources() {
			replayed[source.GetKey()] = !current.withheld.mayBeIn(source)
		}
		f.updateProgress(func(progress *followProgress) { progress.replayedSources = replayed })
	}
	f.updateProgress((*followProgress).endReplayRange)
	f.objects.replay = nil
	f.objects.reservation.Release()
	return nil
}

func (f *Follower) startObjectWait() {
	f.updateProgress(func(progress *followProgress) {
		if progress.objectWaitStart.IsZero() {
			progress.objectWaitStart = f.querier.Clock.Now()
		}
	})
}

func (f *Follower) endObjectWait() {
	f.updateProgress(func(progress *followProgress) { progress.objectWaitStart = time.Time{} })
}

// shouldWaitForReplay reports whether ReadRecords leaves the records to a replay.
func (f *Follower) shouldWaitForReplay() bool {
	progress := f.getProgress()
	return progress.isReplaying && (progress.objectWaitStart.IsZero() || f.querier.Clock.Now().Sub(progress.objectWaitStart) < replayStallTimeout)
}
