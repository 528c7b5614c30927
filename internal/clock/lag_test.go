package clock_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/clock"
)

// startClockWithPeer returns a clock whose wall clock, bucket and only peer have the offset of the second result. getPeerTime
// returns that peer's corrected time.
func startClockWithPeer(t *testing.T, getPeerTime func() clock.Reading) (*clock.Clock, *atomic.Int64) {
	var offset atomic.Int64
	readClock := func() clock.Reading { return newExactReading(time.Duration(offset.Load())) }
	c := clock.New(clock.Config{
		GetWallClockError: func() time.Duration { return time.Duration(offset.Load()) },
		ReadBucket:        func(context.Context, time.Duration) (clock.Reading, error) { return readClock(), nil },
		ReadPeers:         func(context.Context) []clock.Reading { return []clock.Reading{readClock()} },
		GetPeerTimes:      func() []clock.Reading { return []clock.Reading{getPeerTime()} },
	})
	go func() { _ = c.Run(t.Context()) }()
	time.Sleep(5 * time.Second)
	return c, &offset
}

func newExactReading(offset time.Duration) clock.Reading {
	return clock.NewReading(time.Now().Add(offset), 0, time.Now(), time.Now())
}

func requireLagAfter(t *testing.T, c *clock.Clock, delay time.Duration, expected clock.Lag) {
	t.Helper()
	if time.Sleep(delay); c.GetLag() != expected {
		t.Errorf("after %s: expected %+v, actual %+v", delay, expected, c.GetLag())
	}
}

func TestLagCoversAForwardStepUntilUnreadNodesHaveAdoptedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, offset := startClockWithPeer(t, func() clock.Reading { return clock.Reading{} })
		requireLagAfter(t, c, 0, clock.Lag{Current: time.Second, Recent: time.Second})
		offset.Store(int64(time.Hour))
		requireLagAfter(t, c, 5*time.Second, clock.Lag{Current: time.Hour, Recent: time.Hour})
		requireLagAfter(t, c, 50*time.Second, clock.Lag{Current: time.Second, Recent: time.Hour})
		requireLagAfter(t, c, 20*time.Second, clock.Lag{Current: time.Second, Recent: time.Second})
	})
}

func TestLagLastsWhileAPeerKeepsAnEarlierTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var peerOffset atomic.Int64
		c, offset := startClockWithPeer(t, func() clock.Reading { return newExactReading(time.Duration(peerOffset.Load())) })
		requireLagAfter(t, c, 0, clock.Lag{})
		offset.Store(int64(time.Hour))
		requireLagAfter(t, c, 10*time.Minute, clock.Lag{Current: time.Hour, Recent: time.Hour})
		peerOffset.Store(int64(time.Hour - 400*time.Millisecond))
		requireLagAfter(t, c, 5*time.Second, clock.Lag{Current: 400 * time.Millisecond, Recent: time.Hour})
	})
}
