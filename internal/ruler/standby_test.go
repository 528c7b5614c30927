package ruler

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	prometheusmodel "github.com/prometheus/common/model"

	"ringlog/internal/memory"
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

func TestTakeoverDuringAnOutageOfTheBucketKeepsTheAlertsFiring(t *testing.T) {
	for _, queriesNeedBucket := range []bool{false, true} {
		runCluster(t, listOnePod, func(c *testCluster) {
			c.queriesNeedBucket.Store(queriesNeedBucket)
			c.storeGroup(newTestGroup(0))
			time.Sleep(time.Minute)
			c.setOutage(true)
			c.nodes[0].stop()
			time.Sleep(2 * alertLifetime)
			c.requireUnexpiredAlert("a")
			c.setOutage(false)
			time.Sleep(2 * alertLifetime)
			c.requireUnexpiredAlert("a")
		})
	}
}

func TestChangesDuringAnOutageSurviveATakeoverAndItsEnd(t *testing.T) {
	var pod atomic.Pointer[string]
	pod.Store(new("stored"))
	runCluster(t, func(time.Time) []string { return []string{*pod.Load()} }, func(c *testCluster) {
		c.storeGroup(newTestGroup(0))
		time.Sleep(time.Minute)
		c.setOutage(true)
		pod.Store(new("before the takeover"))
		time.Sleep(time.Minute)
		c.nodes[0].pause.set(true)
		time.Sleep(time.Minute)
		pod.Store(new("after the takeover"))
		time.Sleep(time.Minute)
		// From here on no node can correct an old state by a query.
		c.queriesNeedBucket.Store(true)
		c.nodes[0].pause.set(false)
		time.Sleep(2 * alertLifetime)
		c.requireUnexpiredAlert("after the takeover")
		c.setOutage(false)
		time.Sleep(2 * alertLifetime)
		c.requireUnexpiredAlert("after the takeover")
		require.Equal(c.t, [][]bool{{true, false}, {true, false}}, [][]bool{c.listStates("stored"), c.listStates("before the takeover")})
	})
}

func TestAlertThatFiresOnlyDuringATakeoverInAnOutageIsSentOnceAsFiring(t *testing.T) {
	var pauseTime atomic.Pointer[time.Time]
	runCluster(t, func(instant time.Time) []string {
		if start := pauseTime.Load(); start != nil && instant.After(*start) && instant.Sub(*start) <= 10*time.Second {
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

func TestCopiesBeyondTheQuotaLoseTheLargest(t *testing.T) {
	r := newTestEvaluator(t).ruler
	capacity := (*memory.Manager)(nil).GetBudgetBytes() / copyQuotaDivisor
	r.updateHeldCopies(map[string]encodedCopy{"large": {Digest: 1, Data: make([]byte, capacity)}})
	r.updateHeldCopies(map[string]encodedCopy{"small": {Digest: 2, Data: []byte("rules")}})
	require.Equal(t, []encodedCopy{{Digest: 1}, {Digest: 2, Data: []byte("rules")}}, []encodedCopy{r.getHeldCopy("large"), r.getHeldCopy("small")})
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
				c.requireResends(editTime, resendInterval+takeoverTimeout)
			}
			received := slices.DeleteFunc(c.listNotifications("first.invalid"), func(item receivedNotification) bool { return item.time.Before(editTime) })
			require.Equal(c.t, received[0].StartsAt, received[len(received)-1].StartsAt)
		})
	}
}

func TestEditWhileTheEvaluatorHangsSurvivesATakeoverInAnOutage(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		group := newTestGroup(0)
		c.storeGroup(group)
		time.Sleep(time.Minute)
		c.nodes[0].pause.set(true)
		group.Rules[0].Alert = "Later"
		editTime := time.Now()
		var edit sync.WaitGroup
		defer edit.Wait()
		edit.Go(func() { c.storeGroup(group) })
		time.Sleep(time.Second)
		c.setOutage(true)
		time.Sleep(alertLifetime)
		require.Equal(c.t, []string{"Later"}, c.listAlertNames(editTime))
	})
}

func TestFirstAlertOfAGroupSurvivesATakeoverAtTheEndOfAnOutage(t *testing.T) {
	var pods atomic.Pointer[[]string]
	pods.Store(&[]string{})
	runCluster(t, func(time.Time) []string { return *pods.Load() }, func(c *testCluster) {
		group := newTestGroup(0)
		group.Rules[0].For = prometheusmodel.Duration(2 * alertLifetime)
		c.storeGroup(group)
		time.Sleep(time.Minute)
		c.setOutage(true)
		pods.Store(&[]string{"a"})
		time.Sleep(3 * alertLifetime)
		c.nodes[0].stop()
		c.setOutage(false)
		time.Sleep(3 * alertLifetime)
		c.requireUnexpiredAlert("a")
	})
}

