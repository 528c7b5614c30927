package compactor

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/model"
)

func TestCompactAllRunsOnTheOwnersAndRepeatsTheTasksOfADeadOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for partition := range model.PartitionID(2) {
			f.flushRecords(partition, f.newRecord(push{"a1", 5, 2, time.Hour}), f.newRecord(push{"a2", 5, 3, time.Hour}),
				f.newRecord(push{"a3", 5, 4, time.Hour}))
		}
		cluster := &testCluster{nodes: map[model.NodeID]*Compactor{"1": f.newCompactor(), "3": f.newCompactor()}}
		coordinator := f.newCompactorWithConfig(Config{Cluster: cluster})
		coordinator.budget.GroupBytes = 1
		requireNoError(t, coordinator.CompactAll(t.Context(), 0))
		f.requireFinalForm()
		for compactor, expected := range map[*Compactor]float64{cluster.nodes["1"]: 20, coordinator: 30, cluster.nodes["3"]: 40} {
			published, compacted := testutil.ToFloat64(compactor.metrics.published.Entries), testutil.ToFloat64(compactor.metrics.compacted.Entries)
			if published != expected || compacted != 0 {
				t.Errorf("a node published %v entries and compacted %v, expected %v and 0", published, compacted, expected)
			}
		}
	})
}

func TestCompactAllDividesTheLevel0SectionsOfALargeTenant(t *testing.T) {
	for _, deadNode := range []model.NodeID{"", "3"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			const sectionCount = 24
			for index := range sectionCount {
				f.flushRecords(model.PartitionID(index%3), f.newRecord(push{"a1", 20, 10, time.Hour}))
			}
			cluster := f.newCluster(4)
			for _, node := range cluster.nodes {
				node.budget.MergeBytes, node.budget.GroupBytes = 4<<20, 1
			}
			delete(cluster.nodes, deadNode)
			requireNoError(t, cluster.nodes["1"].CompactAll(t.Context(), 0))
			f.requireFinalForm()
			for id, node := range cluster.nodes {
				if testutil.ToFloat64(node.metrics.published.Entries) == 0 {
					t.Errorf("node %s published no entry", id)
				}
			}
		})
	}
}
