package query_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/clock"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/tail"
	"ringlog/internal/slowtest"
	"ringlog/internal/storage/table"
)

// manualClock is in Unix microseconds. It starts in the past, so that every object is newer than its entries.
type manualClock struct {
	clock.Source
	now atomic.Int64
}

func (c *manualClock) Now() time.Time { return time.UnixMicro(c.now.Load()) }

func (c *manualClock) advance(duration time.Duration) int64 {
	return c.now.Add(duration.Microseconds())
}

// followTest reads a Follower step by step.
type followTest struct {
	tables *table.Service
	*testCluster
	clock    *manualClock
	limits   tail.Limits
	request  logs.Request
	follower *tail.Follower
	// arrival is when the Follower began.
	arrival int64
	// flushedIDs is that of each listed object.
	flushedIDs model.IDSet
}

// tinyHistory remembers 15 or 16 entries.
var tinyHistory = tail.Limits{GenerationSize: 1}

func newFollowTestWithLimits(t *testing.T, limits tail.Limits) *followTest {
	f := &followTest{clock: &manualClock{Source: clock.System}, limits: limits, request: newLogRequest(`{app="web"}`, logs.Backward, 100)}
	f.clock.now.Store(time.Now().Add(-24 * time.Hour).UnixMicro())
	f.testCluster = newTestCluster(t, 3, func(config *query.Config) { config.Clock, config.Lister = f.clock, f })
	f.pushNumberedLines(partitionCount, 1)
	f.flushAll(300)
	for partition := range partitionCount {
		f.publishPartition(partition)
	}
	f.openFollower()
	return f
}

func newFollowTest(t *testing.T) *followTest { return newFollowTestWithLimits(t, tail.Limits{}) }

func (f *followTest) openFollower() {
	_, follower, err := tail.Follow(f.t.Context(), f.queriers[0].Services, f.request, f.limits)
	f.follower = mustSucceed(follower, err)
	f.arrival = f.clock.now.Load()
}

func (f *followTest) resumeFollower() { mustSucceed(f.resumeAt(f.follower.GetPosition())) }

// resumeAt replaces the Follower, unless the resume from its cursor at position is refused.
func (f *followTest) resumeAt(position int64) (backlog []logs.StoredEntry, _ error) {
	backlog, resumed, err := tail.Resume(f.t.Context(), f.queriers[0].Services, f.request, f.follower.GetCursor(position), f.limits)
	if err == nil {
		f.follower = resumed
	}
	return backlog, err
}

// pushLine stores one record with a line for each of numbers, which are ascending.
func (f *followTest) pushLine(partition int, arrivalOffset int64, numbers ...int64) {
	run := model.Run{Key: newKey("app", "web")}
	for _, number := range numbers {
		run.Entries = append(run.Entries, model.Entry{Timestamp: testStart + number, Line: fmt.Append(nil, number), Arrival: f.arrival + arrivalOffset})
	}
	f.pushRuns(partition, run)
}

// getArrivalOffset advances the clock by a microsecond.
func (f *followTest) getArrivalOffset() int64 { return f.clock.advance(time.Microsecond) - f.arrival }

// pushRange pushes count lines from the number first on, and returns them.
func (f *followTest) pushRange(partition int, first, count int64) (lines []string) {
	var numbers []int64
	for number := first; number < first+count; number++ {
		numbers = append(numbers, number)
		lines = append(lines, fmt.Sprint(number))
	}
	f.pushLine(partition, f.getArrivalOffset(), numbers...)
	return lines
}

// readLines reads once, and returns the sorted lines. An undecided one has the suffix "?".
func (f *followTest) readLines() (lines []string, _ error) {
	visit := func(batch tail.Batch) error {
		for _, entry := range batch.Entries {
			lines = append(lines, string(entry.Line))
		}
		for _, entry := range batch.Undecided {
			lines = append(lines, string(entry.Line)+"?")
		}
		return nil
	}
	err := errors.Join(f.follower.ReadRecords(f.t.Context(), visit), f.follower.ReadObjects(f.t.Context(), visit))
	slices.Sort(lines)
	return lines, err
}

