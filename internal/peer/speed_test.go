package peer

import (
	"testing"
	"time"
)

func TestNodeAtHalfSpeedIsAnOutlierOnlyAfterLongQueues(t *testing.T) {
	runMonitors(t, 3, func(_ *testing.T, c *monitorCluster) {
		withoutQueues := machine{saturation: 0.4, speed: 0.5}
		c.setMachines(withoutQueues, 0)
		c.requireOutliersAfter(time.Minute)
		c.setMachines(machine{saturation: 0.5, speed: 0.5, queueDelay: 50 * time.Millisecond}, 0)
		c.requireOutliersAfter(5*time.Second, 0)
		c.setMachines(withoutQueues, 0)
		c.requireOutliersAfter(maxOutlierTime/2, 0)
		c.requireOutliersAfter(maxOutlierTime)
	})
}

func TestLongQueuesOnOneOfEquallySlowMachinesMakeNoOutlier(t *testing.T) {
	runMonitors(t, 3, func(_ *testing.T, c *monitorCluster) {
		c.setMachines(machine{speed: 0.5, delay: time.Millisecond}, 1, 2)
		c.setMachines(machine{saturation: 1, speed: 0.5, queueDelay: time.Second}, 0)
		c.requireOutliersAfter(time.Minute)
	})
}

// Under load, the round trips of a machine with withheld CPU time exceed their limit before the mean speed falls below its own.
func TestSlowMachineStaysAnOutlierWhenItsRoundTripsRecover(t *testing.T) {
	runMonitors(t, 3, func(_ *testing.T, c *monitorCluster) {
		c.setMachines(machine{speed: 0.65, delay: 150 * time.Millisecond}, 0)
		c.requireOutliersAfter(5*time.Second, 0)
		c.setMachines(machine{speed: 0.65}, 0)
		c.requireOutliersAfter(time.Minute, 0)
	})
}
