package ruler

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	prometheusmodel "github.com/prometheus/common/model"

	"ringlog/internal/bucket"
	"ringlog/internal/require"
)

func (c *testCluster) setOutage(isOn bool) { c.listFaults(c.nodes[0])["outage of the bucket"](isOn) }

// listStates returns whether each notification of pod was firing, without repetitions.
func (c *testCluster) listStates(pod string) (states []bool) {
	for _, item := range c.listNotifications("first.invalid") {
		if item.Labels["pod"] == pod {
			states = append(states, item.isFiring())
		}
	}
	return slices.Compact(states)
}

func (c *testCluster) requireUnexpiredAlert(pod string) {
	c.t.Helper()
	received := slices.DeleteFunc(c.listNotifications("first.invalid"), func(item receivedNotification) bool { return item.Labels["pod"] != pod })
	require.Equal(c.t, []bool{true}, c.listStates(pod))
	require.Equal(c.t, true, received[len(received)-1].EndsAt.After(time.Now()))
	require.Equal(c.t, received[0].StartsAt, received[len(received)-1].StartsAt)
}

func TestOwnerContinuesFromMemoryDuringAnOutage(t *testing.T) {
	for _, isRefusing := range []bool{false, true} {
		runCluster(t, listPodOfEvaluation, func(c *testCluster) {
			group := newTestGroup(0)
			group.Rules[0].For = 0
			c.isBucketRefusing.Store(isRefusing)
			c.storeGroup(group)
			time.Sleep(time.Minute)
			outageTime := getSchedule(group).getFollowingTime(time.Now())
			for _, isOn := range []bool{true, false} {
				c.setOutage(isOn)
				time.Sleep(2 * alertLifetime)
				c.requireEachAlertOnce(outageTime, testInterval)
				c.checkSamples(outageTime, time.Now().Add(-maxDeliveryDelay), nil)
			}
		})
	}
}

func listPodOfEvaluation(instant time.Time) []string { return []string{instant.Format(time.TimeOnly)} }

// requireEachAlertOnce checks the alerts of listPodOfEvaluation, from the one at instant until maxDeliveryDelay ago.
func (c *testCluster) requireEachAlertOnce(instant time.Time, interval time.Duration) {
	c.t.Helper()
	for ; time.Since(instant) > maxDeliveryDelay+interval; instant = instant.Add(interval) {
		if states := c.listStates(instant.Format(time.TimeOnly)); !slices.Equal(states, []bool{true, false}) {
			c.t.Errorf("the states of the alert at %s are %v, expected firing and resolved", instant, states)
		}
	}
}

func TestOwnerContinuesFromMemoryIfOnlyWritesFail(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		c.storeGroup(newTestGroup(0))
		time.Sleep(testInterval)
		c.store.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
			if operation != bucket.OperationGet && operation != bucket.OperationList {
				return bucket.ErrRejected
			}
			return apply()
		})
		time.Sleep(2 * alertLifetime)
		c.requireUnexpiredAlert("a")
	})
}

func TestTakeoverWaitsForTheEndOfAnOutageAndContinuesTheAlerts(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		c.storeGroup(newTestGroup(0))
		time.Sleep(time.Minute)
		c.setOutage(true)
		c.nodes[0].stop()
		earlierCount := len(c.listNotifications("first.invalid"))
		time.Sleep(2 * alertLifetime)
		require.Equal(c.t, earlierCount, len(c.listNotifications("first.invalid")))
		c.setOutage(false)
		time.Sleep(maxDeliveryDelay)
		c.requireUnexpiredAlert("a")
	})
}

// The offsets cover both orders of the owner's next commit and the other node's next load.
func TestFailbackWaitsForTheEndOfAnOutage(t *testing.T) {
	for offset := time.Duration(0); offset < loadRetryInterval; offset += 250 * time.Millisecond {
		runFailbackInOutage(t, time.Minute+offset)
	}
}

func runFailbackInOutage(t *testing.T, remainingOutage time.Duration) {
	runCluster(t, listPodOfEvaluation, func(c *testCluster) {
		c.isBucketRefusing.Store(true)
		group := newGroupWithInterval(testInterval)
		c.storeGroup(group)
		time.Sleep(time.Minute)
		instant := getSchedule(group).getFollowingTime(time.Now())
		c.nodes[0].pause.set(true)
		time.Sleep(time.Minute)
		c.setOutage(true)
		time.Sleep(time.Minute)
		c.nodes[0].pause.set(false)
		time.Sleep(remainingOutage)
		c.setOutage(false)
		time.Sleep(2 * time.Minute)
		c.requireEachAlertOnce(instant, testInterval)
		require.Equal(c.t, 0, len(*c.nodes[1].ruler.Load().runners.Load()))
	})
}

