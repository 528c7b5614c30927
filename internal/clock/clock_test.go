package clock_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/clock"
	"ringlog/internal/status"
)

const month = 31 * 24 * time.Hour

// clockErrors holds each clock's difference from time.Now.
type clockErrors struct {
	wall, bucket time.Duration
	peers        []time.Duration
	isBucketDown bool
}

type testClock struct {
	*clock.Clock
	errors atomic.Pointer[clockErrors]
}

func startClock(t *testing.T, initial clockErrors) *testClock {
	c := &testClock{}
	c.errors.Store(&initial)
	c.Clock = clock.New(clock.Config{
		GetWallClockError: func() time.Duration { return c.errors.Load().wall },
		ReadBucket: func(context.Context, time.Duration) (clock.Reading, error) {
			if c.errors.Load().isBucketDown {
				return clock.Reading{}, errors.New("injected outage")
			}
			return clock.NewReading(time.Now().Add(c.errors.Load().bucket).Truncate(time.Second), time.Second, time.Now(), time.Now()), nil
		},
		ReadPeers: func(context.Context) (readings []clock.Reading) {
			for _, offset := range c.errors.Load().peers {
				readings = append(readings, clock.NewReading(time.Now().Add(offset), time.Millisecond, time.Now(), time.Now()))
			}
			return readings
		},
	})
	go func() { _ = c.Run(t.Context()) }()
	c.setErrorsAndWait(initial)
	return c
}

func (c *testClock) setErrorsAndWait(next clockErrors) {
	c.errors.Store(&next)
	time.Sleep(3 * time.Second)
}

func assertOffset(t *testing.T, name string, actual time.Time, expected time.Duration, precision time.Duration) {
	t.Helper()
	if offset := time.Until(actual); (offset - expected).Abs() > precision {
		t.Errorf("%s has the offset %s, expected %s", name, offset, expected)
	}
}

func (c *testClock) assertTrusted(t *testing.T, expectedOffset time.Duration) {
	t.Helper()
	if err := c.WaitUntilTrusted(t.Context()); err != nil {
		t.Error(err)
	}
	assertOffset(t, "Now", c.Now(), expectedOffset, time.Millisecond)
}

func TestVoteSelectsTheTime(t *testing.T) {
	const small = 300 * time.Millisecond
	for name, test := range map[string]struct {
		errors                clockErrors
		now, earliest, latest time.Duration
	}{
		"a correct clock is unchanged": {errors: clockErrors{wall: small, peers: []time.Duration{0, 0}}, now: small},
		"fast node":                    {errors: clockErrors{wall: month, peers: []time.Duration{0, 0}}},
		"node one second slow":         {errors: clockErrors{wall: -time.Second, peers: []time.Duration{0, 0}}},
		"two of three nodes fast":      {errors: clockErrors{wall: month, peers: []time.Duration{month, 0}}, latest: month},
		"both peers fast":              {errors: clockErrors{peers: []time.Duration{month, month}}, latest: month},
		"fast bucket":                  {errors: clockErrors{bucket: month, peers: []time.Duration{0}}, latest: month},
		"slow bucket":                  {errors: clockErrors{bucket: -month, peers: []time.Duration{0, 0}}, earliest: -month},
		"all nodes fast":               {errors: clockErrors{wall: month, peers: []time.Duration{month, month}}, now: month, latest: month},
		"fast node in a bucket outage": {errors: clockErrors{wall: month, peers: []time.Duration{0, 0}, isBucketDown: true}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startClock(t, test.errors)
				c.assertTrusted(t, test.now)
				assertOffset(t, "GetEarliestTime", c.GetEarliestTime(), test.earliest, time.Second)
				assertOffset(t, "GetLatestTime", c.GetLatestTime(), test.latest, time.Second)
				confirmed, err := c.ConfirmTime(t.Context())
				if (err != nil) != test.errors.isBucketDown || confirmed.After(time.Now()) {
					t.Errorf("ConfirmTime is %s ahead, with error %v", time.Until(confirmed), err)
				}
				if err == nil {
					assertOffset(t, "ConfirmTime", confirmed, test.earliest, time.Second)
				}
			})
		})
	}
}

func TestStepOfTheWallClockHasNoEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := []time.Duration{0}
		c := startClock(t, clockErrors{peers: peers})
		for _, offset := range []time.Duration{month, -12 * time.Minute, 0} {
			c.errors.Store(&clockErrors{wall: offset, peers: peers, isBucketDown: true})
			assertOffset(t, "Now before a vote", c.Now(), 0, time.Millisecond)
			c.assertTrusted(t, 0)
		}
	})
}

