package ruler

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"
)

// podCondition holds, for each pod, whether its series exists in each testInterval from startTime.
type podCondition struct {
	startTime time.Time
	isPresent map[string][]bool
}

func newRandomCondition(random *rand.Rand, startTime time.Time, duration time.Duration) *podCondition {
	condition := &podCondition{startTime, map[string][]bool{}}
	for pod := range 6 {
		var steps []bool
		for isPresent := false; len(steps) < int(duration/testInterval); isPresent = !isPresent {
			steps = append(steps, slices.Repeat([]bool{isPresent}, 1+random.IntN(4<<(pod%4)))...)
		}
		condition.isPresent[strconv.Itoa(pod)] = steps
	}
	return condition
}

func (c *podCondition) hasSeries(pod string, instant time.Time) bool {
	index := int(instant.Sub(c.startTime) / testInterval)
	return index >= 0 && index < len(c.isPresent[pod]) && c.isPresent[pod][index]
}

// isFiring is the ideal evaluator, which performs every evaluation.
func (c *podCondition) isFiring(pod string, evaluationTime time.Time) bool {
	for age := time.Duration(0); age <= testFor; age += testInterval {
		if !c.hasSeries(pod, evaluationTime.Add(-age)) {
			return false
		}
	}
	return true
}

// listFaults returns functions that begin and end a fault of node, or of a service.
func (c *testCluster) listFaults(node *testNode) map[string]func(isOn bool) {
	return map[string]func(bool){
		"crash": func(isOn bool) {
			if isOn {
				node.stop()
			} else {
				node.start()
			}
		},
		"pause": node.pause.set, "loss of the peers": node.peerLoss.set, "loss of the bucket": node.bucketLoss.set,
		"loss of both": func(isOn bool) {
			node.peerLoss.set(isOn)
			node.bucketLoss.set(isOn)
		},
		"outage of the bucket": func(isOn bool) {
			for _, node := range c.nodes {
				node.bucketLoss.set(isOn)
			}
		},
		"hung Alertmanager": c.hungReceivers["second.invalid"].set, "hung remote-write receiver": c.hungReceivers["samples.invalid"].set,
	}
}

// maxDeliveryDelay bounds a takeover.
const maxDeliveryDelay = 25 * time.Second

func TestThreeRulersAgreeWithAnIdealEvaluator(t *testing.T) {
	compareWithIdealEvaluator(t, 40, (*testCluster).runRandomFaults)
}

func TestThreeRulersAgreeWithAnIdealEvaluatorWhileTheBucketIsSlow(t *testing.T) {
	compareWithIdealEvaluator(t, 12, (*testCluster).runRandomLatencies)
}

func compareWithIdealEvaluator(t *testing.T, seedCount uint64, runFaults func(*testCluster, *rand.Rand) (editTimes []time.Time)) {
	for seed := range seedCount {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			var condition atomic.Pointer[podCondition]
			runCluster(t, func(instant time.Time) []string {
				current := condition.Load()
				return slices.DeleteFunc(slices.Collect(maps.Keys(current.isPresent)), func(pod string) bool { return !current.hasSeries(pod, instant) })
			}, func(c *testCluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				condition.Store(newRandomCondition(random, getSchedule(newTestGroup(0)).getFollowingTime(time.Now()), 30*time.Minute))
				editTimes := runFaults(c, random)
				endTime := time.Now()
				time.Sleep(time.Minute)
				for pod := range condition.Load().isPresent {
					c.checkNotifications(condition.Load(), pod, endTime)
				}
				c.checkSamples(condition.Load().startTime, endTime, editTimes)
			})
		})
	}
}

