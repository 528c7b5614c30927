package ruler

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/require"
)

// delayedTransport calls delayResponse after a receiver has accepted a request of testNode.
type delayedTransport struct {
	*testNode
	delayResponse func()
}

func (d delayedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	defer d.delayResponse()
	return d.testNode.RoundTrip(request)
}

// runWithSeveralBatches calls run before the alerts of pods begin. They take three requests, and fire for firingDuration.
func runWithSeveralBatches(t *testing.T, firingDuration time.Duration, delayResponse func(*testNode), run func(c *testCluster, pods []string)) {
	var pods []string
	for index := range 2*notificationBatchSize + 1 {
		pods = append(pods, strconv.Itoa(index))
	}
	var startTime atomic.Pointer[time.Time]
	runCluster(t, func(instant time.Time) []string {
		if start := startTime.Load(); start != nil && instant.After(*start) && instant.Sub(*start) <= firingDuration {
			return pods
		}
		return nil
	}, func(c *testCluster) {
		c.nodes[0].ruler.Load().httpClient.Transport = delayedTransport{c.nodes[0], func() { delayResponse(c.nodes[0]) }}
		group := newGroupWithInterval(testInterval)
		group.Rules = group.Rules[:1]
		c.storeGroup(group)
		time.Sleep(2 * takeoverTimeout)
		startTime.Store(new(time.Now()))
		run(c, pods)
	})
}

func TestEvaluatorThatIsPausedBetweenBatchesRepeatsNoResolvedAlert(t *testing.T) {
	var hasPaused atomic.Bool
	runWithSeveralBatches(t, testInterval, func(node *testNode) {
		if !hasPaused.Swap(true) {
			time.Sleep(100 * time.Millisecond)
			node.pause.set(true)
			time.Sleep(requestTimeout - time.Second)
			node.pause.set(false)
		}
	}, func(c *testCluster, pods []string) {
		time.Sleep(2 * takeoverTimeout)
		for _, host := range []string{"first.invalid", "second.invalid"} {
			isResolved := map[string]bool{}
			for _, item := range c.listNotifications(host) {
				if item.isFiring() && isResolved[item.Labels["pod"]] {
					c.t.Fatalf("%s has received the alert of pod %s as firing after its resolution: %s", host, item.Labels["pod"], item)
				}
				isResolved[item.Labels["pod"]] = !item.isFiring()
			}
			require.Equal(c.t, len(pods), len(isResolved))
		}
	})
}

func TestSlowAlertmanagerReceivesEachBatchOnce(t *testing.T) {
	runWithSeveralBatches(t, time.Hour, func(*testNode) { time.Sleep(2 * callTimeout) }, func(c *testCluster, pods []string) {
		time.Sleep(2 * takeoverTimeout)
		require.Equal(c.t, len(pods), len(c.listNotifications("first.invalid")))
	})
}

func TestEvaluatorWithACutLinkAndADelayedDeliveryRepeatsNoResolvedAlert(t *testing.T) {
	var startSeconds atomic.Int64
	runCluster(t, func(instant time.Time) []string {
		if age := instant.Unix() - startSeconds.Load(); age >= 0 && age < 3 {
			return []string{"a"}
		}
		return nil
	}, func(c *testCluster) {
		link := &degradedBucket{Bucket: c.store, latency: 200 * time.Millisecond}
		link.endTime.Store(new(time.Now().Add(time.Hour)))
		c.nodes[1].stop()
		c.nodes[1].Bucket = link
		c.nodes[1].start()
		startSeconds.Store(time.Now().Unix() + 40)
		c.storeGroup(newGroupWithInterval(time.Second))
		time.Sleep(10 * time.Second)
		c.hasCutLink.Store(true)
		// Only the first evaluator sends its request during the hang.
		c.setAlertmanagersHung(true)
		time.Sleep(time.Until(time.Unix(startSeconds.Load(), 0)) - 100*time.Millisecond)
		c.nodes[1].pause.set(true)
		time.Sleep(500 * time.Millisecond)
		c.setAlertmanagersHung(false)
		c.nodes[1].pause.set(false)
		time.Sleep(maxDeliveryDelay)
		require.Equal(c.t, []bool{true, false}, c.listStates("a"))
	})
}