// While a machine is suspended, every clock except its monotonic one advances. A paused one stops its wall clock too.
func TestTimeCatchesUpAfterSuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClock(t, clockErrors{peers: []time.Duration{0, 0}})
		c.errors.Store(&clockErrors{wall: time.Hour, bucket: time.Hour, peers: []time.Duration{time.Hour, time.Hour}})
		c.assertTrusted(t, time.Hour)
		c.setErrorsAndWait(clockErrors{wall: time.Hour, bucket: month, peers: []time.Duration{month, month}})
		c.assertTrusted(t, month)
	})
}

func TestDisagreementWithTheBucketNeedsAPeerOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClock(t, clockErrors{bucket: month})
		if err := c.Check(); err == nil || status.GetCode(err) != status.Unavailable {
			t.Errorf("expected an untrusted clock, actual error %v", err)
		}
		assertOffset(t, "GetEarliestTime", c.GetEarliestTime(), 0, time.Millisecond)
		c.setErrorsAndWait(clockErrors{bucket: month, peers: []time.Duration{0}})
		c.assertTrusted(t, 0)
		c.setErrorsAndWait(clockErrors{bucket: month})
		c.assertTrusted(t, 0)
	})
}

// The store and one peer are on one machine.
func TestTimeThatTwoOutvotedClocksSupportKeepsLines(t *testing.T) {
	for _, offset := range []time.Duration{month, -month} {
		synctest.Test(t, func(t *testing.T) {
			c := startClock(t, clockErrors{bucket: offset, peers: []time.Duration{offset, 0}})
			assertOffset(t, "GetEarliestTime", c.GetEarliestTime(), min(0, offset), time.Second)
			assertOffset(t, "GetLatestTime", c.GetLatestTime(), max(0, offset), time.Second)
			confirmed, err := c.ConfirmTime(t.Context())
			if err != nil || confirmed.After(time.Now()) {
				t.Errorf("ConfirmTime is %s ahead, with error %v", time.Until(confirmed), err)
			}
		})
	}
}

func TestReadingsFromBeforeASuspensionConfirmNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var suspension time.Duration
		c := clock.New(clock.Config{GetWallClockError: func() time.Duration { return suspension }})
		readClock := func() clock.Reading {
			return clock.NewReading(time.Now().Add(suspension), time.Millisecond, time.Now(), time.Now())
		}
		oldReading := readClock()
		c.ApplyVote(oldReading, []clock.Reading{oldReading, oldReading})
		time.Sleep(time.Second)
		suspension = time.Hour
		c.ApplyVote(oldReading, []clock.Reading{oldReading, oldReading})
		if c.Check() == nil {
			t.Errorf("the clock is trusted, with the offset %s", time.Until(c.Now())-suspension)
		}
		for range 2 {
			time.Sleep(time.Second)
			c.ApplyVote(oldReading, []clock.Reading{oldReading, readClock()})
			(&testClock{Clock: c}).assertTrusted(t, suspension)
		}
	})
}

// time.Now has no monotonic reading from the year 2157 on, so a step to there moves every carried reading too.
func TestSystemClockWithoutAMonotonicReadingIsNotTrusted(t *testing.T) {
	now := time.Now()
	c := clock.New(clock.Config{ReadSystemClock: func() time.Time { return now }})
	reading := clock.NewReading(now, time.Millisecond, now, now)
	c.ApplyVote(reading, []clock.Reading{reading})
	rightTime := now
	now = time.Date(2159, time.January, 1, 0, 0, 0, 0, time.UTC)
	if c.Check() == nil {
		t.Errorf("the time %s is trusted", c.Now())
	}
	distortedReading := clock.NewReading(rightTime, time.Millisecond, now, now)
	c.ApplyVote(distortedReading, []clock.Reading{distortedReading})
	now = rightTime
	c.ApplyVote(distortedReading, []clock.Reading{distortedReading})
	if err := c.Check(); err != nil || c.Now().Sub(rightTime).Abs() > time.Second {
		t.Errorf("after the step back: time %s, error %v", c.Now(), err)
	}
}

// The middle of the bucket's reading can be within the tolerance of both the wrong clock and the others.
func TestErrorBelowOneSecondIsCorrectedAtEachPhaseOfTheBucketsReading(t *testing.T) {
	for _, wallError := range []time.Duration{-900 * time.Millisecond, -600 * time.Millisecond, 600 * time.Millisecond, 900 * time.Millisecond} {
		for phase := time.Duration(0); phase < time.Second; phase += 50 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				c, now := clock.New(clock.Config{GetWallClockError: func() time.Duration { return wallError }}), time.Now()
				peer := clock.NewReading(now, time.Millisecond, now, now)
				c.ApplyVote(clock.NewReading(now.Add(-phase), time.Second, now, now), []clock.Reading{peer, peer})
				assertOffset(t, "Now", c.Now(), 0, time.Millisecond)
			})
		}
	}
}
