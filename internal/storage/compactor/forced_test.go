package compactor

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/catalog"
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

// waitingCluster has replicas that keep a notice, so DropNotices returns only when it is canceled.
type waitingCluster struct{ testCluster }

func (*waitingCluster) DropNotices(ctx context.Context) { <-ctx.Done() }

func TestCompactAllNamesAMissingLevel0ObjectAndCompactsTheRest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		objects := f.flushTenants(2, 1)
		key := catalog.Level0Key(1, objects[0].ID)
		requireNoError(t, f.bucket.Delete(t.Context(), key))
		coordinator := f.newCompactorWithConfig(Config{Cluster: &waitingCluster{}, ListNotices: func(context.Context) (map[model.PartitionID]model.IDSet, error) {
			return catalog.Level0Set{1: model.NewIDSet(objects[0].ID, objects[1].ID)}, nil
		}})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		requireErrorNaming(t, coordinator.CompactAll(ctx, 0), key)
		if keys := f.listKeys("level0/"); ctx.Err() != nil || len(keys) > 0 {
			t.Errorf("the context ended with %v and the level-0 objects %v remain, expected neither", ctx.Err(), keys)
		}
	})
}
