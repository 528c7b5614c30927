package ruler

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	prometheusmodel "github.com/prometheus/common/model"

	"ringlog/internal/bucket"
	"ringlog/internal/require"
)

func listOnePod(time.Time) []string { return []string{"a"} }

// listPodUntil returns a listPods whose series ends at endTime, once that is set.
func listPodUntil(endTime *atomic.Pointer[time.Time]) func(time.Time) []string {
	return func(instant time.Time) []string {
		if end := endTime.Load(); end != nil && instant.After(*end) {
			return nil
		}
		return []string{"a"}
	}
}

func newGroupWithInterval(interval time.Duration) Group {
	return Group{Name: "g", Interval: prometheusmodel.Duration(interval), Rules: []Rule{{Alert: "A", Expression: "pods"}}}
}

func TestAlertsAreResentEveryMinuteWhateverTheInterval(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		c.hungReceivers["second.invalid"].set(true)
		c.storeGroup(newGroupWithInterval(maxInterval))
		time.Sleep(70 * time.Second)
		c.hungReceivers["second.invalid"].set(false)
		time.Sleep(25 * time.Second)
		require.Equal(c.t, 1, len(c.listNotifications("second.invalid")))
		time.Sleep(4 * time.Minute)
		require.Equal(c.t, 6, len(c.listNotifications("first.invalid")))
	})
}

func TestSentAlertLastsFourMinutesOrFourIntervals(t *testing.T) {
	for interval, expected := range map[time.Duration]time.Duration{time.Second: 4 * time.Minute, time.Hour: 4 * time.Hour} {
		runCluster(t, listOnePod, func(c *testCluster) {
			c.storeGroup(newGroupWithInterval(interval))
			time.Sleep(10 * time.Second)
			received := c.listNotifications("first.invalid")[0]
			require.Equal(c.t, expected, received.EndsAt.Sub(received.time))
		})
	}
}

func TestEditKeepsQueuedSamplesWhileAQueryFails(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		c.storeGroup(Group{Name: "failing", Interval: prometheusmodel.Duration(time.Second), Rules: []Rule{{Alert: "B", Expression: timeoutExpression}}})
		c.storeGroup(newTestGroup(0))
		time.Sleep(10 * time.Second)
		c.hungReceivers["samples.invalid"].set(true)
		outageTime := getSchedule(newTestGroup(0)).getFollowingTime(time.Now())
		time.Sleep(37 * time.Second)
		c.storeGroup(newTestGroup(1))
		time.Sleep(time.Second)
		c.hungReceivers["samples.invalid"].set(false)
		endTime := time.Now()
		time.Sleep(time.Minute)
		c.checkSamples(outageTime, endTime, nil)
	})
}

func TestDurationOfFailedQueriesDoesNotCountTowardFor(t *testing.T) {
	e := newTestEvaluator(t)
	runner := e.newRunner()
	e.evaluate(runner, 0, "a")
	e.queryErr = context.DeadlineExceeded
	require.Equal(t, "err pending", e.evaluate(runner, 1))
	e.queryErr, runner.durations = nil, [2]time.Duration{5 * time.Minute, 5 * time.Minute}
	require.Equal(t, "ok pending", e.evaluate(runner, 6, "a"))
	require.Equal(t, "ok firing 11", e.evaluate(runner, 7, "a"))
}

func TestResolutionIsRepeatedUntilTheAlertHasExpired(t *testing.T) {
	var endTime atomic.Pointer[time.Time]
	runCluster(t, listPodUntil(&endTime), func(c *testCluster) {
		c.storeGroup(newGroupWithInterval(testInterval))
		time.Sleep(10 * time.Second)
		c.hungReceivers["second.invalid"].set(true)
		endTime.Store(new(time.Now()))
		time.Sleep(time.Minute)
		c.hungReceivers["second.invalid"].set(false)
		time.Sleep(25 * time.Second)
		received := c.listNotifications("second.invalid")
		require.Equal(c.t, false, received[len(received)-1].isFiring())
		time.Sleep(time.Hour)
		resolutions := slices.DeleteFunc(c.listNotifications("first.invalid"), receivedNotification.isFiring)
		require.Equal(c.t, true, len(resolutions) == 5 || len(resolutions) == 6)
		require.Equal(c.t, 0, c.nodes[0].ruler.Load().resolutionQuota.usedBytes.Load())
	})
}

