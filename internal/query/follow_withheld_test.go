package query_test

import (
	"context"
	"maps"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/query/tail"
	"ringlog/internal/quorum"
)

// List adds to testCluster.List what replicas do for a Follower: the cursor, the peers' copies and the flushed records.
func (f *followTest) List(ctx context.Context, tenant string, timeRange model.TimeRange, maxRecords int, cursor quorum.Cursor) (quorum.Listing, error) {
	listing, err := f.testCluster.List(ctx, tenant, timeRange, maxRecords, cursor)
	records := listing.Records
	listing.Records, listing.Cursor = nil, quorum.Cursor{}
	for _, record := range records {
		ids := listing.Cursor[record.Partition]
		ids.Add(record.ID)
		listing.Cursor[record.Partition] = ids
		if record.NeedsNoCopy = record.NeedsNoCopy && cursor != nil; !cursor[record.Partition].Contains(record.ID) {
			listing.Records = append(listing.Records, record)
		}
	}
	for index := range listing.Objects {
		listing.Objects[index].FlushedIDs = f.flushedIDs
	}
	return listing, err
}

// keepOneHolder makes listings show one holder of each record.
func (f *followTest) keepOneHolder(knowsOfCopy bool) {
	f.withLock(func() {
		for key, record := range f.records {
			record.listed.Holders, record.listed.NeedsNoCopy = record.listed.Holders[:1], knowsOfCopy
			f.records[key] = record
		}
	})
}

func TestFollowerSendsADividedRetryOfAnAttemptThatTheStoreHasLostOnce(t *testing.T) {
	for _, hasLaggingReplica := range []bool{false, true} {
		for _, isResumed := range []bool{false, true} {
			f := newFollowTestWithLimits(t, tinyHistory)
			f.pushLine(0, f.getArrivalOffset(), 1, 2)
			f.keepOneHolder(false)
			if isResumed {
				f.resumeFollower()
			}
			f.requireLines()
			f.withLock(func() { clear(f.records) }) // The only replica with the failed attempt stops.
			expected := f.pushRange(0, 100, 40)
			if hasLaggingReplica {
				f.listOneHolder()
			}
			f.requireLines(expected...)
			arrivalOffset := f.getArrivalOffset()
			f.pushLine(0, arrivalOffset, 1)
			f.pushLine(1, arrivalOffset, 2)
			f.requireLines("1", "2")
			f.publishAndCompact()
			f.requireLines()
		}
	}
}

func TestWithheldRecordDelaysOnlyThePosition(t *testing.T) {
	for name, makeSafe := range map[string]func(*followTest){
		"copied": (*followTest).listOneHolder, "flushed": func(f *followTest) { f.flushAll(300) }, "published": (*followTest).publishAndCompact,
		"copied after a disconnection": func(f *followTest) { f.resumeFollower(); f.requireLines("2"); f.listOneHolder() },
	} {
		for _, isResumed := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				f := newFollowTest(t)
				f.clock.advance(time.Minute)
				f.pushRange(0, 1, 1)
				f.keepOneHolder(false)
				if f.clock.advance(2 * time.Minute); isResumed {
					f.resumeFollower()
				}
				f.requireLines(f.pushRange(0, 2, 1)...)
				for range 2 {
					f.clock.advance(2 * time.Minute)
					f.requireLines()
				}
				makeSafe(f)
				f.requireLines("1")
				if lag := f.clock.now.Load() - f.follower.GetPosition(); lag != time.Minute.Microseconds() {
					t.Errorf("the position lags by %d microseconds, expected a minute", lag)
				}
			})
		}
	}
}

func TestWithheldRecordsExcludeThoseOfAListedObject(t *testing.T) {
	f := newFollowTest(t)
	f.pushRange(0, 1, 1)
	f.keepOneHolder(false)
	lagging := maps.Clone(f.records)
	for key := range lagging {
		f.flushedIDs.Add(key.ID)
	}
	f.flushAll(300)
	f.resumeFollower()
	mustSucceed(0, f.follower.ReadRecords(t.Context(), func(tail.Batch) error { return nil }))
	// The replay lists two replicas that lack the notice.
	f.records, f.level0Objects = lagging, nil
	f.requireLines("1")
}

func TestWithheldRecordsOfAReplayExcludeThoseWithAnUnlistedCopy(t *testing.T) {
	f := newFollowTest(t)
	expected := f.pushRange(0, 1, 1)
	f.listOneHolder()
	f.resumeFollower()
	f.requireLines(expected...)
}

// The search for the first entries can ask the two replicas that lack the record.
func TestFollowerSendsARecordThatHadOneHolderAtItsOpening(t *testing.T) {
	f := newFollowTest(t)
	f.request.TimeRange.Min = testStart + 100
	f.pushLine(0, f.getArrivalOffset(), 99, 101)
	f.keepOneHolder(false)
	f.clock.advance(time.Millisecond)
	unreplicated := maps.Clone(f.records)
	f.afterList = func() { f.withLock(func() { clear(f.records) }) }
	f.openFollower()
	f.records = unreplicated
	f.requireLines()
	f.listOneHolder()
	// Line 99 precedes the start, and arrived before the opening.
	f.requireLines("101")
	f.publishAndCompact()
	f.requireLines()
}
