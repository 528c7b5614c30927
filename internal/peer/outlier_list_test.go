package peer

import (
	"testing"
	"time"

	"ringlog/internal/require"
)

func newStolenMachine(stealRatio float64) machine {
	return machine{saturation: 0.4, speed: 1, stealRatio: stealRatio, delay: time.Millisecond}
}

// Before claims, the nodes with the least IDs kept their places, and the slowest one took work again after seconds.
func TestAllNodesListTheSlowestMachines(t *testing.T) {
	runMonitors(t, 15, func(t *testing.T, c *monitorCluster) {
		c.mutex.Lock()
		require.Equal(t, 0, c.sentCount)
		c.mutex.Unlock()
		c.setMachines(newStolenMachine(0.55), 0, 3, 6)
		c.requireOutliersAfter(10*time.Second, 0, 3, 6)
		c.setMachines(newStolenMachine(0.8), 9, 12)
		time.Sleep(20 * time.Second)
		outliers := c.listOutliers()
		require.Equal(t, []int{9, 12}, outliers[1:])
		for range 10 {
			c.requireOutliersAfter(maxOutlierTime/8, outliers...)
		}
		c.setMachines(normalMachine, 0, 3, 6, 9, 12)
		c.requireOutliersAfter(minOutlierTime)
	})
}

func TestStealTimeThatAllNodesHaveMakesNoOutlier(t *testing.T) {
	runMonitors(t, 3, func(_ *testing.T, c *monitorCluster) {
		c.setMachines(newStolenMachine(0.85), 0, 1, 2)
		for range 20 {
			c.requireOutliersAfter(time.Second)
		}
	})
}

func TestStealTimeOfWakeUpsMakesNoOutlier(t *testing.T) {
	runMonitors(t, 3, func(_ *testing.T, c *monitorCluster) {
		c.setMachines(machine{saturation: 0.04, speed: 1, stealRatio: 0.6}, 0)
		c.requireOutliersAfter(20 * time.Second)
	})
}

func TestBriefSlownessKeepsTheVerdictForItsMinimumTime(t *testing.T) {
	runMonitors(t, 3, func(_ *testing.T, c *monitorCluster) {
		c.setMachines(starvedMachine, 0)
		c.requireOutliersAfter(5*time.Second, 0)
		c.setMachines(normalMachine, 0)
		c.requireOutliersAfter(minOutlierTime-5*time.Second, 0)
		c.requireOutliersAfter(10 * time.Second)
	})
}

func TestRoundTripsOfASaturatedNodeMakeItBusyButNoOutlier(t *testing.T) {
	runMonitors(t, 3, func(t *testing.T, c *monitorCluster) {
		c.setMachines(machine{saturation: 0.9, speed: 1}, 1, 2)
		c.setMachines(machine{saturation: 0.9, speed: 1, delay: 150 * time.Millisecond}, 0)
		c.requireOutliersAfter(20 * time.Second)
		require.Equal(t, true, c.monitors[0].IsBusy())
	})
}

func TestClaimOfARestartedOrAbsentNodeEnds(t *testing.T) {
	runMonitors(t, 10, func(t *testing.T, c *monitorCluster) {
		absent := c.peers[0]
		absent.ID = "absent"
		c.monitors[5].MergeClaims(Claim{c.peers[0], time.Now().UnixNano(), 2}, Claim{absent, time.Now().UnixNano(), 2})
		c.requireOutliersAfter(2 * time.Second)
		require.Equal(t, true, c.monitors[4].config.Table.IsOutlier(absent))
		time.Sleep(claimLifetime)
		require.Equal(t, 0, c.monitors[4].CountOutliers())
	})
}

func TestOutliersOfAMixedClusterAreBounded(t *testing.T) {
	runMonitors(t, 4, func(t *testing.T, c *monitorCluster) {
		c.mutex.Lock()
		c.isMixed = true
		c.mutex.Unlock()
		c.setMachines(starvedMachine, 1, 2)
		time.Sleep(20 * time.Second)
		require.Equal(t, true, c.monitors[1].CheckOutlier() == nil || c.monitors[2].CheckOutlier() == nil)
		c.setMachines(normalMachine, 2)
		c.requireOutliersAfter(2*minOutlierTime, 1)
	})
}
