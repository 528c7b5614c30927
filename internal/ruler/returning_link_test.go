package ruler

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

// runWithReturningLink cuts the evaluator from the bucket, and then degrades its link for degradedDuration. Each
// evaluation has an alert of its own. The error lists the wrong alerts.
func runWithReturningLink(
	t *testing.T, latency time.Duration, errorRate float64, degradedDuration time.Duration,
) (err error) {
	listPods := func(instant time.Time) []string { return []string{instant.Format(time.TimeOnly)} }
	for offset := time.Duration(0); offset < 8*time.Second; offset += 700 * time.Millisecond {
		runCluster(t, listPods, func(c *testCluster) {
			c.stopNodes()
			link := &degradedBucket{Bucket: c.store, latency: latency, errorRate: errorRate}
			c.nodes[0].Bucket = link
			c.startNodes()
			group := newGroupWithInterval(2 * time.Second)
			c.storeGroup(group)
			time.Sleep(10 * time.Second)
			c.nodes[0].bucketLoss.set(true)
			time.Sleep(20*time.Second + offset)
			instant := getSchedule(group).getFollowingTime(time.Now())
			time.Sleep(30 * time.Second)
			link.endTime.Store(new(time.Now().Add(degradedDuration)))
			c.nodes[0].bucketLoss.set(false)
			time.Sleep(time.Minute)
			for ; time.Since(instant) > maxDeliveryDelay; instant = instant.Add(2 * time.Second) {
				pod := instant.Format(time.TimeOnly)
				states := c.listStates(pod)
				if !slices.Equal(states, []bool{true, false}) {
					err = errors.Join(err, fmt.Errorf(
						"offset %s: the states of alert %s are %v, expected firing and resolved", offset, pod, states))
				}
			}
		})
	}
	return err
}

func TestEvaluatorThatRegainsTheBucketRepeatsNoResolvedAlert(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	require.NoError(t, runWithReturningLink(t, 0, 0, 0))
}

func TestEvaluatorThatRegainsAFlakyLinkRepeatsNoResolvedAlert(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	require.NoError(t, runWithReturningLink(t, 0, 0.6, 15*time.Second))
}

func TestEvaluatorThatRegainsAFailingLinkRepeatsNoResolvedAlert(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	require.NoError(t, runWithReturningLink(t, 0, 1, time.Minute))
}

func TestEvaluatorThatRegainsASlowLinkRepeatsNoResolvedAlert(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	require.NoError(t, runWithReturningLink(t, 2200*time.Millisecond, 0, 15*time.Second))
}