func (f *followTest) requireLines(expected ...string) {
	f.t.Helper()
	if actual := mustSucceed(f.readLines()); !slices.Equal(slices.Sorted(slices.Values(expected)), actual) {
		f.t.Fatalf("expected %.100q, actual %.100q", expected[:min(len(expected), 200)], actual[:min(len(actual), 200)])
	}
}

// publishNewest publishes only the last level-0 object, as the publisher of large tenants does.
func (f *followTest) publishNewest() {
	older := slices.Clone(f.level0Objects[:len(f.level0Objects)-1])
	f.level0Objects = f.level0Objects[len(older):]
	f.publishPartition(int(f.level0Objects[0].Partition))
	f.level0Objects = older
}

func (f *followTest) publishAndCompact() {
	f.flushAll(1 << 20)
	for partition := range partitionCount {
		f.publishPartition(partition)
	}
	f.compactAll()
}

// failLevel0Reads makes reads of level-0 objects fail until the result is called.
func (f *followTest) failLevel0Reads() (restore func()) {
	f.store.SetHook(func(_ context.Context, _ bucket.Operation, key string, apply func() error) error {
		if strings.HasPrefix(key, "level0/") {
			return errors.New("injected failure")
		}
		return apply()
	})
	return func() {
		f.store.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error { return apply() })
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
	f.requireLines("3")
}

func TestFollowerFindsAPushThatIsPublishedBetweenTwoListings(t *testing.T) {
	f := newFollowTest(t)
	f.pushLine(0, 1, 1)
	f.flushAll(300)
	f.publishPartition(0)
	f.requireLines("1")
	f.requireLines()
}

func TestFindFirstCopiesReturnsTheEarliestArrival(t *testing.T) {
	f := newFollowTest(t)
	f.pushLine(0, 1, 10)
	f.flushAll(300)
	f.pushLine(1, 2, 10)
	f.pushLine(1, 3, 11)
	f.pushLine(2, 4, 12)
	found := mustSucceed(f.queriers[0].Logs.FindFirstCopies(t.Context(), f.request, []logs.StoredEntry{
		{Key: newKey("app", "web"), Entry: &model.Entry{Timestamp: testStart + 12, Line: []byte("12")}},
		{Key: newKey("app", "web"), Entry: &model.Entry{Timestamp: testStart + 10, Line: []byte("10")}},
	}))
	if len(found) != 2 || found[0].Arrival != f.arrival+1 || found[0].GetLastArrival() != f.arrival+2 || found[1].Arrival != f.arrival+4 {
		t.Errorf("expected the first copy of line 10, and line 12; actual %v", found)
	}
}

func TestFollowerFindsAPublicationThatALaterOneRemovedFromTheSources(t *testing.T) {
	f := newFollowTest(t)
	f.pushLine(0, 1, 1)
	f.flushAll(300)
	f.requireLines("1")
	f.pushLine(0, 2, 2)
	f.flushAll(300)
	f.publishNewest()
	f.publishPartition(0)
	f.requireLines("2")
}

func TestFollowerFindsAPublicationAfterAFailedRead(t *testing.T) {
	f := newFollowTest(t)
	f.pushLine(0, 1, 1)
	f.flushAll(300)
	f.publishPartition(0)
	f.pushLine(0, 2, 2)
	f.flushAll(300)
	restore := f.failLevel0Reads()
	if lines, err := f.readLines(); err == nil || len(lines) > 0 {
		t.Fatalf("expected only an error, actual %q and %v", lines, err)
	}
	restore()
	f.publishPartition(0)
	f.requireLines("1", "2")
}

func TestFollowerFindsARetryThatIsMergedWithItsFailedAttempt(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		f := newFollowTest(t)
		f.clock.advance(2 * time.Minute)
		f.requireLines()
		f.pushLine(0, f.getArrivalOffset(), 1)
		f.pushLine(1, 1, 1)
		f.publishAndCompact()
		if isResumed {
			f.resumeFollower()
		}
		f.requireLines("1")
	}
}

func TestFollowerOmitsAFailedAttemptThatAppearsAfterItsRetry(t *testing.T) {
	f := newFollowTestWithLimits(t, tinyHistory)
	failedOffset := f.getArrivalOffset()
	f.requireLines(f.pushRange(0, 10, 3)...)
	f.requireLines(f.pushRange(0, 100, 50)...)
	f.pushLine(1, failedOffset, 10, 11)
	f.requireLines()
	f.publishAndCompact()
	f.requireLines()
}

