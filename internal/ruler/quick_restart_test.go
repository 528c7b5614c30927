package ruler

import (
	"testing"
	"time"
)

// The delays cover the phases of the successor's polls, since a takeover can hide a missed evaluation.
func TestQuickRestartOfTheEvaluatorSendsTheAlertsOfItsDowntime(t *testing.T) {
	const interval, downtime = time.Second, 2500 * time.Millisecond
	for delay := 10 * time.Second; delay < 17*time.Second; delay += 270 * time.Millisecond {
		runCluster(t, listPodOfEvaluation, func(c *testCluster) {
			group := newGroupWithInterval(interval)
			c.storeGroup(group)
			time.Sleep(delay)
			instant := getSchedule(group).getFollowingTime(time.Now().Add(-2 * interval))
			c.nodes[0].stop()
			time.Sleep(downtime)
			c.nodes[0].start()
			time.Sleep(maxDeliveryDelay + downtime)
			c.requireEachAlertOnce(instant, interval)
		})
	}
}
