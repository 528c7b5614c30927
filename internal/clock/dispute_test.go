package clock_test

import (
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/clock"
	"ringlog/internal/status"
)

func requireDispute(t *testing.T, c *clock.Clock) {
	t.Helper()
	if now, err := c.GetUndisputedTime(t.Context()); err == nil || status.GetCode(err) != status.Unavailable {
		t.Fatalf("expected Unavailable, actual offset %s and error %v", time.Until(now), err)
	}
	if err := c.Check(); err != nil {
		t.Fatalf("a dispute made the node unready: %v", err)
	}
}

func requireUndisputedOffset(t *testing.T, c *clock.Clock, expected time.Duration) {
	t.Helper()
	now, err := c.GetUndisputedTime(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	assertOffset(t, "GetUndisputedTime", now, expected, time.Second)
}

// The node gets the same readings as after a wrong step of the later peers.
func TestTimeIsNotTrustedAfterAPauseThatFewPeersShow(t *testing.T) {
	for _, peers := range [][]time.Duration{{time.Hour}, {0, time.Hour, time.Hour}} {
		synctest.Test(t, func(t *testing.T) {
			c := startClock(t, clockErrors{peers: make([]time.Duration, len(peers))})
			c.setErrorsAndWait(clockErrors{peers: peers, isBucketDown: true})
			requireDispute(t, c.Clock)
			time.Sleep(time.Hour)
			requireDispute(t, c.Clock)
			c.setErrorsAndWait(clockErrors{bucket: time.Hour, peers: peers})
			requireUndisputedOffset(t, c.Clock, time.Hour)
		})
	}
}

func TestWrongStepOfAPeerIsNoDisputeOnceTheBucketHasAnswered(t *testing.T) {
	for name, steps := range map[string][]clockErrors{
		"the bucket is up":                 {{peers: []time.Duration{0, 0, month}}},
		"the step precedes an outage":      {{peers: []time.Duration{0, 0, month}}, {peers: []time.Duration{0, 0, month}, isBucketDown: true}},
		"the bucket shares the fast clock": {{bucket: month, peers: []time.Duration{0, 0, month}}},
		"the step is small":                {{peers: []time.Duration{0, 0, 4 * time.Second}, isBucketDown: true}},
		"the step is backward":             {{peers: []time.Duration{0, 0, -month}, isBucketDown: true}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startClock(t, clockErrors{peers: []time.Duration{0, 0, 0}})
				for _, step := range steps {
					c.errors.Store(&step)
					for range 50 {
						time.Sleep(100 * time.Millisecond)
						requireUndisputedOffset(t, c.Clock, 0)
					}
				}
			})
		})
	}
}

func TestDisputeRemainsWhileOnlyDeadPeersOutvoteTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, deadPeer := clock.New(clock.Config{}), readClockWithOffset(0)
		for _, offset := range []time.Duration{0, time.Hour} {
			time.Sleep(time.Second)
			c.ApplyVote(readClockWithOffset(offset), []clock.Reading{deadPeer, deadPeer, deadPeer, readClockWithOffset(offset)})
		}
		requireDispute(t, c)
	})
}
