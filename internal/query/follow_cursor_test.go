package query_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"ringlog/internal/ring"
	"ringlog/internal/status"
)

// correctTime steps the clock backward. The ring has the correction after the result is called.
func (f *followTest) correctTime(step time.Duration) (recordCorrection func()) {
	querier := f.queriers[0].Services
	observed := ring.TimeCorrection{Version: math.MaxUint64, From: f.clock.now.Load(), To: f.clock.advance(-step)}
	querier.GetUnrecordedTimeCorrection = func() *ring.TimeCorrection { return &observed }
	return func() {
		querier.Rings = ring.NewStaticProvider(mustSucceed(querier.Rings.Current().Edit(func(state *ring.State) error {
			state.AddTimeCorrection(observed)
			return nil
		})))
		querier.GetUnrecordedTimeCorrection = func() *ring.TimeCorrection { return nil }
	}
}

func (f *followTest) requireClosure() {
	f.t.Helper()
	if lines, err := f.readLines(); status.GetCode(err) != status.Unavailable {
		f.t.Fatalf("expected an error that closes the tail, actual %q and %v", lines, err)
	}
}

func (f *followTest) requireRefusedResume(expected status.Code) {
	f.t.Helper()
	if _, err := f.resumeAt(f.follower.GetPosition()); err == nil || status.GetCode(err) != expected {
		f.t.Fatalf("expected the status %d, actual %v", expected, err)
	}
}

func TestFollowerContinuesAfterTheTimeIsCorrectedBackward(t *testing.T) {
	f := newFollowTest(t)
	for first := int64(100); first <= 200; first += 100 {
		f.requireLines(f.pushRange(0, first, 1)...)
		f.clock.advance(2 * time.Minute)
		f.requireLines()
		expected := f.pushRange(0, first+1, 1)
		recordCorrection := f.correctTime(time.Hour)
		expected = append(expected, f.pushRange(0, first+2, 1)...)
		if first == 200 {
			expected = append(expected, "100", "101") // A cursor has one range of old arrivals for both corrections.
		}
		f.requireClosure()
		f.clock.advance(time.Minute)
		// The second record is that of a node which had the first one before it adopted the new time.
		for range 2 {
			recordCorrection()
			f.requireClosure()
			f.resumeFollower()
			f.requireLines(expected...)
		}
		f.requireLines(f.pushRange(0, first+3, 1)...)
		f.flushAll(300)
		f.requireLines()
	}
}

func TestLateResumeAfterABackwardCorrectionOmitsNoEntry(t *testing.T) {
	for name, test := range map[string]struct{ tailAge, step, delay time.Duration }{
		"before the position": {2 * time.Minute, time.Hour, 11 * time.Minute}, "after the position": {2 * time.Minute, time.Hour, time.Hour},
		"in the first minute": {time.Second, 40 * time.Second, time.Minute}, "by a year": {2 * time.Minute, 8760 * time.Hour, 12 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFollowTest(t)
			f.setPhaseDivisor(1e9)
			f.request.TimeRange.Min = math.MaxInt64
			f.openFollower()
			f.clock.advance(test.tailAge)
			f.requireLines()
			expected := slices.Concat(f.pushRange(0, 10, 1), f.pushRange(0, 20, 1))
			recordCorrection := f.correctTime(test.step)
			expected = append(expected, f.pushRange(0, 30, 1)...)
			f.clock.advance(test.delay)
			f.requireRefusedResume(status.Unavailable)
			recordCorrection()
			f.resumeFollower()
			f.resumeFollower() // The second connection has ended before its first read.
			f.requireLines(expected...)
			f.requireLines(f.pushRange(0, 40, 1)...)
		})
	}
}

func TestLateResumeIsRefusedWhenItsEntriesCannotBeSelected(t *testing.T) {
	f := newFollowTest(t)
	f.clock.advance(-time.Hour) // No node has noticed the step yet.
	f.requireRefusedResume(status.Unavailable)
	f.correctTime(48 * time.Hour)()
	f.clock.advance(49 * time.Hour)
	f.requireRefusedResume(status.InvalidArgument)
}

func TestFollowerThatOpensAfterACorrectionResumesWithoutTheOldTime(t *testing.T) {
	f := newFollowTest(t)
	f.pushRange(0, 10, 1)
	f.clock.advance(time.Minute)
	f.correctTime(time.Hour)()
	f.openFollower()
	f.resumeFollower()
	f.requireLines(f.pushRange(0, 20, 1)...)
}

func TestResumeBeforeTheFirstPositionTakesTheBacklogFromTheCursor(t *testing.T) {
	f := newFollowTest(t)
	lines := f.pushRange(0, int64(time.Minute), 3)
	f.clock.advance(time.Second)
	f.request.Limit = 1
	f.openFollower()
	expected := f.pushRange(0, int64(time.Hour), 2)
	f.request.Limit, f.request.TimeRange.Min = 100, math.MaxInt64
	if backlog := mustSucceed(f.resumeAt(0)); len(backlog) != 1 || string(backlog[0].Line) != lines[2] {
		t.Errorf("expected the backlog %q, actual %v", lines[2], backlog)
	}
	if position := f.follower.GetPosition(); position != 0 {
		t.Errorf("expected no position, and so no heartbeat, before the first listing; actual %d", position)
	}
	f.requireLines(expected...)
}
