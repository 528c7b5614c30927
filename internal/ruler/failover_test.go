package ruler

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	prometheusmodel "github.com/prometheus/common/model"

	"ringlog/internal/bucket"
	"ringlog/internal/require"
	"ringlog/internal/tenant"
)

func TestTakeoverPerformsTheMissedEvaluations(t *testing.T) {
	var startSeconds atomic.Int64
	runCluster(t, func(instant time.Time) []string {
		if age := instant.Unix() - startSeconds.Load(); age >= 0 && age <= 2 {
			return []string{"a"}
		}
		return nil
	}, func(c *testCluster) {
		startSeconds.Store(time.Now().Unix() + 20)
		group := newGroupWithInterval(time.Second)
		group.Rules[0].For = prometheusmodel.Duration(2 * time.Second)
		c.storeGroup(group)
		time.Sleep(20500 * time.Millisecond)
		c.nodes[0].stop()
		time.Sleep(maxDeliveryDelay)
		require.Equal(c.t, []bool{true, false}, c.listStates("a"))
		ended := c.listNotifications("first.invalid")[1]
		require.Equal(c.t, []int64{2, 3}, []int64{ended.StartsAt.Unix() - startSeconds.Load(), ended.EndsAt.Unix() - startSeconds.Load()})
	})
}

func TestFailedReadAtATakeoverDoesNotResetFor(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		group := newGroupWithInterval(testInterval)
		group.Rules[0].For = prometheusmodel.Duration(2 * time.Minute)
		link := &degradedBucket{Bucket: c.store, errorRate: 1}
		c.nodes[1].stop()
		c.nodes[1].Bucket = link
		c.nodes[1].start()
		c.nodes[2].stop()
		require.NoError(c.t, c.nodes[0].ruler.Load().setGroup(c.t.Context(), "acme", "shop", group))
		time.Sleep(time.Minute)
		link.endTime.Store(new(time.Now().Add(takeoverTimeout)))
		c.nodes[0].stop()
		time.Sleep(time.Minute + testInterval)
		c.requireUnexpiredAlert("a")
	})
}

func TestQuietGroupCostsNoRequestAndItsTakeoverOneGet(t *testing.T) {
	runCluster(t, func(time.Time) []string { return nil }, func(c *testCluster) {
		c.storeGroup(newGroupWithInterval(testInterval))
		time.Sleep(time.Minute)
		var getCount atomic.Int64
		c.store.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
			if strings.HasPrefix(key, alertsPrefix) && (getCount.Add(1) > 1 || operation != bucket.OperationGet) {
				c.t.Errorf("unexpected request: %v %s", operation, key)
			}
			return apply()
		})
		c.nodes[2].stop()
		time.Sleep(10 * time.Minute)
		require.Equal(c.t, 0, getCount.Load())
		c.nodes[0].stop()
		time.Sleep(10 * time.Minute)
		require.Equal(c.t, 1, getCount.Load())
	})
}

func TestUnchangedPendingAlertsAreStoredOncePerSaveInterval(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		group := newGroupWithInterval(time.Second)
		group.Rules[0].For = prometheusmodel.Duration(time.Hour)
		c.storeGroup(group)
		// The count begins and ends between two evaluations.
		time.Sleep(time.Until(getSchedule(group).getFollowingTime(time.Now())) + time.Minute + 500*time.Millisecond)
		var requestCount atomic.Int64
		c.store.SetHook(func(_ context.Context, _ bucket.Operation, key string, apply func() error) error {
			if strings.HasPrefix(key, alertsPrefix) {
				requestCount.Add(1)
			}
			return apply()
		})
		time.Sleep(12 * pendingSaveInterval)
		require.Equal(c.t, 12, requestCount.Load())
	})
}

