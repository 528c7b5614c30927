package placement

import (
	"fmt"
	"slices"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

func TestKeysOfExcludedWorkerSpreadOverAllOthers(t *testing.T) {
	workers := GetWorkers(ringtest.NewRing(t, ringtest.NewNodes(30)), "acme")
	const keysPerWorker = 1000
	keyCounts, successors := make([]int, len(workers.Nodes)), map[model.NodeID]bool{}
	for key := range uint64(keysPerWorker * len(workers.Nodes)) {
		nodes := workers.GetNodes(key, 2)
		first := workers.FindFirst(key, func(int) bool { return true })
		keyCounts[first]++
		expected := nodes[0]
		if first == 0 {
			expected = nodes[1]
			successors[expected.ID] = true
		}
		if actual := workers.Nodes[workers.FindFirst(key, func(index int) bool { return index != 0 })]; actual != expected {
			t.Fatalf("key %d without worker 0: expected %s, actual %s", key, expected.ID, actual.ID)
		}
	}
	for index, count := range keyCounts {
		if count < keysPerWorker*8/10 || count > keysPerWorker*12/10 {
			t.Errorf("worker %d: expected about %d keys, actual %d", index, keysPerWorker, count)
		}
	}
	if len(successors) != len(workers.Nodes)-1 {
		t.Errorf("expected %d successors of worker 0, actual %d", len(workers.Nodes)-1, len(successors))
	}
}

func TestWorkersIncludeTheFlushersOfTheShard(t *testing.T) {
	earlier := ringtest.NewRing(t, ringtest.NewNodes(90))
	current := ringtest.Modify(t, earlier, func(state *ring.State) { state.ClusterVersion = flusherWorkersFeature.Version })
	for tenantNumber := range 50 {
		tenant, isWorker := fmt.Sprint(tenantNumber), map[model.NodeID]bool{}
		for _, node := range GetWorkers(current, tenant).Nodes {
			isWorker[node.ID] = true
		}
		_, shard := current.GetWriteShard(tenant)
		isMissing := func(partition ring.Partition) bool { return !isWorker[partition.Replicas[0]] }
		if expected := len(GetWorkers(earlier, tenant).Nodes); len(isWorker) != expected || slices.ContainsFunc(shard, isMissing) {
			t.Errorf("tenant %s: expected %d workers with the first replicas of %v, actual %v", tenant, expected, shard, isWorker)
		}
	}
}
