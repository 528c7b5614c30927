package peer

import (
	"testing"
	"time"

	"ringlog/internal/require"
)

func (c *monitorCluster) countCongested() (count int) {
	for _, monitor := range c.monitors {
		if monitor.CheckCongestion() != nil {
			count++
		}
	}
	return count
}

func TestNetworkQueuesMakeANodeBusyAndThenBrieflyUnready(t *testing.T) {
	runMonitors(t, 12, func(t *testing.T, c *monitorCluster) {
		requireState := func(state machine, delay time.Duration, isBusy bool, congestedCount int) {
			t.Helper()
			c.setMachines(state, 5)
			c.requireOutliersAfter(delay)
			require.Equal(t, isBusy, c.monitors[5].IsBusy())
			require.Equal(t, congestedCount, c.countCongested())
		}
		requireState(machine{saturation: 0.3, speed: 1, delay: 40 * time.Millisecond}, 5*time.Second, true, 0)
		requireState(machine{saturation: 0.3, speed: 1, delay: 300 * time.Millisecond}, 2*time.Second, true, 1)
		requireState(machine{saturation: 0.3, speed: 1, delay: 300 * time.Millisecond}, 4*time.Second, true, 1)
		requireState(normalMachine, 4*minCongestedTime, false, 0)
		requireState(newStolenMachine(0.35), 5*time.Second, true, 0)
	})
}

func TestCongestedNodesAreBounded(t *testing.T) {
	for nodeCount, expected := range map[int]int{6: 0, 12: 1} {
		runMonitors(t, nodeCount, func(t *testing.T, c *monitorCluster) {
			congested := machine{saturation: 0.6, speed: 1, delay: 300 * time.Millisecond}
			c.setMachines(congested, 2)
			time.Sleep(2 * time.Second)
			c.setMachines(congested, 5)
			time.Sleep(1800 * time.Millisecond)
			require.Equal(t, expected, c.countCongested())
		})
	}
}

func TestNodeWhoseProbesGetNoReplyIsCongestedBeyondTheLimit(t *testing.T) {
	runMonitors(t, 13, func(t *testing.T, c *monitorCluster) {
		c.setMachines(machine{saturation: 0.3, speed: 1, delay: 120 * time.Millisecond}, 2)
		time.Sleep(2 * time.Second)
		c.setMachines(machine{saturation: 0.3, speed: 1, delay: time.Hour}, 8)
		time.Sleep(1500 * time.Millisecond)
		require.Equal(t, 2, c.countCongested())
	})
}
