package ruler

import (
	"slices"
	"testing"
	"time"
)

// The two nodes replace each other's document until the later candidate stops. The earlier one may then be waiting to
// load it again. The offsets cover the whole failback.
func TestOutageThatBeginsDuringAFailbackLosesNoAlert(t *testing.T) {
	const interval = 2 * time.Second
	for offset := time.Duration(0); offset < 3*assignmentInterval; offset += 500 * time.Millisecond {
		runCluster(t, listPodOfEvaluation, func(c *testCluster) {
			group := newGroupWithInterval(interval)
			c.isBucketRefusing.Store(offset%time.Second == 0)
			c.storeGroup(group)
			time.Sleep(10 * time.Second)
			c.nodes[0].pause.set(true)
			time.Sleep(16 * time.Second)
			c.nodes[0].pause.set(false)
			time.Sleep(offset)
			c.setOutage(true)
			defer c.setOutage(false)
			instant := getSchedule(group).getFollowingTime(time.Now())
			time.Sleep(time.Minute)
			for ; time.Since(instant) > 2*interval; instant = instant.Add(interval) {
				if !slices.Contains(c.listStates(instant.Format(time.TimeOnly)), true) {
					c.t.Fatalf("the alert at %s is not sent in an outage from %s after the pause", instant, offset)
				}
			}
		})
	}
}