// runRandomFaults causes one fault at a time, and returns when each version of the group was stored.
func (c *testCluster) runRandomFaults(random *rand.Rand) (editTimes []time.Time) {
	editGroup := func() {
		c.storeGroup(newTestGroup(len(editTimes)))
		editTimes = append(editTimes, time.Now())
	}
	sleepRandomly := func(maxSeconds int) { time.Sleep(time.Duration(1+random.IntN(1000*maxSeconds)) * time.Millisecond) }
	editGroup()
	for range 10 {
		time.Sleep(20 * time.Second)
		sleepRandomly(20)
		index := random.IntN(4) / 3
		faults := c.listFaults(c.nodes[index])
		name := slices.Sorted(maps.Keys(faults))[random.IntN(len(faults))]
		c.t.Logf("%s: %s, node %d", time.Now().Format(time.StampMilli), name, index)
		faults[name](true)
		// Without a takeover no node repeats a failed query, so none can know the ideal result.
		if c.nodes[index].peerLoss.isOn.Load() {
			time.Sleep(takeoverTimeout)
		}
		maxSeconds := []int{5, 20, 60}[random.IntN(3)]
		if sleepRandomly(maxSeconds); name != "outage of the bucket" && random.IntN(2) == 0 {
			c.t.Logf("%s: edit", time.Now().Format(time.StampMilli))
			editGroup()
		}
		sleepRandomly(maxSeconds)
		faults[name](false)
		c.t.Logf("%s: end of the fault", time.Now().Format(time.StampMilli))
	}
	return editTimes
}

// runRandomLatencies is runRandomFaults for a slow bucket, and a group with a rule whose query always fails.
func (c *testCluster) runRandomLatencies(random *rand.Rand) (editTimes []time.Time) {
	for range 6 {
		group := newTestGroup(len(editTimes))
		group.Rules = append(group.Rules, Rule{Alert: "Failing", Expression: timeoutExpression})
		c.storeGroup(group)
		editTimes = append(editTimes, time.Now())
		time.Sleep(20 * time.Second)
		latency := time.Duration(300+random.IntN(4000)) * time.Millisecond
		c.t.Logf("%s: the latency is %s", time.Now().Format(time.StampMilli), latency)
		c.bucketLatency.Store(int64(latency))
		time.Sleep(time.Duration(1+random.IntN(200_000)) * time.Millisecond)
		c.bucketLatency.Store(0)
	}
	return editTimes
}

// checkNotifications compares what the Alertmanager without faults has received with the ideal evaluator.
func (c *testCluster) checkNotifications(condition *podCondition, pod string, endTime time.Time) {
	received := slices.DeleteFunc(c.listNotifications("first.invalid"), func(item receivedNotification) bool { return item.Labels["pod"] != pod })
	var resolutionTime, latestStartTime time.Time
	for _, item := range received {
		switch {
		case !item.isFiring() && condition.isFiring(pod, item.EndsAt):
			c.t.Fatalf("pod %s is resolved while it fires: %+v", pod, item)
		case item.isFiring() && !condition.isFiring(pod, item.StartsAt):
			c.t.Fatalf("pod %s fires before `for`: %+v", pod, item)
		case item.isFiring() && item.StartsAt.Before(resolutionTime):
			c.t.Fatalf("pod %s fires again after its resolution at %s: %+v", pod, resolutionTime, item)
		case item.isFiring():
			latestStartTime = item.StartsAt
		case item.StartsAt.After(latestStartTime):
			c.t.Fatalf("the first notification of pod %s is its resolution: %+v", pod, item)
		case item.EndsAt.After(resolutionTime):
			resolutionTime = item.EndsAt
		}
	}
	// Each state that lasts for maxDeliveryDelay is in effect from then on.
	stateTime, latestIndex := condition.startTime, -1
	for now := condition.startTime; now.Before(endTime); now = now.Add(testInterval) {
		expected := condition.isFiring(pod, now)
		if expected != condition.isFiring(pod, stateTime) {
			stateTime = now
		}
		for latestIndex+1 < len(received) && !received[latestIndex+1].time.After(now) {
			latestIndex++
		}
		if actual := latestIndex >= 0 && received[latestIndex].EndsAt.After(now); actual != expected && now.Sub(stateTime) >= maxDeliveryDelay {
			c.t.Fatalf("pod %s at %s: expected firing %t since %s; last notifications %+v", pod, now, expected, stateTime, received[max(latestIndex-1, 0):latestIndex+1])
		}
	}
}

// checkSamples requires a sample of each evaluation, and none of a version that was replaced maxDeliveryDelay before.
func (c *testCluster) checkSamples(startTime, endTime time.Time, editTimes []time.Time) {
	for now := startTime; now.Before(endTime); now = now.Add(testInterval) {
		values := c.getSamples(now)
		editCount, _ := slices.BinarySearchFunc(editTimes, now.Add(-maxDeliveryDelay), time.Time.Compare)
		if len(values) == 0 || int(slices.Min(values)) < editCount-1 {
			c.t.Fatalf("the samples at %s are %v; expected at least one, of version %d or later", now, values, editCount-1)
		}
	}
}
