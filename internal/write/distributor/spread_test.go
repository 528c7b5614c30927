package distributor

import (
	"fmt"
	"slices"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/tenant"
)

func TestWidthFollowsTheRate(t *testing.T) {
	limits := tenant.Limits{BaselineBytesPerSecond: 10 << 20}
	var s spreader
	for _, step := range []struct {
		mebibytesPerSecond float64
		expectedWidth      int
	}{{1, 1}, {10, 2}, {7, 2}, {5, 1}, {26, 12}, {20, 12}, {10, 2}, {0, 1}} {
		if s.updateWidth(step.mebibytesPerSecond*(1<<20), testPartitionRate, limits, 12); s.width != step.expectedWidth {
			t.Fatalf("at %v MiB/s, the width is %d; expected %d", step.mebibytesPerSecond, s.width, step.expectedWidth)
		}
	}
}

// countAssignments routes 600 pushes, each with one hot stream and one of 100 cold ones. It returns the number of hot
// runs for each index of the shard, and fails if a cold stream changes its partition.
func countAssignments(t *testing.T, c *testCluster, rate float64) []int {
	node := c.getMembers()[0]
	j := &pushJob{state: node.getTenant(testTenant), limits: c.limits}
	counts, coldIndexes := make([]int, len(c.getShard())), map[string]int{}
	for i := range 600 {
		j.request.Arrival = int64(i)
		runs := []model.Run{
			{Key: fmt.Appendf(nil, "cold-%d", i%100), Entries: []model.Entry{{Line: make([]byte, 10)}}},
			{Key: []byte("hot"), Entries: []model.Entry{{Line: make([]byte, 1000)}}},
		}
		for index, group := range node.assignRuns(c.rings.Current(), j, runs, rate) {
			for _, run := range group {
				if string(run.Key) == "hot" {
					counts[index]++
				} else if previous, exists := coldIndexes[string(run.Key)]; exists && previous != index {
					t.Errorf("stream %s moved from index %d to %d", run.Key, previous, index)
				} else {
					coldIndexes[string(run.Key)] = index
				}
			}
		}
	}
	return counts
}

func TestHotStreamIsSpreadAndReturns(t *testing.T) {
	const burstRate = 40 << 20
	c := startCluster(t, 12)
	c.limits.Spreading = tenant.SpreadRoundRobin
	checkEqual(t, []int{200, 200, 200}, countAssignments(t, c, burstRate))
	checkEqual(t, []int{600, 0, 0}, countAssignments(t, c, burstRate/10))

	c.limits.Spreading = tenant.SpreadOff
	if counts := countAssignments(t, c, burstRate); max(counts[0], counts[1], counts[2]) != 600 {
		t.Errorf("with spreading off, the hot runs went to %v; expected one partition", counts)
	}

	c.limits.Spreading = tenant.SpreadLeastLoaded
	c.getMembers()[0].partitions.recordLoad(c.getShard()[1].ID, 0.9)
	if counts := countAssignments(t, c, burstRate); counts[1] > 30 || min(counts[0], counts[2]) < 200 {
		t.Errorf("the hot runs went to %v; expected few at index 1, which is busy, and an even split otherwise", counts)
	}
}

func TestBusyDistributorPassesPushesOn(t *testing.T) {
	c := startCluster(t, 12)
	node := c.getMembers()[1]
	j := &pushJob{state: node.getTenant(testTenant), limits: c.limits}
	countTargets := func(ownLoadPercent int64, otherLoad float64) (localCount, remoteTargetCount int) {
		node.loadPercent.Store(ownLoadPercent)
		for _, member := range c.getMembers() {
			node.nodes.recordLoad(member.config.NodeID, otherLoad)
		}
		targets := map[model.Peer]bool{}
		for range 1000 {
			if target, isRemote := node.selectDistributor(c.rings.Current(), j); isRemote {
				targets[target] = true
			} else {
				localCount++
			}
		}
		return localCount, len(targets)
	}
	for _, test := range []struct {
		ownLoadPercent int64
		otherLoad      float64
		expected       [2]int
	}{{10, 0, [2]int{1000, 0}}, {90, 0.9, [2]int{1000, 0}}, {60, 0.3, [2]int{0, len(c.getMembers()) - 1}}} {
		localCount, remoteTargetCount := countTargets(test.ownLoadPercent, test.otherLoad)
		checkEqual(t, test.expected, [2]int{localCount, remoteTargetCount})
	}
}

func TestPushIsDividedOnlyIntoLargeRecords(t *testing.T) {
	c := startCluster(t, 12)
	node := c.getMembers()[0]
	j := &pushJob{state: node.getTenant(testTenant), limits: c.limits}
	for lineBytes, expectedGroupCount := range map[int]int{100: 1, minRecordBytes: 3} {
		runs := make([]model.Run, 300)
		for i := range runs {
			runs[i] = model.Run{Key: fmt.Appendf(nil, "stream-%03d", i), Entries: []model.Entry{{Line: make([]byte, lineBytes)}}}
		}
		groups := node.assignRuns(c.rings.Current(), j, runs, 40<<20)
		checkEqual(t, expectedGroupCount, len(slices.DeleteFunc(groups, func(group []model.Run) bool { return len(group) == 0 })))
	}
}
