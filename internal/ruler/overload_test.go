package ruler

import (
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	prometheusmodel "github.com/prometheus/common/model"

	"ringlog/internal/require"
)

func TestAlertThatFiresOnlyInSkippedEvaluationsIsSent(t *testing.T) {
	const podCount, presentSeconds = 14, 13
	var startSeconds atomic.Int64
	// The pod "flapping" is always pending, or absent for 1 s.
	runCluster(t, func(instant time.Time) (pods []string) {
		for pod := range int64(podCount) {
			if age := instant.Unix() - startSeconds.Load() - pod; age >= 0 && age < presentSeconds {
				pods = append(pods, strconv.FormatInt(pod, 10))
			}
		}
		return append(pods, "flapping"+strconv.FormatInt(instant.Unix()/5, 10))
	}, func(c *testCluster) {
		startSeconds.Store(time.Now().Unix() + 60)
		group := newGroupWithInterval(time.Second)
		group.Rules[0].For = prometheusmodel.Duration(10 * time.Second)
		group.Rules = append(group.Rules, Rule{Alert: "B", Expression: timeoutExpression})
		c.setQueryDelay(timeoutExpression, 6*time.Second)
		c.storeGroup(group)
		time.Sleep(3 * time.Minute)
		for pod := range podCount {
			require.Equal(c.t, []bool{true, false}, c.listStates(strconv.Itoa(pod)))
		}
	})
}

func TestPendingAlertsOfSlowerRulesDoNotDelayAFastRule(t *testing.T) {
	runCluster(t, listOnePod, func(c *testCluster) {
		group := newGroupWithInterval(time.Second)
		group.Rules[0].For = prometheusmodel.Duration(time.Minute)
		slower := slices.Repeat([]Rule{{Alert: "B", Expression: "1", For: prometheusmodel.Duration(time.Hour)}}, 4)
		group.Rules = slices.Concat(slower, group.Rules, []Rule{{Alert: "C", Expression: timeoutExpression}})
		c.setQueryDelay("1", 300*time.Millisecond)
		c.setQueryDelay(timeoutExpression, 5*time.Second)
		c.storeGroup(group)
		time.Sleep(2 * time.Minute)
		c.requireUnexpiredAlert("a")
	})
}

func TestCorrectedRecordingRuleWithoutEarlierSeriesSendsItsSampleAtOnce(t *testing.T) {
	runCluster(t, func(time.Time) []string { return nil }, func(c *testCluster) {
		group := newGroupWithInterval(maxInterval)
		for _, expression := range []string{"pods", "7"} {
			group.Rules = []Rule{{Record: "lines", Expression: expression}}
			c.storeGroup(group)
			time.Sleep(10 * time.Second)
		}
		require.Equal(c.t, []float64{7}, c.getSamples(getSchedule(group).getEvaluationTime(time.Now())))
	})
}

func TestFailbackKeepsAResolutionWhileAnotherGroupHangs(t *testing.T) {
	var endTime atomic.Pointer[time.Time]
	runCluster(t, listPodUntil(&endTime), func(c *testCluster) {
		c.setQueryDelay("1", 5*time.Minute)
		c.storeGroup(Group{Name: "slow", Rules: []Rule{{Alert: "B", Expression: "1"}}})
		c.storeGroup(newGroupWithInterval(time.Second))
		time.Sleep(time.Minute)
		c.nodes[0].stop()
		endTime.Store(new(time.Now()))
		time.Sleep(7 * time.Second)
		c.nodes[0].start()
		time.Sleep(time.Minute)
		require.Equal(c.t, []bool{true, false}, c.listStates("a"))
	})
}

