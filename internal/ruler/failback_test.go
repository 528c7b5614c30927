package ruler

import (
	"slices"
	"testing"
	"time"

	"ringlog/internal/require"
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
			c.requireAlertsInOutage(group, offset)
		})
	}
}

// At a negative offset, the owner becomes slow during the outage.
func TestSlowOwnerHandsOverOnlyWithTheBucket(t *testing.T) {
	for offset := -10 * time.Second; offset < slowHandoverDelay+2*assignmentInterval; offset += 2500 * time.Millisecond {
		runCluster(t, listPodOfEvaluation, func(c *testCluster) {
			group := newGroupWithInterval(2 * time.Second)
			c.storeGroup(group)
			time.Sleep(20 * time.Second)
			time.AfterFunc(-offset, func() { c.nodes[0].isOutlier.Store(true) })
			time.Sleep(offset)
			c.requireAlertsInOutage(group, offset)
			time.Sleep(3 * slowHandoverDelay)
			require.Equal(c.t, 0, len(*c.nodes[0].ruler.Load().runners.Load()))
			require.Equal(c.t, true, (*c.nodes[1].ruler.Load().runners.Load())["acme"].ownsGroup())
		})
	}
}

// requireAlertsInOutage stops the bucket for a minute, in which each alert of listPodOfEvaluation must be sent.
func (c *testCluster) requireAlertsInOutage(group Group, offset time.Duration) {
	c.setOutage(true)
	defer c.setOutage(false)
	instant := getSchedule(group).getFollowingTime(time.Now())
	time.Sleep(time.Minute)
	for ; time.Since(instant) > 2*group.getInterval(); instant = instant.Add(group.getInterval()) {
		if !slices.Contains(c.listStates(instant.Format(time.TimeOnly)), true) {
			c.t.Fatalf("offset %s: the alert at %s is not sent during the outage", offset, instant)
		}
	}
}
