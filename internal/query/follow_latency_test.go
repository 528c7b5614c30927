package query_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"ringlog/internal/bucket"
)

func TestReplayNeedsNoBucketRoundTripForEachObject(t *testing.T) {
	const objectCount, latency = 180, 30 * time.Millisecond
	f := newFollowTest(t)
	var expected []string
	for number := range objectCount {
		expected = append(expected, f.pushRange(number%partitionCount, int64(10+number), 1)...)
		f.flushAll(300)
	}
	expected = append(expected, f.pushRange(0, 10+objectCount, 1)...)
	f.resumeFollower()
	// roundTripCount is the length of the longest chain of requests in which each began after the end of the previous one.
	var mutex sync.Mutex
	var roundTripCount int
	getRoundTripCount := func() int {
		mutex.Lock()
		defer mutex.Unlock()
		return roundTripCount
	}
	f.store.SetHook(func(_ context.Context, _ bucket.Operation, _ string, execute func() error) error {
		previousCount := getRoundTripCount()
		time.Sleep(latency)
		mutex.Lock()
		roundTripCount = max(roundTripCount, previousCount+1)
		mutex.Unlock()
		return execute()
	})
	f.requireLines(expected...)
	if actual, limit := getRoundTripCount(), objectCount/len(f.queriers); actual >= limit {
		t.Errorf("expected fewer round trips than the %d objects of one node, actual %d", limit, actual)
	}
}
