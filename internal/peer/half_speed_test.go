package peer

import (
	"fmt"
	"testing"
	"time"

	"ringlog/internal/knownbug"
)

func TestNodeAtHalfSpeedWithLongQueuesIsAnOutlier(t *testing.T) {
	runMonitors(t, 3, func(t *testing.T, c *monitorCluster) {
		c.setMachines(machine{saturation: 1, speed: 0.5, queueDelay: 2 * time.Second}, 0)
		time.Sleep(30 * time.Second)
		knownbug.Expect(t, "A node with half of its CPU time stays ready", "is no outlier", func() error {
			if outliers := c.listOutliers(); len(outliers) == 0 {
				return fmt.Errorf("node 0 is no outlier with the load %+v", c.monitors[1].config.Table.GetLoad(c.peers[0]))
			}
			return nil
		})
	})
}