func TestEvaluatorWithOutdatedRulesDoesNotResetFor(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		group := newGroupWithInterval(testInterval)
		group.Rules[0].For = prometheusmodel.Duration(2 * time.Minute)
		c.storeGroup(group)
		time.Sleep(10 * time.Second)
		// The node misses the edit, and resumes its evaluations with the previous rule.
		c.nodes[0].pause.set(true)
		time.Sleep(takeoverTimeout)
		group.Rules[0].Alert = "Edited"
		c.storeGroup(group)
		// The restart ends the repetition of the announcement.
		c.nodes[2].stop()
		c.nodes[2].start()
		time.Sleep(time.Minute)
		c.nodes[0].pause.set(false)
		time.Sleep(time.Minute + 2*testInterval)
		received := c.listNotifications("first.invalid")
		require.Equal(c.t, 1, len(received))
		require.Equal(c.t, "Edited", received[0].Labels["alertname"])
	})
}

func TestAlertThatFiresOnlyDuringATakeoverIsSentOnceAsFiring(t *testing.T) {
	var pauseTime atomic.Pointer[time.Time]
	runCluster(t, func(instant time.Time) []string {
		if start := pauseTime.Load(); start != nil && instant.After(*start) && instant.Sub(*start) <= 10*time.Second {
			return []string{instant.String()}
		}
		return nil
	}, func(c *testCluster) {
		c.storeGroup(newGroupWithInterval(time.Second))
		time.Sleep(10*time.Second + 500*time.Millisecond)
		pauseTime.Store(new(time.Now()))
		c.nodes[0].pause.set(true)
		time.Sleep(20 * time.Second)
		c.nodes[0].pause.set(false)
		time.Sleep(time.Minute)
		statesByPod := map[string][]bool{}
		for _, item := range c.listNotifications("first.invalid") {
			statesByPod[item.Labels["pod"]] = append(statesByPod[item.Labels["pod"]], item.isFiring())
		}
		require.Equal(c.t, 10, len(statesByPod))
		for _, states := range statesByPod {
			require.Equal(c.t, []bool{true, false}, slices.Compact(states))
		}
	})
}

func TestAlertsAreResentDuringTheFirstEvaluationOfARunner(t *testing.T) {
	for name, replaceRunner := range map[string]func(*testCluster){
		"takeover": func(c *testCluster) { c.nodes[0].stop() },
		"edit":     func(c *testCluster) { c.storeGroup(newGroupWithInterval(2 * testInterval)) },
	} {
		t.Run(name, func(t *testing.T) {
			var isSlow atomic.Bool
			runCluster(t, func(time.Time) []string {
				if isSlow.Load() {
					time.Sleep(2 * alertLifetime)
				}
				return []string{"a"}
			}, func(c *testCluster) {
				c.storeGroup(newGroupWithInterval(testInterval))
				time.Sleep(10*time.Second + 500*time.Millisecond)
				isSlow.Store(true)
				replaceRunner(c)
				earlierCount := len(c.listNotifications("first.invalid"))
				time.Sleep(alertLifetime)
				require.Equal(c.t, 4, len(c.listNotifications("first.invalid"))-earlierCount)
				evaluator := c.nodes[slices.IndexFunc(c.nodes, (*testNode).isReachable)].ruler.Load()
				require.Equal(c.t, 1, len(require.Value(evaluator.serveStatus(c.t.Context(), "acme"))[0].Rules[0].Alerts))
			})
		})
	}
}

func TestCorruptAlertsAreReplaced(t *testing.T) {
	e := newTestEvaluator(t)
	runner := e.newRunner()
	require.Equal(t, nil, e.ruler.config.Bucket.Put(t.Context(), runner.key, []byte("corrupt")))
	e.evaluateUntilFiring(runner)
	require.Equal(t, "ok firing 7", e.evaluate(e.newRunner(), 3, "a"))
}

