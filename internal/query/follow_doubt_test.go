package query_test

import (
	"testing"
	"time"

	"ringlog/internal/query/tail"
)

// With bounded memory, a Follower has the same state here and in the next test. It reports the doubt in both.
func TestFollowerReportsASentEntryThatIsResentAfterManyPushes(t *testing.T) {
	f := newFollowTestWithLimits(t, tail.Limits{GenerationSize: 1, LoggedPushCount: 8})
	for number := range int64(40) {
		f.requireLines(f.pushRange(0, 100+number, 1)...)
	}
	f.pushRange(0, 100, 1)
	f.requireLines("100?")
}

// As in the previous test, the store has a copy whose arrival the Follower has evicted. But this entry was never sent.
func TestFollowerReportsARetryWhoseFailedAttemptAppearsAfterManyPushes(t *testing.T) {
	f := newFollowTestWithLimits(t, tail.Limits{GenerationSize: 1, LoggedPushCount: 8})
	failedOffset := f.getArrivalOffset()
	for number := range int64(40) {
		f.requireLines(f.pushRange(0, 100+2*number, 1)...)
	}
	f.clock.advance(2 * time.Minute)
	f.requireLines()
	f.pushLine(0, failedOffset, 101)
	f.pushRange(0, 101, 1)
	f.requireLines("101?")
}

// Only the store can tell such an entry from a copy of an evicted one.
func TestFollowerReportsALateEntryWithinAnEarlierPushWithoutTheBucket(t *testing.T) {
	f := newFollowTestWithLimits(t, tinyHistory)
	f.pushLine(0, f.getArrivalOffset(), 10, 12)
	f.requireLines("10", "12")
	f.requireLines(f.pushRange(0, 100, 40)...)
	f.flushAll(300)
	f.requireLines()
	f.failBucket()
	f.pushRange(0, 11, 1)
	f.requireLines("11?")
	f.requireLines(f.pushRange(0, 200, 1)...)
}
