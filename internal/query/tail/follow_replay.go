package tail

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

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
	f.objects.replay.reader.FirstCreation = f.origin.getFirstCreation(f.querier, filter.First)
	f.objects.replay.reader.Reservation = f.objects.reservation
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
