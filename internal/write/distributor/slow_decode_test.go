package distributor

import (
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/push"
	"ringlog/internal/require"
	"ringlog/internal/sched"
	"ringlog/internal/status"
)

func TestSlowDecodeYieldsItsMemoryOnlyToAnotherTenant(t *testing.T) {
	const decodeTime = 2 * maxContendedDecodeTime
	for _, test := range []struct {
		waitingTenant   string
		waitingBytes    int
		expectedToYield bool
	}{{"other", 4 << 20, true}, {"other", 512 << 10, true}, {"slow", 4 << 20, false}} {
		manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
		synctest.Test(t, func(t *testing.T) {
			d := &Distributor{config: Config{Memory: manager}}
			reservation, endTurn, err := d.reserveDecodeMemory(t.Context(), "slow", push.EstimateMemory(push.MaxBodyBytes))
			require.NoError(t, err)
			defer memorytest.ExhaustClass(manager, memory.Push, "slow").Release()
			defer reservation.Release()
			defer endTurn()
			go func() {
				_, _, _ = d.reserveDecodeMemory(t.Context(), test.waitingTenant, push.EstimateMemory(test.waitingBytes))
			}()
			slot, err := sched.New(1).Acquire(t.Context(), sched.Request{Tenant: "slow"})
			require.NoError(t, err)
			defer slot.Release()
			start := time.Now()
			for err == nil && time.Since(start) < decodeTime {
				time.Sleep(time.Millisecond)
				require.NoError(t, slot.Checkpoint(t.Context()))
				err = d.checkDecodeTime("slow", slot)
			}
			hasYielded := err != nil && status.GetCode(err) == status.Unavailable
			if elapsed := time.Since(start); hasYielded != test.expectedToYield || elapsed < maxContendedDecodeTime {
				t.Errorf("%+v: the decoding ended with %v after %s", test, err, elapsed)
			}
		})
	}
}
