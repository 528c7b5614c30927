package query_test

import (
	"sync/atomic"
	"testing"

	"ringlog/internal/query/tail"
)

// In these tests one replica has a slow disk, so each record has one holder when the Follower reads it.

// listOneHolder makes listings show one holder of each record, which knows of a second copy.
func (f *followTest) listOneHolder() { f.keepOneHolder(true) }

// evictHistory fills the history of a Follower with tinyHistory.
func (f *followTest) evictHistory() {
	f.t.Helper()
	expected := f.pushRange(1, 1000, 40)
	f.listOneHolder()
	f.requireLines(expected...)
}

func TestLateEntryNeedsNoLookupForEachPushOfASingleReplica(t *testing.T) {
	countListings := func(pushCount int64) int64 {
		f := newFollowTestWithLimits(t, tinyHistory)
		for number := range pushCount {
			f.pushLine(0, f.getArrivalOffset(), 100+number, 300+number)
		}
		f.listOneHolder()
		mustSucceed(f.readLines())
		f.evictHistory()
		var listingCount atomic.Int64
		var recordListing func()
		recordListing = func() {
			listingCount.Add(1)
			f.withLock(func() { f.afterList = recordListing })
		}
		f.withLock(func() { f.afterList = recordListing })
		f.requireLines(f.pushRange(0, 200, 1)...)
		return listingCount.Load()
	}
	if expected, actual := countListings(1), countListings(30); actual != expected {
		t.Errorf("a late entry took %d listings within 30 pushes, and %d within one", actual, expected)
	}
}

func TestFollowerSendsALateEntryWithinARebatchedResendOfASingleReplica(t *testing.T) {
	f := newFollowTestWithLimits(t, tinyHistory)
	f.requireLines(f.pushRange(0, 3, 1)...)
	f.pushLine(0, f.getArrivalOffset(), 1, 3, 5)
	f.listOneHolder()
	f.requireLines("1", "5")
	f.evictHistory()
	f.requireLines(f.pushRange(0, 4, 1)...)
}

func TestFollowerSendsALateEntryWithinAnEvictedPushOfASingleReplica(t *testing.T) {
	f := newFollowTestWithLimits(t, tail.Limits{GenerationSize: 1, LoggedPushCount: 8})
	f.pushLine(0, f.getArrivalOffset(), 1, 3)
	f.listOneHolder()
	f.requireLines("1", "3")
	f.evictHistory()
	for number := range int64(40) {
		f.requireLines(f.pushRange(1, 200+number, 1)...)
	}
	f.flushAll(300)
	f.requireLines()
	f.requireLines(f.pushRange(0, 2, 1)...)
}