func TestFollowerSendsLateEntriesAndOmitsResentOnes(t *testing.T) {
	f := newFollowTestWithLimits(t, tinyHistory)
	f.requireLines(slices.Concat(f.pushRange(0, 10, 3), f.pushRange(0, 100, 50))...)
	f.pushLine(1, f.getArrivalOffset(), 11, 50, 101)
	f.requireLines("50")
}

func TestFollowerOmitsARecordThatALaggingReplicaListsAgain(t *testing.T) {
	f := newFollowTestWithLimits(t, tail.Limits{GenerationSize: 1, LoggedPushCount: 8})
	f.pushLine(1, 0, 5, 6)
	f.clock.advance(time.Second)
	f.request.Limit = 1
	f.openFollower()
	f.requireLines(f.pushRange(1, 10, 3)...)
	lagging := maps.Clone(f.records)
	for index := range int64(20) {
		f.requireLines(f.pushRange(0, 100+2*index, 2)...)
	}
	f.clock.advance(2 * time.Minute)
	f.requireLines()
	f.flushAll(300)
	f.requireLines()
	f.records = lagging
	f.requireLines()
}

func TestFollowerReportsNoSentEntryWhenItReadsDataAgain(t *testing.T) {
	f := newFollowTestWithLimits(t, tinyHistory)
	f.requireLines(slices.Concat(f.pushRange(0, 100, 50), f.pushRange(1, 200, 50))...)
	missed := f.pushRange(0, 150, 50)
	f.publishAndCompact()
	f.requireLines(missed...)
}

func TestResumedFollowerSendsEachEntryOnceInPages(t *testing.T) {
	f := newFollowTestWithLimits(t, tinyHistory)
	f.setPhaseDivisor(2000)
	var expected []string
	for index := range int64(10) {
		expected = append(expected, f.pushRange(int(index%partitionCount), 100+40*index, 40)...)
		if f.clock.advance(time.Minute); index == 6 {
			f.publishAndCompact()
		}
	}
	f.pushRange(0, 100, 30)
	f.resumeFollower()
	var actual []string
	positions := map[int64]bool{}
	visit := func(batch tail.Batch) error {
		for _, entry := range batch.Entries {
			actual = append(actual, string(entry.Line))
		}
		if positions[f.follower.GetPosition()] = true; len(batch.Undecided) > 0 || !batch.IsReplay {
			t.Errorf("expected a replay without undecided entries, actual %d and IsReplay %t", len(batch.Undecided), batch.IsReplay)
		}
		return nil
	}
	mustSucceed(0, errors.Join(f.follower.ReadRecords(t.Context(), visit), f.follower.ReadObjects(t.Context(), visit)))
	if !slices.Equal(expected, actual) || len(positions) < 9 {
		t.Errorf("expected %q and 9 positions, actual %q and %d", expected, actual, len(positions))
	}
	f.requireLines()
}

func TestResumedFollowerReadsABlockWithManyEntriesAndLongLabels(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFollowTest(t)
	key := newKey("app", "web", "long", strings.Repeat("x", 2000))
	pushEntries := func(first, count, arrival int64) {
		run := model.Run{Key: key}
		for number := first; number < first+count; number++ {
			run.Entries = append(run.Entries, model.Entry{Timestamp: testStart + number, Line: []byte("line"), Arrival: arrival})
		}
		f.pushRuns(0, run)
	}
	pushEntries(0, 60_000, f.follower.GetPosition()-1)
	pushEntries(60_000, 60_000, f.arrival+1)
	f.publishAndCompact()
	f.resumeFollower()
	f.requireLines(slices.Repeat([]string{"line"}, 60_000)...)
}

func TestFollowerRecognizesFlushedPushesThatItsLogHasEvicted(t *testing.T) {
	f := newFollowTestWithLimits(t, tail.Limits{GenerationSize: 1, LoggedPushCount: 8})
	for index := range int64(60) {
		f.requireLines(f.pushRange(0, 100+2*index, 2)...)
		if index%20 == 19 {
			f.flushAll(300)
			f.requireLines()
		}
	}
}
