package query_test

import (
	"context"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"ringlog/internal/clock"
	"ringlog/internal/clock/peerclock"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/status"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/wait/waittest"
)

func (f *followTest) setClockLag(lag time.Duration) {
	f.queriers[0].GetClockLag = func() clock.Lag { return clock.Lag{Current: lag, Recent: lag} }
}

func TestFollowerOpensAfterTheSlowestClockHasReachedItsOpeningTime(t *testing.T) {
	const lag = 200 * time.Millisecond
	f := newFollowTest(t)
	f.setClockLag(lag)
	startTime := time.Now()
	if f.openFollower(); time.Since(startTime) < lag {
		t.Errorf("the Follower opened after %s, when a clock that lags by %s still assigned earlier arrivals", time.Since(startTime), lag)
	}
}

func TestFollowerPassesPushesThroughANodeThatHasNotAdoptedAForwardStep(t *testing.T) {
	const step = 2 * time.Minute
	for name, reconnect := range map[string]func(*followTest){"new": (*followTest).openFollower, "resumed": (*followTest).resumeFollower} {
		t.Run(name, func(t *testing.T) {
			f := newFollowTest(t)
			f.request.TimeRange.Min = math.MaxInt64
			f.openFollower()
			f.clock.advance(step)
			f.setClockLag(step)
			f.requireLines()
			reconnect(f)
			f.pushLine(0, f.getArrivalOffset()-step.Microseconds(), 100)
			f.flushAll(300)
			f.requireLines("100")
		})
	}
}

func TestCursorOfANodeWhoseClockIsAheadResumesOnAnotherNode(t *testing.T) {
	f := newFollowTest(t)
	f.clock.advance(time.Hour)
	f.setClockLag(time.Hour)
	f.openFollower()
	f.requireLines()
	expected := slices.Concat(f.pushRange(0, 100, 1), f.pushRange(0, 101, 1), f.pushRange(0, 102, 1))
	f.clock.advance(-time.Hour)
	f.setClockLag(0)
	f.setPhaseDivisor(1e9) // Each page has one push.
	f.flushAll(300)
	f.resumeFollower()
	f.requireLines(expected...)
}

// offsetClock is ahead of the real time by its value.
type offsetClock time.Duration

func (c offsetClock) ReadWallClock() time.Time              { return time.Now().Round(0).Add(time.Duration(c)) }
func (c offsetClock) ReadCorrectedClock() (time.Time, bool) { return c.ReadWallClock(), true }

// startClockAheadOfItsPeer returns a clock that is ahead by offset, as the bucket's is, once it has read a peer that is not.
func startClockAheadOfItsPeer(t *testing.T, offset time.Duration) *clock.Clock {
	var readers []*peerclock.Reader
	members := ringtest.NewNodes(3)
	for index, nodeOffset := range []time.Duration{offset, offset, 0} {
		server, client := transporttest.Start(t, members[index].ID)
		readers = append(readers, peerclock.NewReader(server, client, offsetClock(nodeOffset)))
		members[index].RPCAddress = server.GetPeer().Address
	}
	current := ringtest.NewRing(t, members)
	c := clock.New(clock.Config{
		GetWallClockError: func() time.Duration { return offset },
		ReadBucket: func(context.Context, time.Duration) (clock.Reading, error) {
			return clock.NewReading(time.Now().Add(offset), 0, time.Now(), time.Now()), nil
		},
		ReadPeers:    func(ctx context.Context) []clock.Reading { return readers[0].ReadPeers(ctx, current) },
		GetPeerTimes: readers[0].GetPeerTimes,
	})
	var task sync.WaitGroup
	task.Go(func() { _ = c.Run(t.Context()) })
	t.Cleanup(task.Wait)
	waittest.WaitUntil(t, time.Minute, "the clock has read the time of its peer", func() bool { return c.GetLag().Recent >= offset-time.Second })
	return c
}

func TestResumeFindsAPushThroughANodeThatKeepsAnEarlierTime(t *testing.T) {
	f := newFollowTest(t)
	f.clock.advance(time.Hour)
	f.queriers[0].GetClockLag = startClockAheadOfItsPeer(t, time.Hour).GetLag
	f.requireLines()
	f.pushLine(0, 1, 100)
	f.resumeFollower()
	f.requireLines("100")
}

func TestResumeWithinAReplayFindsAnObjectOfACompactorWhoseTimeIsBehind(t *testing.T) {
	f := newFollowTest(t)
	// Objects have the real time.
	f.clock.now.Store(time.Now().Add(time.Hour).UnixMicro())
	f.setClockLag(time.Hour)
	f.openFollower()
	expected := f.pushRange(0, 100, 1)
	f.publishAndCompact()
	f.clock.advance(2 * time.Hour)
	f.resumeFollower()
	for range 3 {
		// The client has received only a position within the replay, whether or not the Follower has finished that.
		mustSucceed(f.resumeAt(f.arrival))
		mustSucceed(f.resumeAt(f.arrival))
		f.requireLines(expected...)
	}
	f.clock.advance(time.Second)
	f.requireLines()
	if cursor := f.follower.GetCursor(f.follower.GetPosition()); cursor.Backlog.EndArrival != 0 {
		t.Errorf("the cursor after the replay still selects the objects since %d", cursor.Backlog.EndArrival)
	}
}

func TestResumeFindsArrivalsOfTheOldTimeInObjectsThatWereCreatedAfterACorrection(t *testing.T) {
	f := newFollowTest(t)
	// Objects have the real time, which is the corrected one here.
	f.clock.now.Store(time.Now().Add(time.Hour).UnixMicro())
	f.openFollower()
	expected := f.pushRange(0, 100, 1)
	f.correctTime(time.Hour)()
	f.publishAndCompact()
	f.resumeFollower()
	// The connection ends after the replay has reached a later arrival, but not the old ones.
	mustSucceed(f.resumeAt(f.clock.advance(10 * time.Minute)))
	f.requireLines(expected...)
}

func TestResumeIsRefusedAfterTheRingWasRebuilt(t *testing.T) {
	f := newFollowTest(t)
	recoveryState := mustSucceed(ring.ReadRecoveryState(t.Context(), f.store, nil))
	f.queriers[0].Rings = ring.NewStaticProvider(mustSucceed(recoveryState.Rebuild(t.Context(), "cluster")).Ring)
	f.requireRefusedResume(status.InvalidArgument)
	f.openFollower()
	f.resumeFollower()
	f.requireLines(f.pushRange(0, 100, 1)...)
}
