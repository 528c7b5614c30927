package merge

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/sched"
)

func TestFilterTimeEndsLongScansButNotPausedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slot, err := sched.New(1).Acquire(t.Context(), sched.Request{Class: sched.Publish})
		if err != nil {
			t.Fatal(err)
		}
		defer slot.Release()
		checkpoint := DistinctCounter{filterTime: new(atomic.Int64)}.newFilterCheckpoint(t.Context(), slot)
		time.Sleep(time.Minute)
		startTime := time.Now()
		for err == nil && time.Since(startTime) < 2*maxFilterTime {
			err = checkpoint()
			time.Sleep(10 * time.Millisecond)
		}
		if elapsed := time.Since(startTime).Round(time.Second); !errors.Is(err, errSlowFilters) || elapsed != maxFilterTime {
			t.Errorf("the error after %s is %v, expected errSlowFilters after %s", elapsed, err, maxFilterTime)
		}
	})
}
