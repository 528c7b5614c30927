package query_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/tail"
)

// followTest reads a Follower step by step.
type followTest struct {
	*testCluster
	follower *tail.Follower
	arrival  int64
}

func newFollowTest(t *testing.T) *followTest {
	test := &followTest{testCluster: newTestCluster(t, 3)}
	test.pushNumberedLines(partitionCount, 1)
	test.flushAll(300)
	for partition := range partitionCount {
		test.publishPartition(partition)
	}
	_, follower, err := tail.Follow(t.Context(), test.queriers[0].Services, newLogRequest(`{app="web"}`, logs.Backward, 100))
	test.follower = mustSucceed(follower, err)
	test.arrival = time.Now().UnixMicro()
	return test
}

func (f *followTest) pushLine(partition int, arrivalOffset, number int64) {
	f.pushRuns(partition, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{
		{Timestamp: testStart + number, Line: fmt.Append(nil, number), Arrival: f.arrival + arrivalOffset},
	}})
}

// requireLines reads once. A line that may have been read before has the suffix "?".
func (f *followTest) requireLines(expected ...string) {
	f.t.Helper()
	var actual []string
	visit := func(entries []logs.StoredEntry, isReread bool) error {
		for _, entry := range entries {
			actual = append(actual, string(entry.Line)+map[bool]string{true: "?"}[isReread])
		}
		return nil
	}
	mustSucceed(0, f.follower.ReadRecords(f.t.Context(), visit))
	mustSucceed(0, f.follower.ReadObjects(f.t.Context(), visit))
	slices.Sort(actual)
	if !slices.Equal(expected, actual) {
		f.t.Fatalf("expected %q, actual %q", expected, actual)
	}
}

func TestFollowerPassesAPushOnceThroughFlushAndPublication(t *testing.T) {
	f := newFollowTest(t)
	f.pushLine(0, 1, 1)
	f.pushLine(1, 1, 1) // The distributor's retry.
	f.requireLines("1")
	f.pushLine(0, 2, 2)
	f.flushAll(300)
	f.requireLines("2")
	f.publishPartition(0)
	f.requireLines()
	f.publishPartition(1)
	f.compactAll()
	f.requireLines()
}

func TestFollowerFindsAMissedPushWithTheArrivalOfAnother(t *testing.T) {
	f := newFollowTest(t)
	f.pushLine(0, 1, 1)
	f.pushLine(0, 2, 2)
	f.requireLines("1", "2")
	f.pushLine(0, 1, 3)
	f.flushAll(300)
	f.requireLines("1?", "3?")
}

func TestFollowerFindsAPushThatIsPublishedBetweenTwoListings(t *testing.T) {
	f := newFollowTest(t)
	f.pushLine(0, 1, 1)
	f.flushAll(300)
	f.publishPartition(0)
	f.requireLines("1?")
	f.requireLines()
}

func TestFindFirstCopiesReturnsTheEarliestArrival(t *testing.T) {
	f := newFollowTest(t)
	f.pushLine(0, 1, 10)
	f.flushAll(300)
	f.pushLine(1, 2, 10)
	f.pushLine(1, 3, 11)
	f.pushLine(2, 4, 12)
	found := mustSucceed(f.follower.FindFirstCopies(t.Context(), []logs.StoredEntry{
		{Key: newKey("app", "web"), Entry: &model.Entry{Timestamp: testStart + 12, Line: []byte("12")}},
		{Key: newKey("app", "web"), Entry: &model.Entry{Timestamp: testStart + 10, Line: []byte("10")}},
	}))
	if len(found) != 2 || found[0].Arrival != f.arrival+1 || found[1].Arrival != f.arrival+4 {
		t.Errorf("expected the first copy of line 10, and line 12; actual %v", found)
	}
}