func TestResendOfAFiringAlertCostsOneGet(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		c.storeGroup(newGroupWithInterval(testInterval))
		time.Sleep(30 * time.Second)
		var getCount atomic.Int64
		c.store.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
			if !strings.HasPrefix(key, alertsPrefix) {
				return apply()
			}
			if getCount.Add(1); operation != bucket.OperationGet {
				c.t.Errorf("unexpected request: %v %s", operation, key)
			}
			return apply()
		})
		time.Sleep(10 * time.Minute)
		require.Equal(c.t, 10, getCount.Load())
	})
}

func TestEditOfTheIntervalNeverEvaluatesAnEarlierTime(t *testing.T) {
	var latestTime atomic.Pointer[time.Time]
	runCluster(t, func(instant time.Time) []string {
		if previous := latestTime.Swap(&instant); previous != nil && instant.Before(*previous) {
			t.Errorf("the evaluation at %s follows that at %s", instant, previous)
		}
		return []string{"a"}
	}, func(c *testCluster) {
		for _, interval := range []time.Duration{time.Second, time.Hour, 24 * time.Hour} {
			c.storeGroup(newGroupWithInterval(interval))
			time.Sleep(10*time.Second + 300*time.Millisecond)
		}
	})
}

func TestTimeWithoutEvaluationsDoesNotCountTowardFor(t *testing.T) {
	for name, setInterruption := range map[string]func(*testCluster, bool){
		"suspension": func(c *testCluster, isOn bool) { c.isSuspended.Store(isOn) },
		"restart": func(c *testCluster, isOn bool) {
			if isOn {
				c.stopNodes()
			} else {
				c.startNodes()
			}
		},
		"failed queries": func(c *testCluster, isOn bool) {
			for _, node := range c.nodes {
				node.peerLoss.set(isOn)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, listOnePod, func(c *testCluster) {
				group := newGroupWithInterval(testInterval)
				group.Rules[0].For = prometheusmodel.Duration(10 * time.Minute)
				c.storeGroup(group)
				time.Sleep(5 * time.Minute)
				setInterruption(c, true)
				time.Sleep(20 * time.Minute)
				setInterruption(c, false)
				time.Sleep(4 * time.Minute)
				require.Equal(c.t, 0, len(c.listNotifications("first.invalid")))
				time.Sleep(80 * time.Second)
				require.Equal(c.t, true, len(c.listNotifications("first.invalid")) > 0)
			})
		})
	}
}

func TestGroupThatIsSlowerThanItsIntervalFiresAfterFor(t *testing.T) {
	runCluster(t, func(time.Time) []string {
		time.Sleep(4 * testInterval)
		return []string{"a"}
	}, func(c *testCluster) {
		group := newGroupWithInterval(testInterval)
		group.Rules[0].For = prometheusmodel.Duration(5 * time.Minute)
		c.storeGroup(group)
		time.Sleep(6*time.Minute + 30*time.Second)
		require.Equal(c.t, true, len(c.listNotifications("first.invalid")) > 0)
	})
}

