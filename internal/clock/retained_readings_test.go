package clock_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/clock"
)

func readClockWithOffset(offset time.Duration) clock.Reading {
	return clock.NewReading(time.Now().Add(offset), time.Millisecond, time.Now(), time.Now())
}

func TestReadingsFromBeforeAForwardStepKeepLines(t *testing.T) {
	for _, isBucketCurrent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var step time.Duration
			c := clock.New(clock.Config{GetWallClockError: func() time.Duration { return step }})
			bucket, peer := readClockWithOffset(0), readClockWithOffset(0)
			c.ApplyVote(bucket, []clock.Reading{peer, peer})
			time.Sleep(time.Second)
			step = month
			if isBucketCurrent {
				bucket = readClockWithOffset(step)
			} else {
				peer = readClockWithOffset(step)
			}
			c.ApplyVote(bucket, []clock.Reading{peer, peer})
			assertOffset(t, "Now", c.Now(), month, time.Second)
			assertOffset(t, "GetEarliestTime", c.GetEarliestTime(), 0, time.Second)
		})
	}
}

// The store may be on the node's machine, and share its wrong clock.
func TestExpiryNeedsTheReadingOfAPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answerTime := time.Now().Add(time.Minute)
		c := clock.New(clock.Config{
			GetWallClockError: func() time.Duration { return month },
			ReadBucket:        func(context.Context, time.Duration) (clock.Reading, error) { return readClockWithOffset(month), nil },
			ReadPeers: func(context.Context) []clock.Reading {
				if time.Now().Before(answerTime) {
					return make([]clock.Reading, 2)
				}
				return []clock.Reading{readClockWithOffset(0), readClockWithOffset(0)}
			},
		})
		go func() { _ = c.Run(t.Context()) }()
		for range 2 {
			if confirmed, err := c.ConfirmTime(t.Context()); err == nil {
				t.Errorf("expected an error, actual time %s", confirmed)
			}
		}
		time.Sleep(time.Until(answerTime))
		confirmed, err := c.ConfirmTime(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		assertOffset(t, "ConfirmTime", confirmed, 0, time.Second)
	})
}

// A hypervisor's pause stops both clocks of a machine, and so the store's retained reading too.
func TestTimeIsNotTrustedAfterAPauseInABucketOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClock(t, clockErrors{peers: []time.Duration{0, 0}})
		laterPeers := []time.Duration{time.Hour, time.Hour}
		c.setErrorsAndWait(clockErrors{peers: laterPeers, isBucketDown: true})
		for range 2 {
			if c.Check() == nil {
				t.Errorf("the time is trusted, and is %s behind", time.Hour-time.Until(c.Now()))
			}
			assertOffset(t, "GetEarliestTime", c.GetEarliestTime(), 0, time.Second)
			time.Sleep(time.Minute)
		}
		c.setErrorsAndWait(clockErrors{bucket: time.Hour, peers: laterPeers})
		c.assertTrusted(t, time.Hour)
	})
}

func TestStepOfTheOnlyRunningPeerLeavesTheTimeTrustedInABucketOutage(t *testing.T) {
	for _, offsets := range [][2]time.Duration{{0, 700 * time.Millisecond}, {0, month}, {-month, -time.Hour}, {-month, month}} {
		synctest.Test(t, func(t *testing.T) {
			c, bucket, deadPeer := clock.New(clock.Config{}), readClockWithOffset(0), readClockWithOffset(0)
			for _, offset := range offsets {
				time.Sleep(time.Second)
				c.ApplyVote(bucket, []clock.Reading{deadPeer, readClockWithOffset(offset)})
				if err := c.Check(); err != nil {
					t.Errorf("with the offsets %v of the running peer, Check returned %v", offsets, err)
				}
				assertOffset(t, "Now", c.Now(), 0, time.Millisecond)
			}
		})
	}
}

func TestPauseBetweenTheRepliesOfTwoPeersIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, bucket := clock.New(clock.Config{}), readClockWithOffset(0)
		for _, offsets := range [][2]time.Duration{{0, 0}, {0, time.Hour}, {time.Hour, time.Hour}} {
			time.Sleep(time.Second)
			c.ApplyVote(bucket, []clock.Reading{readClockWithOffset(offsets[0]), readClockWithOffset(offsets[1])})
			if err := c.Check(); (err == nil) != (offsets[0] == 0) {
				t.Errorf("with the offsets %v of the peers, Check returned %v", offsets, err)
			}
		}
	})
}

func TestStepOfPeersLeavesATimeTrustedThatAnotherClockConfirms(t *testing.T) {
	for name, test := range map[string]struct {
		steps  []clockErrors
		offset time.Duration
	}{
		"one peer steps in an outage":     {[]clockErrors{{peers: []time.Duration{0, 0}}, {peers: []time.Duration{0, month}, isBucketDown: true}}, 0},
		"the peers step before an outage": {[]clockErrors{{peers: []time.Duration{0, 0}}, {peers: []time.Duration{month, month}}, {peers: []time.Duration{month, month}, isBucketDown: true}}, 0},
		"the peers step back":             {[]clockErrors{{peers: []time.Duration{0, 0}}, {peers: []time.Duration{-month, -month}, isBucketDown: true}}, 0},
		"three peers outvote a pause":     {[]clockErrors{{peers: []time.Duration{0, 0, 0}}, {peers: []time.Duration{month, month, month}, isBucketDown: true}}, month},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startClock(t, test.steps[0])
				for _, step := range test.steps[1:] {
					c.setErrorsAndWait(step)
				}
				c.assertTrusted(t, test.offset)
			})
		})
	}
}

func TestExpiryUsesNoTimeAfterThatOfEveryPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClock(t, clockErrors{wall: month, bucket: month, peers: []time.Duration{0}})
		confirmed, err := c.ConfirmTime(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		assertOffset(t, "ConfirmTime", confirmed, 0, time.Second)
	})
}

// The store runs on the machine of one of the two nodes.
func TestLineExpiresOnlyByATimeThatTwoNodesHaveReached(t *testing.T) {
	for name, errors := range map[string]clockErrors{
		"the peer's machine is fast":  {bucket: month, peers: []time.Duration{month}},
		"the node's machine is fast":  {wall: month, bucket: month, peers: []time.Duration{0}},
		"one slow node delays no one": {wall: -month, peers: []time.Duration{0, 0}},
		"one slow peer delays no one": {peers: []time.Duration{0, -month}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startClock(t, errors)
				confirmed, err := c.ConfirmTime(t.Context())
				if err != nil {
					t.Fatal(err)
				}
				assertOffset(t, "ConfirmTime", confirmed, 0, time.Second)
				assertOffset(t, "GetEarliestTime", c.GetEarliestTime(), 0, time.Second)
			})
		})
	}
}
