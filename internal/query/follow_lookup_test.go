package query_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/tail"
	"ringlog/internal/slowtest"
)

func TestFollowerRecognizesAPushThatExceedsTheLimitOfAQuery(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const halfCount = logs.MaxLimit/2 + 100
	f := newFollowTestWithLimits(t, tail.Limits{GenerationSize: 1, GetPageBytes: func() int64 { return 2 << 20 }})
	numbers := make([]int64, 2*halfCount)
	for index := range numbers {
		numbers[index] = int64(100 + index)
	}
	// A flush separates two records of the push, so no digest of an object equals one of the log.
	arrivalOffset := f.getArrivalOffset()
	f.pushLine(0, arrivalOffset, numbers...)
	if lineCount := len(mustSucceed(f.readLines())); lineCount != len(numbers) {
		t.Fatalf("read %d lines, expected %d", lineCount, len(numbers))
	}
	f.withLock(func() { clear(f.records) })
	for _, half := range [][]int64{numbers[:halfCount], numbers[halfCount:]} {
		f.pushLine(0, arrivalOffset, half...)
		f.flushAll(64 << 10)
	}
	f.requireLines()
}

func (f *followTest) failBucket() {
	f.store.SetHook(func(context.Context, bucket.Operation, string, func() error) error {
		return errors.New("injected failure")
	})
}

func TestFollowerNeedsNoBucketForALateEntryBetweenEarlierPushes(t *testing.T) {
	f := newFollowTestWithLimits(t, tinyHistory)
	for _, first := range []int64{100, 200, 300} {
		f.requireLines(f.pushRange(0, first, 20)...)
	}
	f.flushAll(300)
	f.requireLines()
	f.failBucket()
	f.requireLines(f.pushRange(0, 150, 1)...)
}

func TestResumedFollowerReadsRecordsWhileItsReplayWaitsForTheBucket(t *testing.T) {
	f := newFollowTest(t)
	f.requireLines(f.pushRange(0, 10, 1)...)
	f.flushAll(300)
	f.resumeFollower()
	f.pushRange(0, 20, 1)
	var lines []string
	readRecords := func() {
		mustSucceed(0, f.follower.ReadRecords(t.Context(), func(batch tail.Batch) error {
			for _, entry := range batch.Entries {
				lines = append(lines, string(entry.Line))
			}
			return nil
		}))
	}
	readRecords()
	isStalled, isReleased, outcome := make(chan struct{}, 100), make(chan struct{}), make(chan error)
	f.store.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
		isStalled <- struct{}{}
		<-isReleased
		return apply()
	})
	go func() { outcome <- f.follower.ReadObjects(t.Context(), func(tail.Batch) error { return nil }) }()
	<-isStalled
	for _, step := range []struct {
		delay         time.Duration
		expectedCount int
	}{{time.Second, 0}, {5 * time.Second, 1}} {
		f.clock.advance(step.delay)
		if readRecords(); len(lines) != step.expectedCount {
			t.Errorf("after %s more, read %q; expected %d lines", step.delay, lines, step.expectedCount)
		}
	}
	close(isReleased)
	mustSucceed(0, <-outcome)
}

func TestLateResumeWithoutACorrectionRepeatsNoEarlierEntry(t *testing.T) {
	f := newFollowTest(t)
	f.pushRange(0, 10, 1)
	f.clock.advance(time.Second)
	f.request.Limit = 1
	f.openFollower()
	f.clock.advance(10 * time.Hour)
	f.resumeFollower()
	f.requireLines(f.pushRange(0, 20, 1)...)
}

func TestReplayShowsProgressWhileItSurveysManyObjects(t *testing.T) {
	const objectCount = 6
	f := newFollowTest(t)
	f.setPhaseDivisor(2000)
	for number := range int64(objectCount) {
		f.pushRange(0, 10+number, 1)
		f.flushAll(300)
	}
	f.resumeFollower()
	var emptyBatchCount, entryCount int
	visit := func(batch tail.Batch) error {
		if entryCount += len(batch.Entries); entryCount == 0 && batch.IsReplay {
			emptyBatchCount++
		}
		return nil
	}
	mustSucceed(0, errors.Join(f.follower.ReadRecords(t.Context(), visit), f.follower.ReadObjects(t.Context(), visit)))
	if emptyBatchCount < objectCount-1 || entryCount != objectCount {
		t.Errorf("expected %d entries after a batch for each surveyed object, actual %d after %d batches", objectCount, entryCount, emptyBatchCount)
	}
}