func TestCopyOfAnEarlierGroupWithTheNameIsIgnored(t *testing.T) {
	e := newTestEvaluator(t)
	earlier := e.newRunner()
	require.NoError(t, resetAlerts(t.Context(), e.ruler.config.Bucket, earlier.store.key))
	e.evaluateUntilFiring(earlier)
	require.NoError(t, resetAlerts(t.Context(), e.ruler.config.Bucket, earlier.store.key))
	evaluated, recreated := earlier.store.evaluated.Load(), e.newRunner()
	recreated.store.copied.Store(&groupCopy{Alerts: evaluated.storedAlerts, InitialETag: evaluated.initialETag})
	require.Equal(t, "ok pending", e.evaluate(recreated, 3, "a"))
}

func TestCopyOfAnotherOwnerOfTheTenantIsIgnored(t *testing.T) {
	e := newTestEvaluator(t)
	runner := e.newRunner()
	for deletionID, expected := range map[string]bool{runner.deletionID: true, "another": false} {
		e.ruler.updateHeldCopies(map[string]encodedCopy{runner.tenant: {Digest: 1, Data: tenantCopy{DeletionID: deletionID}.encode()}})
		require.Equal(t, expected, runner.decodeHeldCopy() != nil)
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

func TestEvaluatorThatResumesBeforeATakeoverInAnOutageRunsTheEditedRules(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		group := newTestGroup(0)
		c.storeGroup(group)
		time.Sleep(time.Minute)
		group.Rules[0].Alert = "Later"
		c.pauseEvaluatorUntilOutage(func() { c.storeGroup(group) })
		resumeTime := time.Now()
		time.Sleep(alertLifetime)
		require.Equal(c.t, []string{"Later"}, c.listAlertNames(resumeTime.Add(assignmentInterval)))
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
			recoveryTime := time.Now()
			c.setOutage(false)
			time.Sleep(2 * alertLifetime)
			received := slices.DeleteFunc(c.listNotifications("first.invalid"), func(item receivedNotification) bool { return len(item.Annotations) == 0 })
			require.Equal(c.t, true, len(received) > 0 && received[0].time.Before(recoveryTime))
			require.Equal(c.t, true, received[0].time.Sub(creationTime) >= 2*time.Minute-testInterval)
			require.Equal(c.t, received[0].StartsAt, received[len(received)-1].StartsAt)
			c.requireResends(received[0].time, resendInterval+takeoverTimeout)
		})
	}
}

func TestHeldCopyIsNotReplacedByOneWithEarlierRules(t *testing.T) {
	r := newTestEvaluator(t).ruler
	r.updateHeldCopies(map[string]encodedCopy{"acme": {Digest: 1, Data: []byte("later"), RulesVersion: 2}})
	r.updateHeldCopies(map[string]encodedCopy{"acme": {Digest: 2, Data: []byte("earlier"), RulesVersion: 1}})
	require.Equal(t, encodedCopy{Digest: 2, Data: []byte("later"), RulesVersion: 2}, r.getHeldCopy("acme"))
}

func TestCopiedResolutionReplacesThatOfAnEarlierAlertWithItsLabels(t *testing.T) {
	runner, now := newTestEvaluator(t).newRunner(), time.Now()
	newResolutions := func(endTime time.Time) map[string]resolution {
		ended := notification{StartsAt: endTime.Add(-time.Second), EndsAt: endTime}
		return map[string]resolution{"labels": {notification: ended, expiresAt: now.Add(time.Hour)}}
	}
	runner.state.time, runner.state.resolutions = now, newResolutions(now.Add(-time.Minute))
	runner.adoptResolutions(&groupCopy{Resolutions: newResolutions(now)})
	require.Equal(t, now, runner.state.resolutions["labels"].EndsAt)
}

// A returning node would otherwise send the resolution first, and leave the replay to the node that it replaces.
func TestReturningEvaluatorReplaysAnAlertThatACurrentCopyShowsAsUnsent(t *testing.T) {
	for _, hasOwnResolution := range []bool{false, true} {
		for _, needsReplay := range []bool{false, true} {
			runner, now := newTestEvaluator(t).newRunner(), time.Now()
			item := resolution{notification: notification{StartsAt: now.Add(-time.Second), EndsAt: now}, expiresAt: now.Add(time.Hour)}
			runner.state.time, runner.state.predecessorTime = now, now
			if hasOwnResolution {
				runner.state.resolutions = map[string]resolution{"labels": item}
			}
			item.NeedsReplay = needsReplay
			runner.adoptResolutions(&groupCopy{Resolutions: map[string]resolution{"labels": item}})
			for _, isCopyCurrent := range []bool{false, true} {
				require.Equal(t, needsReplay && isCopyCurrent, runner.state.resolutions["labels"].isUnsent(now, now, time.Time{}, isCopyCurrent))
			}
		}
	}
}

// The alerts each fire in one evaluation, at every time around the handback.
func TestShortAlertsAroundAHandbackInAnOutageAreSentAsFiring(t *testing.T) {
	for offset := time.Duration(0); offset < 3*testInterval; offset += 1100 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			runCluster(t, func(instant time.Time) []string { return []string{instant.Format(time.TimeOnly)} }, func(c *testCluster) {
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

func TestFirstAlertOfAnAnnouncedGroupSurvivesAHandbackAfterAnOutage(t *testing.T) {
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