// A slow failure and a slow success make the group skip the evaluation at which the series is absent.
func TestEvaluationThatIsSkippedAfterASlowFailureDoesNotCountTowardFor(t *testing.T) {
	var failureTime atomic.Pointer[time.Time]
	runCluster(t, func(instant time.Time) []string {
		switch instant.Sub(*failureTime.Load()) / testInterval {
		case 0:
			time.Sleep(testInterval + time.Second)
			return []string{"duplicate", "duplicate"}
		case 1:
			time.Sleep(2 * testInterval)
			return []string{"a"}
		case 3, 4, 5:
			return []string{"a"}
		}
		return nil
	}, func(c *testCluster) {
		group := newTestGroup(0)
		failureTime.Store(new(getSchedule(group).getFollowingTime(time.Now().Add(time.Minute))))
		c.storeGroup(group)
		time.Sleep(3 * time.Minute)
		require.Equal(c.t, 0, len(c.listNotifications("first.invalid")))
	})
}

func TestAlertOfAVerySlowGroupHasNotExpired(t *testing.T) {
	runCluster(t, func(time.Time) []string {
		time.Sleep(2 * alertLifetime)
		return []string{"a"}
	}, func(c *testCluster) {
		c.storeGroup(newGroupWithInterval(time.Minute))
		time.Sleep(5 * alertLifetime)
		received := c.listNotifications("first.invalid")
		require.Equal(c.t, true, len(received) >= 11)
		require.Equal(c.t, 0, len(slices.DeleteFunc(received, receivedNotification.isFiring)))
	})
}

func TestRestoredClusterSendsNothingUntilItIsConfirmed(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		require.Equal(c.t, false, require.Value(HoldDeliveries(c.t.Context(), c.store)))
		c.storeGroup(newTestGroup(0))
		c.stopNodes()
		require.Equal(c.t, true, require.Value(HoldDeliveries(c.t.Context(), c.store)))
		c.startNodes()
		time.Sleep(5 * time.Minute)
		heldTime := getSchedule(newTestGroup(0)).getEvaluationTime(time.Now().Add(-testInterval))
		require.Equal(c.t, 0, len(c.listNotifications("first.invalid")))
		require.NoError(c.t, c.nodes[2].ruler.Load().serveConfirmation(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil)))
		time.Sleep(20 * time.Second)
		require.Equal(c.t, 1, len(c.listNotifications("first.invalid")))
		require.Equal(c.t, []int{0, 1}, []int{len(c.getSamples(heldTime)), len(c.getSamples(heldTime.Add(4 * testInterval)))})
	})
}

func TestDeliveryErrorsOmitTheSecretsOfTheURL(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.Error(writer, "no route for "+request.RequestURI, http.StatusNotFound)
	}))
	endpoint := require.Value(url.Parse(strings.Replace(server.URL, "//", "//secret@", 1) + "/write?token=secret"))
	runner := newTestEvaluator(t).newRunner()
	for range 2 {
		err := runner.deliver(t.Context(), operationSendSamples, endpoint, http.Header{}, nil)
		if err == nil || strings.Contains(err.Error(), "secret") || !strings.Contains(err.Error(), endpoint.Host) {
			t.Errorf("expected an error with the host and without the secrets, actual %v", err)
		}
		server.Close()
	}
}

// setQueryDelay makes the queries of expression take delay on every node.
func (c *testCluster) setQueryDelay(expression string, delay time.Duration) {
	c.queryDelays.Store(expression, delay)
}

func TestSlowRuleDoesNotChangeWhenTheOtherAlertsOfItsGroupFire(t *testing.T) {
	for _, slowRule := range []Rule{{Alert: "B", Expression: timeoutExpression}, {Record: "slow", Expression: "1"}} {
		for _, delay := range []time.Duration{3 * time.Second, 40 * time.Second} {
			// Each numbered pod is absent for 1 s in every 15 s.
			runCluster(t, func(instant time.Time) []string {
				pods := []string{"a"}
				for phase := range int64(15) {
					if instant.Unix()%15 != phase {
						pods = append(pods, strconv.FormatInt(phase, 10))
					}
				}
				return pods
			}, func(c *testCluster) {
				group := newGroupWithInterval(time.Second)
				group.Rules[0].For = prometheusmodel.Duration(3 * time.Minute)
				group.Rules = append(group.Rules, slowRule)
				c.setQueryDelay(slowRule.Expression, delay)
				c.storeGroup(group)
				time.Sleep(3*time.Minute + 4*delay + maxCatchUpDelay)
				c.requireUnexpiredAlert("a")
				time.Sleep(10 * time.Minute)
				for _, item := range c.listNotifications("first.invalid") {
					require.Equal(c.t, "a", item.Labels["pod"])
				}
			})
		}
	}
}