func TestReceiverOfATenantReplacesTheNodesAndIsNotFollowedToAnother(t *testing.T) {
	e := newTestEvaluator(t)
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		http.Redirect(writer, request, string(e.ruler.config.AlertmanagerURLs), http.StatusTemporaryRedirect)
	}))
	defer server.Close()
	e.limits.AlertmanagerURLs = tenant.URLList(server.URL)
	runner := e.newRunner()
	e.evaluate(runner, 0, "a")
	e.evaluate(runner, 1, "a")
	require.Equal(t, "ok firing", e.evaluate(runner, 2, "a"))
	require.Equal(t, 1, requestCount.Load())
}

func TestPausedEvaluationDoesNotResetFor(t *testing.T) {
	e := newTestEvaluator(t)
	paused, successor := e.newRunner(), e.newRunner()
	e.evaluate(paused, 0)
	e.evaluate(successor, 2, "b")
	e.evaluate(successor, 3, "b")
	e.pods = []string{"a"}
	e.now.Store(new(getMinuteTime(1)))
	paused.advance(t.Context())
	_, err := paused.commitOutbox(t.Context())
	require.Equal(t, true, errors.Is(err, errNotEvaluating))
	require.Equal(t, "ok firing 8", e.evaluate(e.newRunner(), 4, "b"))
	require.Equal(t, "ok firing 9", e.evaluate(paused, 5, "b"))
}

func TestEvaluatorWithFailedQueriesSendsNoAlertThatItsSuccessorHasResolved(t *testing.T) {
	e := newTestEvaluator(t)
	isolated, successor := e.newRunner(), e.newRunner()
	e.evaluateUntilFiring(isolated)
	e.queryErr = context.DeadlineExceeded
	require.Equal(t, "err firing 7", e.evaluate(isolated, 3))
	e.queryErr = nil
	require.Equal(t, "err inactive 3", e.evaluate(successor, 3, "b", "c", "d"))
	e.queryErr = context.DeadlineExceeded
	require.Equal(t, "err inactive 3", e.evaluate(isolated, 4))
}

func TestNodeWithoutTheBucketHandsOverToOneWithIt(t *testing.T) {
	e := newTestEvaluator(t)
	e.ruler.config.CheckReadiness, e.ruler.config.CanReadBucket = func() error { return nil }, func() bool { return false }
	e.ruler.bucketAccess.Store(&bucketAccess{})
	e.ruler.hasListing.Store(true)
	e.ruler.hasAssignments.Store(true)
	runner := e.newRunner()
	e.evaluateUntilFiring(runner)
	for index, expected := range []string{"ok firing 7", "ok firing"} {
		canCallerReadBucket := index == 1
		canEvaluate, err := e.ruler.serveCanEvaluate(t.Context(), canCallerReadBucket)
		require.Equal(t, []bool{!canCallerReadBucket, !canCallerReadBucket}, []bool{canEvaluate, err == nil})
		require.Equal(t, expected, e.evaluate(runner, 3+index, "a"))
	}
}

func TestOutageOfTheBucketCausesNoHandover(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		c.storeGroup(newTestGroup(0))
		for range 20 {
			for _, isOn := range []bool{true, false} {
				time.Sleep(30*time.Second + 170*time.Millisecond)
				c.listFaults(c.nodes[0])["outage of the bucket"](isOn)
			}
		}
		require.Equal(c.t, nil, c.nodes[0].ruler.Load().handoverTime.Load())
	})
}

func TestEditDuringAShortPartitionAppliesAfterIt(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		// No evaluation fails during the partition, and the next listing is not due yet.
		group := newGroupWithInterval(maxInterval)
		c.storeGroup(group)
		time.Sleep(3*listingPollInterval + 5*time.Second)
		group.Rules[0].Alert = "Edited"
		c.nodes[0].peerLoss.set(true)
		c.storeGroup(group)
		c.nodes[0].peerLoss.set(false)
		time.Sleep(2 * announcementRetryInterval)
		require.Equal(c.t, "Edited", require.Value(c.nodes[0].ruler.Load().serveStatus(c.t.Context(), "acme"))[0].Rules[0].Name)
	})
}
