package ingester

import (
	"errors"
	"sync/atomic"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

func TestPublicationOfARetiredReplicaAdvancesTheRingVersion(t *testing.T) {
	c := newTestCluster(t, 0)
	var callCount atomic.Int64
	c.advanceRingVersion.Store(new(func() error {
		if callCount.Add(1) == 1 {
			return errors.New("injected failure")
		}
		return nil
	}))
	holder := c.nodes[0].ingester
	c.appendRecords(1)
	c.waitForAllRecords(0)
	c.check(errors.Join(holder.Flush(t.Context()), holder.Publish(t.Context())))
	if count := callCount.Load(); count != 0 {
		t.Fatalf("a listed replica advanced the ring version %d times, expected 0", count)
	}

	c.waitUntil("the first record is released", func() bool { return c.getRecordCount(0) == 0 })
	c.expected = nil
	c.storage.setDown(true)
	c.appendRecords(1)
	c.waitForAllRecords(0)
	c.nodes[1].stop()
	c.nodes[2].stop()
	c.rings.Set(ringtest.Modify(t, c.rings.Current(), func(state *ring.State) {
		state.Partitions, state.Placements, state.Fence = nil, nil, state.Version
		partitions := ring.PlanPartitions(state.Nodes, nil, func(model.NodeID) bool { return true })
		state.AddPlacement(ring.Placement{Writable: true, DefaultShardSize: ring.MinShardSize}, partitions)
	}))
	c.waitUntil("the replica is retired", holder.HasRetiredData)
	c.storage.setDown(false)
	c.waitUntil("the retired replica has published", func() bool { return !holder.HasRetiredData() })
	if count := callCount.Load(); count < 2 {
		t.Errorf("expected a failed and a successful advance of the ring version, actual %d calls", count)
	}
}
