package clock_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/clock"
	"ringlog/internal/knownbug"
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
func TestTimeCatchesUpAfterAPauseInABucketOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClock(t, clockErrors{peers: []time.Duration{0, 0}})
		c.setErrorsAndWait(clockErrors{peers: []time.Duration{time.Hour, time.Hour}, isBucketDown: true})
		time.Sleep(time.Minute)
		knownbug.Expect(t, "A machine that is paused during a bucket outage keeps its old time", func() error {
			if lag := time.Hour - time.Until(c.Now()); c.Check() == nil && lag > time.Second {
				return fmt.Errorf("the trusted time is %s behind", lag)
			}
			return nil
		})
	})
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
