package placement

import (
	"testing"

	"ringlog/internal/model"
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
