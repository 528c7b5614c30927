package ruler

import (
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	prometheusmodel "github.com/prometheus/common/model"

	"ringlog/internal/require"
)

// requireResends requires a notification in each maxGap from startTime until now.
func (c *testCluster) requireResends(startTime time.Time, maxGap time.Duration) {
	c.t.Helper()
	previous := startTime
	for _, item := range append(c.listNotifications("first.invalid"), receivedNotification{time: time.Now()}) {
		if gap := item.time.Sub(previous); gap > maxGap {
			c.t.Fatalf("no notification for %s from %s; expected one in %s", gap, previous.Format(time.StampMilli), maxGap)
		} else if gap > 0 {
			previous = item.time
		}
	}
}

// runWithSlowBucket calls run for several intervals and latencies, with a group whose second rule always fails.
func runWithSlowBucket(t *testing.T, isPresent func(elapsed, interval time.Duration) bool, run func(*testCluster)) {
	for _, interval := range []time.Duration{time.Second, 3 * time.Second, 5 * time.Second, 6 * time.Second} {
		for _, latency := range []time.Duration{600 * time.Millisecond, 1500 * time.Millisecond, 1800 * time.Millisecond, 3 * time.Second} {
			t.Run(fmt.Sprintf("interval %s, latency %s", interval, latency), func(t *testing.T) {
				t.Parallel()
				var slowTime atomic.Pointer[time.Time]
				runCluster(t, func(instant time.Time) []string {
					if start := slowTime.Load(); start != nil && isPresent(instant.Sub(*start), interval) {
						return []string{"a"}
					}
					return nil
				}, func(c *testCluster) {
					group := newGroupWithInterval(interval)
					group.Rules = append(group.Rules, Rule{Alert: "Failing", Expression: timeoutExpression})
					c.storeGroup(group)
					time.Sleep(10 * time.Second)
					c.bucketLatency.Store(int64(latency))
					slowTime.Store(new(time.Now()))
					run(c)
				})
			})
		}
	}
}

func TestNewAlertIsSentAndRepeatedWhileTheBucketIsSlow(t *testing.T) {
	runWithSlowBucket(t, func(elapsed, _ time.Duration) bool { return elapsed > 30*time.Second }, func(c *testCluster) {
		time.Sleep(30*time.Second + maxDeliveryDelay)
		require.Equal(c.t, []bool{true}, c.listStates("a"))
		startTime := time.Now()
		time.Sleep(alertLifetime)
		c.requireResends(startTime, resendInterval+takeoverTimeout)
	})
}

func TestAlertOfOneEvaluationIsSentAsFiringWhileTheBucketIsSlow(t *testing.T) {
	runWithSlowBucket(t, func(elapsed, interval time.Duration) bool {
		return elapsed > 30*time.Second && elapsed <= 30*time.Second+interval
	}, func(c *testCluster) {
		time.Sleep(90 * time.Second)
		require.Equal(c.t, []bool{true, false}, c.listStates("a"))
	})
}

func TestGroupWithFailedQueriesResendsWhileTheSettingsAreDamaged(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		group := newGroupWithInterval(testInterval)
		c.storeGroup(group)
		time.Sleep(10 * time.Second)
		group.Rules[0].Expression = timeoutExpression
		c.storeGroup(group)
		time.Sleep(10 * time.Second)
		c.hasDamagedSettings.Store(true)
		time.Sleep(2 * resendInterval)
		startTime := time.Now()
		time.Sleep(alertLifetime)
		c.requireResends(startTime, resendInterval+testInterval)
		require.Equal(c.t, false, slices.Contains(c.listStates("a"), false))
	})
}

func TestTakeoverSendsAResolutionThatTheFailedNodeHasOnlyStored(t *testing.T) {
	// The delays cover a copy from before and from after the end of the alert.
	for delay := 500 * time.Millisecond; delay < 5*time.Second; delay += time.Second {
		var endTime atomic.Pointer[time.Time]
		runCluster(t, listPodUntil(&endTime), func(c *testCluster) {
			group := newGroupWithInterval(testInterval)
			c.storeGroup(group)
			time.Sleep(time.Until(getSchedule(group).getFollowingTime(time.Now().Add(30 * time.Second))))
			c.hungReceivers["first.invalid"].set(true)
			endTime.Store(new(time.Now()))
			time.Sleep(testInterval + delay)
			c.nodes[0].stop()
			c.hungReceivers["first.invalid"].set(false)
			time.Sleep(maxDeliveryDelay)
			require.Equal(c.t, []bool{true, false}, c.listStates("a"))
		})
	}
}

func TestTakeoverDoesNotResolveAnAlertThatFiresInAnotherGroup(t *testing.T) {
	var endTime atomic.Pointer[time.Time]
	runCluster(t, listPodUntil(&endTime), func(c *testCluster) {
		// Any of the other groups may publish before the first.
		for index := range 8 {
			group := newGroupWithInterval(testInterval)
			if group.Name = strconv.Itoa(index); index == 0 {
				group.Rules[0].KeepFiringFor = prometheusmodel.Duration(time.Hour)
			}
			c.storeGroup(group)
		}
		time.Sleep(time.Minute)
		endTime.Store(new(time.Now()))
		time.Sleep(time.Minute)
		c.nodes[0].stop()
		time.Sleep(time.Minute)
		require.Equal(c.t, []bool{true}, c.listStates("a"))
	})
}
