package query_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/sched"
	"ringlog/internal/storage/merge"
)

// publishDensely publishes a partition, and rewrites the new objects by a merge of class that omits the copies of checked entries.
// For sched.Round it publishes a slice instead.
func (f *followTest) publishDensely(partition int, class sched.Class) {
	if class == sched.Round {
		f.startTables()
		f.publishRecords(model.PartitionID(partition))
		return
	}
	f.flushAll(300)
	f.publishPartition(partition)
	f.rewriteObjects(merge.Job{TimeRange: model.AllTime, IsDense: true, Class: class}, func(manifest *catalog.Manifest) []catalog.Object {
		return slices.DeleteFunc(mustSucceed(manifest.ListObjects(f.t.Context(), model.AllTime)), func(object catalog.Object) bool { return object.IsDense })
	})
}

func TestFollowerFindsARetryWhoseFailedAttemptIsInACheckedObject(t *testing.T) {
	for name, class := range map[string]sched.Class{"slice": sched.Round, "compaction": sched.Compaction} {
		for _, lastStep := range []string{"", " and final form"} {
			t.Run(name+lastStep, func(t *testing.T) {
				f := newFollowTest(t)
				f.clock.advance(2 * time.Minute)
				f.requireLines()
				f.pushLine(0, 1, 1)
				f.publishDensely(0, class)
				f.pushLine(0, f.getArrivalOffset(), 1)
				f.publishDensely(0, class)
				if lastStep != "" {
					f.compactAll()
				}
				f.resumeFollower()
				f.requireLines("1")
			})
		}
	}
}

// storeDroppedRetry stores an attempt from before the Follower, and then a retry that a slice makes spare.
func (f *followTest) storeDroppedRetry(number int64) {
	f.pushLine(0, -time.Second.Microseconds(), number)
	f.publishDensely(0, sched.Round)
	f.pushLine(0, f.getArrivalOffset(), number)
	f.publishDensely(0, sched.Round)
}

func TestResumeFromTheFirstMinuteFindsARetryOfAnAttemptFromBeforeTheTail(t *testing.T) {
	f := newFollowTest(t)
	f.requireLines()
	f.storeDroppedRetry(1)
	connected := f.follower
	f.resumeFollower()
	f.resumeFollower() // The second connection has ended before its first read.
	f.requireLines("1")
	f.follower = connected
	f.requireLines("1")
	f.resumeFollower()
	f.requireLines("1")
}

func TestReopenedFollowerFindsARetryOfAnAttemptFromBeforeTheTail(t *testing.T) {
	f := newFollowTest(t)
	mustSucceed(f.resumeAt(0))
	f.storeDroppedRetry(1)
	f.requireLines("1")
}

func TestResumeFromTheFirstMinuteSendsNoEntryBeyondTheLimit(t *testing.T) {
	f := newFollowTest(t)
	const first = int64(time.Minute)
	f.pushRange(0, first, 3)
	f.clock.advance(time.Second)
	f.request.Limit = 1
	f.openFollower()
	f.resumeFollower()
	// The replay lacks the record, and a lagging replica then lists it.
	lagging := maps.Clone(f.records)
	f.flushAll(300)
	f.requireLines()
	f.records = lagging
	f.requireLines(f.pushRange(1, first-1, 1)...)
}