func TestTwoEvaluatorsSendAResolutionWhileAnotherGroupIsSlow(t *testing.T) {
	var endTime atomic.Pointer[time.Time]
	runCluster(t, listPodUntil(&endTime), func(c *testCluster) {
		c.hasCutLink.Store(true)
		c.setQueryDelay("1", 25*time.Second)
		c.storeGroup(Group{Name: "slow", Interval: prometheusmodel.Duration(10 * time.Second), Rules: []Rule{{Alert: "B", Expression: "1"}}})
		group := newGroupWithInterval(time.Second)
		group.Rules = append(group.Rules, Rule{Alert: "C", Expression: "2", For: prometheusmodel.Duration(time.Hour)})
		c.storeGroup(group)
		time.Sleep(time.Minute)
		endTime.Store(new(time.Now()))
		time.Sleep(maxDeliveryDelay)
		require.Equal(c.t, []bool{true, false}, c.listStates("a"))
	})
}

func TestEditsOfAnOverloadedGroupNeitherDropNorAddAlerts(t *testing.T) {
	const podCount = 40
	var startSeconds atomic.Int64
	// With `for: 6s`, each pod "long" fires once. Each pod "split" has two periods of 5 s, and never fires.
	runCluster(t, func(instant time.Time) (pods []string) {
		for pod := range int64(podCount) {
			age := instant.Unix() - startSeconds.Load() - pod
			if age >= 0 && age < 8 {
				pods = append(pods, "long"+strconv.FormatInt(pod, 10))
			}
			if age >= 0 && age < 11 && age != 5 {
				pods = append(pods, "split"+strconv.FormatInt(pod, 10))
			}
		}
		return append(pods, "flapping"+strconv.FormatInt(instant.Unix()/5, 10))
	}, func(c *testCluster) {
		startSeconds.Store(time.Now().Unix() + 60)
		group := newGroupWithInterval(time.Second)
		group.Rules[0].For = prometheusmodel.Duration(6 * time.Second)
		group.Rules = append(group.Rules, Rule{Alert: "B", Expression: timeoutExpression})
		c.setQueryDelay(timeoutExpression, 6*time.Second)
		c.storeGroup(group)
		time.Sleep(50 * time.Second)
		for version := range 8 {
			group.Rules[0].Annotations = map[string]string{"version": strconv.Itoa(version)}
			c.storeGroup(group)
			time.Sleep(time.Duration(8+version) * time.Second)
		}
		for pod := range podCount {
			long, split := c.listStates("long"+strconv.Itoa(pod)), c.listStates("split"+strconv.Itoa(pod))
			if !slices.Equal(long, []bool{true, false}) || len(split) > 0 {
				c.t.Errorf("pod %d has the states %v and %v, expected [true false] and none", pod, long, split)
			}
		}
	})
}

func TestEditOfAnOverloadedGroupDropsNoAlertOfARuleWithoutPendingAlerts(t *testing.T) {
	const podCount, presentSeconds = 40, 9
	for name, editedRules := range map[string][]Rule{
		"removal":    nil,
		"annotation": {{Alert: "B", Expression: timeoutExpression, Annotations: map[string]string{"summary": "edited"}}},
	} {
		for offset := range time.Duration(6) {
			t.Run(name+"/"+(offset*time.Second).String(), func(t *testing.T) {
				var startSeconds atomic.Int64
				runCluster(t, func(instant time.Time) (pods []string) {
					for pod := range int64(podCount) {
						if age := instant.Unix() - startSeconds.Load() - pod; age >= 0 && age < presentSeconds {
							pods = append(pods, strconv.FormatInt(pod, 10))
						}
					}
					return pods
				}, func(c *testCluster) {
					startSeconds.Store(time.Now().Unix() + 20)
					group := newGroupWithInterval(time.Second)
					fastRules := group.Rules[:1]
					group.Rules = slices.Concat(fastRules, []Rule{{Alert: "B", Expression: timeoutExpression}})
					c.setQueryDelay(timeoutExpression, 6*time.Second)
					c.storeGroup(group)
					time.Sleep((35 + offset) * time.Second)
					group.Rules = slices.Concat(fastRules, editedRules)
					c.storeGroup(group)
					time.Sleep(time.Minute)
					for pod := range podCount {
						require.Equal(c.t, []bool{true, false}, c.listStates(strconv.Itoa(pod)))
					}
				})
			})
		}
	}
}