func TestEditSendsNoSecondSampleForATimestamp(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		group := newTestGroup(0)
		c.storeGroup(group)
		evaluationTime := getSchedule(group).getFollowingTime(time.Now().Add(time.Minute))
		time.Sleep(time.Until(evaluationTime) + time.Second)
		group = newTestGroup(1)
		group.Rules = append(group.Rules, Rule{Record: "added", Expression: "2"})
		c.storeGroup(group)
		time.Sleep(time.Minute)
		require.Equal(c.t, [][]float64{{0, 2}, {1, 2}}, [][]float64{c.getSamples(evaluationTime), c.getSamples(evaluationTime.Add(testInterval))})
	})
}

// The alert ends in the group "short", and fires in "long", whose evaluations are slow.
func TestAlertThatFiresInAnotherGroupIsNotResolved(t *testing.T) {
	short, long := newGroupWithInterval(time.Second), newGroupWithInterval(10*time.Second)
	short.Name, long.Name, long.Rules[0].Expression = "short", "long", "slow"
	long.Rules[0].KeepFiringFor = prometheusmodel.Duration(10 * time.Minute)
	for name, run := range map[string]func(c *testCluster, endAlert func()){
		"edit": func(c *testCluster, endAlert func()) {
			c.storeGroup(long)
			time.Sleep(30 * time.Second)
			endAlert()
			time.Sleep(30 * time.Second)
			for _, group := range []Group{long, short} {
				group.Limit = 5
				c.storeGroup(group)
			}
		},
		"takeover": func(c *testCluster, endAlert func()) {
			c.storeGroup(long)
			time.Sleep(30 * time.Second)
			c.nodes[0].stop()
			endAlert()
		},
		"failback": func(c *testCluster, endAlert func()) {
			initial := long
			initial.Rules = []Rule{long.Rules[0]}
			initial.Rules[0].For = prometheusmodel.Duration(time.Minute)
			c.storeGroup(initial)
			time.Sleep(30 * time.Second)
			c.nodes[0].pause.set(true)
			time.Sleep(90 * time.Second)
			endAlert()
			time.Sleep(20 * time.Second)
			c.nodes[0].pause.set(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var endTime atomic.Pointer[time.Time]
			runCluster(t, listPodUntil(&endTime), func(c *testCluster) {
				c.setQueryDelay("slow", 4*time.Second)
				c.storeGroup(short)
				run(c, func() { endTime.Store(new(time.Now().Add(time.Second))) })
				time.Sleep(2 * time.Minute)
				require.Equal(c.t, []bool{true}, c.listStates("a"))
				time.Sleep(10 * time.Minute)
				require.Equal(c.t, []bool{true, false}, c.listStates("a"))
			})
		})
	}
}

func TestTakeoverSendsAResolutionWhileAnotherGroupHangs(t *testing.T) {
	var endTime atomic.Pointer[time.Time]
	runCluster(t, listPodUntil(&endTime), func(c *testCluster) {
		c.setQueryDelay("1", 5*time.Minute)
		c.storeGroup(Group{Name: "slow", Rules: []Rule{{Alert: "B", Expression: "1"}}})
		c.storeGroup(newGroupWithInterval(time.Second))
		time.Sleep(10 * time.Second)
		c.nodes[0].pause.set(true)
		endTime.Store(new(time.Now()))
		time.Sleep(takeoverTimeout + maxCatchUpDelay)
		require.Equal(c.t, []bool{true, false}, c.listStates("a"))
	})
}
