package ruler

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	prometheusmodel "github.com/prometheus/common/model"

	"ringlog/internal/require"
	"ringlog/internal/wait"
)

// These tests combine an outage of the bucket with a fault of the evaluator.

func TestAlertThatFiresOnlyDuringAPauseInAnOutageIsSentOnceAsFiring(t *testing.T) {
	var pauseTime atomic.Pointer[time.Time]
	runCluster(t, func(instant time.Time) []string {
		start := pauseTime.Load()
		if start != nil && instant.After(*start) && instant.Sub(*start) <= 10*time.Second {
			return []string{strconv.Itoa(int(instant.Sub(*start).Seconds()))}
		}
		return nil
	}, func(c *testCluster) {
		c.storeGroup(newGroupWithInterval(time.Second))
		time.Sleep(10 * time.Second)
		c.setOutage(true)
		time.Sleep(time.Minute + 500*time.Millisecond)
		pauseTime.Store(new(time.Now()))
		c.nodes[0].pause.set(true)
		time.Sleep(20 * time.Second)
		c.nodes[0].pause.set(false)
		time.Sleep(time.Minute)
		for pod := range 10 {
			require.Equal(c.t, []bool{true, false}, c.listStates(strconv.Itoa(pod)))
		}
	})
}

// The alerts each fire in one evaluation, at every time around the failback.
func TestShortAlertsAroundAFailbackInAnOutageAreSentAsFiring(t *testing.T) {
	for offset := time.Duration(0); offset < 3*testInterval; offset += 1100 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			runCluster(t, listPodOfEvaluation, func(c *testCluster) {
				group := newGroupWithInterval(testInterval)
				c.storeGroup(group)
				time.Sleep(20 * time.Second)
				c.setOutage(true)
				time.Sleep(10 * time.Second)
				c.nodes[0].peerLoss.set(true)
				time.Sleep(2*takeoverTimeout + offset)
				instant := getSchedule(group).getFollowingTime(time.Now())
				c.nodes[0].peerLoss.set(false)
				time.Sleep(time.Minute)
				for ; time.Since(instant) > maxDeliveryDelay; instant = instant.Add(testInterval) {
					if pod := instant.Format(time.TimeOnly); !slices.Contains(c.listStates(pod), true) {
						c.t.Errorf("the alert of the evaluation at %s was not sent as firing", pod)
					}
				}
			})
		})
	}
}

func TestFirstAlertOfAnAnnouncedGroupSurvivesAFailbackAfterAnOutage(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		c.storeGroup(Group{Name: "other", Rules: newTestGroup(0).Rules[1:]})
		time.Sleep(time.Minute)
		group := newTestGroup(0)
		group.Rules[0].For = prometheusmodel.Duration(2 * time.Minute)
		c.nodes[0].stop()
		var edit sync.WaitGroup
		defer edit.Wait()
		edit.Go(func() { c.storeGroup(group) })
		time.Sleep(500 * time.Millisecond)
		c.setOutage(true)
		time.Sleep(alertLifetime)
		c.nodes[0].bucketLoss.set(false)
		c.nodes[0].start()
		time.Sleep(2 * alertLifetime)
		c.requireUnexpiredAlert("a")
	})
}

func TestFailbackInAnOutageSendsNoAlertAsFiringAfterItsResolution(t *testing.T) {
	const interval, maxRefusalLatency = 2 * time.Second, 2 * time.Second
	for offset := time.Duration(0); offset < 6*time.Second; offset += 390 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			runCluster(t, listPodOfEvaluation, func(c *testCluster) {
				group := newGroupWithInterval(interval)
				c.isBucketRefusing.Store(true)
				c.storeGroup(group)
				time.Sleep(6 * time.Second)
				c.setOutage(true)
				// The duration of a refused request varies with its retries.
				random := rand.New(rand.NewPCG(uint64(offset), 0))
				defer startTask(c.t.Context(), func(ctx context.Context) {
					for wait.Sleep(ctx, 100*time.Millisecond) {
						c.bucketLatency.Store(random.Int64N(int64(maxRefusalLatency)))
					}
				})()
				time.Sleep(10 * time.Second)
				instant := getSchedule(group).getFollowingTime(time.Now())
				c.nodes[0].pause.set(true)
				pauseTime := time.Now()
				time.Sleep(10*time.Second + offset)
				c.nodes[0].pause.set(false)
				time.Sleep(time.Minute)
				for ; time.Since(instant) > maxDeliveryDelay; instant = instant.Add(interval) {
					pod := instant.Format(time.TimeOnly)
					// The Alertmanagers of a tenant are replicas, so one that has the alert suffices.
					received := c.listNotifications("second.invalid")
					isSent := slices.ContainsFunc(received, func(item receivedNotification) bool {
						return item.Labels["pod"] == pod && item.isFiring()
					})
					states := c.listStates(pod)
					index := slices.Index(states, true)
					if index < 0 && !isSent || index >= 0 && slices.Contains(states[index+1:], true) {
						c.t.Errorf("the states of the alert of the evaluation %s after the pause are %v",
							instant.Sub(pauseTime).Round(time.Second), states)
					}
				}
			})
		})
	}
}

func TestSuccessorRepeatsNoAlertThatWasResolvedEarlyInAnOutage(t *testing.T) {
	var endTime atomic.Pointer[time.Time]
	runCluster(t, listPodUntil(&endTime), func(c *testCluster) {
		c.storeGroup(newTestGroup(0))
		time.Sleep(time.Minute)
		c.setOutage(true)
		time.Sleep(time.Minute)
		endTime.Store(new(time.Now()))
		time.Sleep(2 * time.Minute)
		require.Equal(c.t, []bool{true, false}, c.listStates("a"))
		c.nodes[0].stop()
		c.setOutage(false)
		time.Sleep(alertLifetime)
		require.Equal(c.t, []bool{true, false}, c.listStates("a"))
	})
}
