package ruler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlog/internal/knownbug"
)

// Each evaluation has an alert of its own. The delays cover the phases of the successor's polls, since a takeover can hide the bug.
func TestQuickRestartOfTheEvaluatorSendsTheAlertsOfItsDowntime(t *testing.T) {
	const interval, downtime = time.Second, 2500 * time.Millisecond
	knownbug.Expect(t, "A quick restart can skip the evaluations of a short interval", `are \[\]`, func() (err error) {
		for delay := 10 * time.Second; delay < 17*time.Second && err == nil; delay += 270 * time.Millisecond {
			runCluster(t, func(instant time.Time) []string { return []string{instant.Format(time.TimeOnly)} }, func(c *testCluster) {
				group := newGroupWithInterval(interval)
				c.storeGroup(group)
				time.Sleep(delay)
				instant := getSchedule(group).getFollowingTime(time.Now())
				stopTime := time.Now()
				c.nodes[0].stop()
				time.Sleep(downtime)
				c.nodes[0].start()
				time.Sleep(maxDeliveryDelay)
				if pod := instant.Add(-2 * interval).Format(time.TimeOnly); !slices.Contains(c.listStates(pod), true) {
					c.t.Fatalf("the alert of pod %s, which precedes the restart, was not sent as firing", pod)
				}
				for ; instant.Sub(stopTime) < downtime && err == nil; instant = instant.Add(interval) {
					if states := c.listStates(instant.Format(time.TimeOnly)); !slices.Contains(states, true) {
						err = fmt.Errorf("with a delay of %s, the states of the alert of the evaluation %s after the stop are %v, expected firing and resolved",
							delay, instant.Sub(stopTime), states)
					}
				}
			})
		}
		return err
	})
}
