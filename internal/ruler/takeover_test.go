package ruler

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/bucket"
	"ringlog/internal/require"
	"ringlog/internal/wait"
)

func (c *testCluster) setAlertmanagersHung(isOn bool) {
	c.hungReceivers["first.invalid"].set(isOn)
	c.hungReceivers["second.invalid"].set(isOn)
}

// runWithUndeliveredAlert calls run when the alert of the pod "a" begins. It fires for firingSeconds, and both Alertmanagers hang.
func runWithUndeliveredAlert(t *testing.T, firingSeconds int64, run func(*testCluster)) {
	var startSeconds atomic.Int64
	runCluster(t, func(instant time.Time) []string {
		if age := instant.Unix() - startSeconds.Load(); age >= 0 && age < firingSeconds {
			return []string{"a"}
		}
		return nil
	}, func(c *testCluster) {
		startSeconds.Store(time.Now().Unix() + 20)
		c.storeGroup(newGroupWithInterval(time.Second))
		c.setAlertmanagersHung(true)
		time.Sleep(20 * time.Second)
		run(c)
	})
}

func TestTakeoverReplaysAnAlertThatItsPredecessorHasStoredButNotSent(t *testing.T) {
	runWithUndeliveredAlert(t, 4, func(c *testCluster) {
		time.Sleep(2500 * time.Millisecond)
		c.nodes[0].stop()
		c.setAlertmanagersHung(false)
		time.Sleep(maxDeliveryDelay)
		require.Equal(c.t, []bool{true, false}, c.listStates("a"))
	})
}

func TestTakeoverReplaysAnUndeliveredAlertThatEndedBeforeTheFailure(t *testing.T) {
	runWithUndeliveredAlert(t, 1, func(c *testCluster) {
		time.Sleep(5 * time.Second)
		c.nodes[0].stop()
		c.setAlertmanagersHung(false)
		time.Sleep(maxDeliveryDelay)
		require.Equal(c.t, []bool{true, false}, c.listStates("a"))
	})
}

func TestFailbackDelaysNoResolutionOfAnAlertWhoseEndIsStored(t *testing.T) {
	const podCount, firingSeconds, maxDelay = 15, 8, 5 * time.Second
	for downtime := 7 * time.Second; downtime < 10*time.Second; downtime += 700 * time.Millisecond {
		t.Run(downtime.String(), func(t *testing.T) {
			t.Parallel()
			var startSeconds atomic.Int64
			runCluster(t, func(instant time.Time) (pods []string) {
				for pod := range int64(podCount) {
					if age := instant.Unix() - startSeconds.Load() - pod; age >= 0 && age < firingSeconds {
						pods = append(pods, strconv.FormatInt(pod, 10))
					}
				}
				return pods
			}, func(c *testCluster) {
				startSeconds.Store(time.Now().Add(8*time.Second + downtime).Unix())
				c.responseLatency.Store(int64(500 * time.Millisecond))
				c.storeGroup(newGroupWithInterval(time.Second))
				time.Sleep(10 * time.Second)
				c.nodes[0].stop()
				time.Sleep(downtime)
				c.nodes[0].start()
				time.Sleep(time.Minute)
				notifications := c.listNotifications("first.invalid")
				for pod := range podCount {
					require.Equal(c.t, []bool{true, false}, c.listStates(strconv.Itoa(pod)))
					first := notifications[slices.IndexFunc(notifications, func(item receivedNotification) bool {
						return item.Labels["pod"] == strconv.Itoa(pod) && !item.isFiring()
					})]
					if delay := first.time.Sub(first.EndsAt); delay > maxDelay {
						c.t.Errorf("the resolution of pod %d is %s late, expected at most %s", pod, delay, maxDelay)
					}
				}
			})
		})
	}
}

func TestResumedEvaluatorRepeatsNoSampleBeyondTheCatchUpWindow(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		group := newGroupWithInterval(time.Hour)
		group.Rules = []Rule{{Record: "lines", Expression: "1"}}
		c.storeGroup(group)
		evaluationTime := getSchedule(group).getFollowingTime(time.Now())
		time.Sleep(time.Until(evaluationTime) - 20*time.Second)
		c.nodes[0].pause.set(true)
		time.Sleep(20*time.Second + 2*catchUpWindow)
		require.Equal(c.t, []float64{1}, c.getSamples(evaluationTime))
		c.nodes[0].pause.set(false)
		time.Sleep(maxDeliveryDelay)
		require.Equal(c.t, []float64{1}, c.getSamples(evaluationTime))
	})
}