func TestTakeoverDuringAnOutageRunsNoDeletedGroup(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		c.storeGroup(newTestGroup(0))
		time.Sleep(time.Minute)
		require.NoError(c.t, c.nodes[2].ruler.Load().deleteGroups(c.t.Context(), "acme", "shop", ""))
		time.Sleep(2 * assignmentInterval)
		c.setOutage(true)
		c.nodes[0].stop()
		earlierCount := len(c.listNotifications("first.invalid"))
		time.Sleep(alertLifetime)
		require.Equal(c.t, earlierCount, len(c.listNotifications("first.invalid")))
	})
}

// listAlertNames returns the distinct names of the firing alerts that were received after startTime.
func (c *testCluster) listAlertNames(startTime time.Time) (names []string) {
	for _, item := range c.listNotifications("first.invalid") {
		if item.isFiring() && item.time.After(startTime) {
			names = append(names, item.Labels["alertname"])
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func TestNodeThatReturnsInAnOutageRunsTheRulesOfItsSuccessor(t *testing.T) {
	for _, newName := range []string{"g", "other"} {
		runCluster(t, listOnePod, func(c *testCluster) {
			group := newTestGroup(0)
			c.storeGroup(group)
			time.Sleep(time.Minute)
			c.nodes[0].pause.set(true)
			time.Sleep(takeoverTimeout)
			if newName != group.Name {
				require.NoError(c.t, c.nodes[2].ruler.Load().deleteGroups(c.t.Context(), "acme", "shop", ""))
			}
			group.Name, group.Rules[0].Alert = newName, "Later"
			c.storeGroup(group)
			editTime := time.Now()
			time.Sleep(time.Minute)
			c.setOutage(true)
			time.Sleep(takeoverTimeout)
			c.nodes[0].pause.set(false)
			for _, isOn := range []bool{true, false} {
				c.setOutage(isOn)
				time.Sleep(2 * alertLifetime)
				require.Equal(c.t, []string{"Later"}, c.listAlertNames(editTime))
				c.requireResends(editTime, resendInterval+maxDeliveryDelay)
			}
			received := slices.DeleteFunc(c.listNotifications("first.invalid"), func(item receivedNotification) bool { return item.time.Before(editTime) })
			require.Equal(c.t, received[0].StartsAt, received[len(received)-1].StartsAt)
		})
	}
}

// pauseEvaluatorUntilOutage makes the changes in a pause that is too short for a takeover, and that ends in an outage of the bucket.
func (c *testCluster) pauseEvaluatorUntilOutage(changes ...func()) {
	c.nodes[0].pause.set(true)
	var tasks sync.WaitGroup
	for _, change := range changes {
		tasks.Go(change)
		time.Sleep(500 * time.Millisecond)
	}
	c.setOutage(true)
	c.nodes[0].pause.set(false)
	tasks.Wait()
}

func TestEditThatTheOwnerHasMissedAppliesAfterAnOutage(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		group := newTestGroup(0)
		c.storeGroup(group)
		time.Sleep(time.Minute)
		group.Rules[0].Alert = "Later"
		c.pauseEvaluatorUntilOutage(func() { c.storeGroup(group) })
		time.Sleep(alertLifetime)
		c.setOutage(false)
		recoveryTime := time.Now()
		time.Sleep(alertLifetime)
		require.Equal(c.t, []string{"Later"}, c.listAlertNames(recoveryTime.Add(maxDeliveryDelay)))
	})
}

func TestGroupThatIsCreatedAgainDuringAPauseHasItsOwnPendingPeriod(t *testing.T) {
	for _, hasTakeover := range []bool{false, true} {
		runCluster(t, listOnePod, func(c *testCluster) {
			group := newTestGroup(0)
			c.storeGroup(group)
			time.Sleep(time.Minute)
			group.Rules[0].For = prometheusmodel.Duration(2 * time.Minute)
			group.Rules[0].Annotations = map[string]string{"group": "later"}
			if hasTakeover {
				c.nodes[0].pause.set(true)
				time.Sleep(takeoverTimeout)
			}
			creationTime := time.Now()
			c.pauseEvaluatorUntilOutage(
				func() { require.NoError(c.t, c.nodes[2].ruler.Load().deleteGroups(c.t.Context(), "acme", "shop", "")) },
				func() { c.storeGroup(group) })
			time.Sleep(alertLifetime)
			c.setOutage(false)
			time.Sleep(2 * alertLifetime)
			received := slices.DeleteFunc(c.listNotifications("first.invalid"), func(item receivedNotification) bool { return len(item.Annotations) == 0 })
			require.Equal(c.t, true, len(received) > 0)
			require.Equal(c.t, true, received[0].time.Sub(creationTime) >= 2*time.Minute-testInterval)
			require.Equal(c.t, received[0].StartsAt, received[len(received)-1].StartsAt)
			c.requireResends(received[0].time, resendInterval+takeoverTimeout)
		})
	}
}
