package query_test

import (
	"slices"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/sched"
	"ringlog/internal/storage/merge"
)

// publishDensely publishes a partition, and rewrites the new objects by a merge of class that omits the copies of checked entries.
func (f *followTest) publishDensely(partition int, class sched.Class) {
	f.flushAll(300)
	f.publishPartition(partition)
	f.rewriteObjects(merge.Job{TimeRange: model.AllTime, IsDense: true, Class: class}, func(manifest *catalog.Manifest) []catalog.Object {
		return slices.DeleteFunc(mustSucceed(manifest.ListObjects(f.t.Context(), model.AllTime)), func(object catalog.Object) bool { return object.IsDense })
	})
}

func TestFollowerFindsARetryWhoseFailedAttemptIsInACheckedObject(t *testing.T) {
	for name, class := range map[string]sched.Class{"round": sched.Round, "compaction": sched.Compaction} {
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

func TestResumeFromTheFirstMinuteFindsARetryOfAnAttemptFromBeforeTheTail(t *testing.T) {
	f := newFollowTest(t)
	f.requireLines()
	f.pushLine(0, -time.Second.Microseconds(), 1) // The failed attempt appears after the client has disconnected.
	f.publishDensely(0, sched.Round)
	f.pushLine(0, f.getArrivalOffset(), 1)
	f.publishDensely(0, sched.Round)
	connected := f.follower
	f.resumeFollower()
	f.expectLines("A resume from a tail's first minute omits a retry", "1")
	f.follower = connected
	f.requireLines("1")
}