func TestGroupThatIsCreatedAgainAfterATakeoverSendsItsSampleAtOnce(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		group := newGroupWithInterval(time.Hour)
		group.Rules = append(group.Rules, Rule{Record: "lines", Expression: "1"})
		evaluationTime := getSchedule(group).getFollowingTime(time.Now())
		time.Sleep(time.Until(evaluationTime) + time.Minute)
		c.storeGroup(group)
		time.Sleep(10 * time.Second)
		c.nodes[0].stop()
		time.Sleep(15 * time.Second)
		require.Equal(c.t, []float64{1}, c.getSamples(evaluationTime))
		require.NoError(c.t, c.nodes[2].ruler.Load().deleteGroups(c.t.Context(), "acme", "shop", ""))
		time.Sleep(5 * time.Second)
		group.Rules = []Rule{{Record: "lines", Expression: "2"}}
		c.storeGroup(group)
		time.Sleep(10 * time.Second)
		require.Equal(c.t, []float64{1, 2}, c.getSamples(evaluationTime))
	})
}

func TestFailbackKeepsTheReplayOfAnUndeliveredAlert(t *testing.T) {
	runWithUndeliveredAlert(t, 8, func(c *testCluster) {
		time.Sleep(6500 * time.Millisecond)
		c.nodes[0].pause.set(true)
		time.Sleep(6 * time.Second)
		c.nodes[0].pause.set(false)
		time.Sleep(8 * time.Second)
		c.setAlertmanagersHung(false)
		time.Sleep(maxDeliveryDelay)
		require.Equal(c.t, []bool{true, false}, c.listStates("a"))
	})
}

func TestTakeoverRepeatsNoSampleBeyondTheCatchUpWindow(t *testing.T) {
	// A receiver that hangs until the takeover gets its sample from the successor.
	for _, isReceiverHung := range []bool{false, true} {
		runCluster(t, listOnePod, func(c *testCluster) {
			group := newGroupWithInterval(time.Hour)
			group.Rules = []Rule{{Record: "lines", Expression: "1"}}
			c.storeGroup(group)
			evaluationTime := getSchedule(group).getFollowingTime(time.Now())
			time.Sleep(time.Until(evaluationTime) - time.Second)
			c.hungReceivers["samples.invalid"].set(isReceiverHung)
			time.Sleep(2 * catchUpWindow)
			c.nodes[0].stop()
			c.hungReceivers["samples.invalid"].set(false)
			for _, changeEvaluator := range []func(){func() {}, c.nodes[0].start, func() { c.nodes[0].stop() }, c.nodes[1].stop} {
				changeEvaluator()
				time.Sleep(2 * time.Minute)
				require.Equal(c.t, []float64{1}, c.getSamples(evaluationTime))
			}
			time.Sleep(time.Hour)
			require.Equal(c.t, []float64{1}, c.getSamples(evaluationTime.Add(time.Hour)))
		})
	}
}

func TestTakeoverFromAStartingNodeSendsTheAlertsOfTheMissedEvaluations(t *testing.T) {
	runCluster(t, func(instant time.Time) []string { return []string{instant.Format(time.TimeOnly)} }, func(c *testCluster) {
		group := newGroupWithInterval(time.Second)
		c.storeGroup(group)
		time.Sleep(20500 * time.Millisecond)
		instant := getSchedule(group).getFollowingTime(time.Now())
		c.nodes[0].stop()
		// The node answers, but cannot evaluate before it has listed the rules.
		c.nodes[0].bucketLoss.set(true)
		c.nodes[0].start()
		time.Sleep(maxDeliveryDelay + takeoverTimeout)
		for ; time.Since(instant) > maxDeliveryDelay; instant = instant.Add(time.Second) {
			if pod := instant.Format(time.TimeOnly); !slices.Contains(c.listStates(pod), true) {
				c.t.Errorf("the alert of the evaluation at %s was not sent as firing", pod)
			}
		}
	})
}

// degradedBucket delays each read of alerts by latency, and fails it with errorRate, until endTime.
type degradedBucket struct {
	bucket.Bucket
	latency   time.Duration
	errorRate float64
	endTime   atomic.Pointer[time.Time]
}

func (b *degradedBucket) Get(ctx context.Context, key string, cached bucket.ETag) ([]byte, bucket.ETag, error) {
	if endTime := b.endTime.Load(); endTime != nil && time.Now().Before(*endTime) && strings.HasPrefix(key, alertsPrefix) {
		if !wait.Sleep(ctx, b.latency) || float64(xxh3.HashString(time.Now().UTC().String())%100) < 100*b.errorRate {
			return nil, "", errCutOff
		}
	}
	return b.Bucket.Get(ctx, key, cached)
}
