package distributor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/tenant"
	"ringlog/internal/write/admission"
)

const burstRate = 40 << 20

func TestWidthFollowsTheRate(t *testing.T) {
	limits := tenant.Limits{BaselineBytesPerSecond: 10 << 20}
	width := 0
	for _, step := range []struct {
		mebibytesPerSecond float64
		expectedWidth      int
	}{{1, 1}, {10, 2}, {7, 2}, {5, 1}, {26, 12}, {20, 12}, {10, 2}, {0, 1}} {
		width = computeWidth(width, step.mebibytesPerSecond*(1<<20), testPartitionRate, limits, 12)
		if width != step.expectedWidth {
			t.Fatalf("at %v MiB/s, the width is %d; expected %d", step.mebibytesPerSecond, width, step.expectedWidth)
		}
	}
}

// setState gives node the coordinator's view of testTenant.
func (n *testNode) setState(state admission.State) {
	// A time in the future keeps the state from decaying during the test.
	n.withLimiter(n.getTenant(testTenant), time.Now().Add(time.Hour), func(limiter *admission.Limiter) { limiter.AdoptState(state, 1) })
}

// countAssignments routes 600 pushes of one hot stream, and returns their number for each index of the shard.
func countAssignments(c *testCluster, node *testNode, rate float64) []int {
	node.setState(admission.State{Rate: rate})
	j := &pushJob{state: node.getTenant(testTenant), limits: c.limits}
	counts := make([]int, len(c.getShard()))
	for arrival := range int64(600) {
		j.request.Arrival = arrival
		for index, group := range node.assignRuns(c.rings.Current(), j, []model.Run{{Key: []byte("hot"), Entries: make([]model.Entry, 1)}}) {
			counts[index] += len(group)
		}
	}
	return counts
}

func TestHotStreamIsSpreadAndReturns(t *testing.T) {
	c := startCluster(t, 12)
	node := c.getNonMember()
	if counts := countAssignments(c, node, burstRate); slices.Min(counts) < 160 {
		t.Errorf("the hot runs went to %v; expected an even split", counts)
	}
	checkEqual(t, []int{600, 0, 0}, countAssignments(c, node, burstRate/10))

	c.limits.Spreading = tenant.SpreadOff
	if counts := countAssignments(c, node, burstRate); slices.Max(counts) != 600 {
		t.Errorf("with spreading off, the hot runs went to %v; expected one partition", counts)
	}
}

func TestDistributorUsesItsOwnPartitionsUnlessItGetsMostOfTheTraffic(t *testing.T) {
	c := startCluster(t, 40)
	node := c.getMembers()[0]
	for index, count := range countAssignments(c, node, burstRate) {
		checkEqual(t, slices.Contains(c.getShard()[index].Replicas[:], node.config.NodeID), count > 0)
	}
	node.withLimiter(node.getTenant(testTenant), time.Now(), func(limiter *admission.Limiter) { limiter.Charge(burstRate) })
	if counts := countAssignments(c, node, burstRate); slices.Min(counts) < 160 {
		t.Errorf("the runs of the only receiving node went to %v; expected an even split", counts)
	}
}

func TestPushIsDividedOnlyIntoLargeRecords(t *testing.T) {
	c := startCluster(t, 12)
	node := c.getNonMember()
	node.setState(admission.State{Rate: burstRate})
	j := &pushJob{state: node.getTenant(testTenant), limits: c.limits}
	for lineBytes, expectedGroupCount := range map[int]int{100: 1, minRecordBytes: 3} {
		runs := make([]model.Run, 300)
		for i := range runs {
			runs[i] = model.Run{Key: fmt.Appendf(nil, "stream-%03d", i), Entries: []model.Entry{{Line: make([]byte, lineBytes)}}}
		}
		groups := node.assignRuns(c.rings.Current(), j, runs)
		checkEqual(t, expectedGroupCount, len(slices.DeleteFunc(groups, func(group []model.Run) bool { return len(group) == 0 })))
	}
}
