package ring_test

import (
	"testing"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

func TestDiskAndStopOfAnUnlistedProcessProveNothing(t *testing.T) {
	for _, isListed := range []bool{true, false} {
		store, nodes := buckettest.NewMemory(), ringtest.NewNodes(3)
		start := ring.Start{Node: nodes[0], Token: "first"}
		if !isListed {
			start.Node.RPCAddress = "unlisted"
		}
		requireRegistration(t, store, start)
		require.NoError(t, ring.WriteStop(t.Context(), store, start, ring.Stop{}))
		state := ring.State{ClusterID: "cluster", Version: 1, Fence: 1, Nodes: nodes}
		state.AddPlacement(ring.Placement{Writable: true, DefaultShardSize: 3}, ring.PlanPartitions(nodes, nil, func(model.NodeID) bool { return true }))
		r, err := ring.New(state)
		require.NoError(t, err)
		_, err = ring.Write(t.Context(), store, ring.Stored{}, r)
		require.NoError(t, err)

		holder, err := ring.ReadHolder(t.Context(), store, start.Node.ID)
		require.NoError(t, err)
		if marker := r.GetValidStopMarker(holder, r.Partitions[0]); (marker != nil) != isListed {
			t.Errorf("isListed is %t, and the stop marker is %v", isListed, marker)
		}
		start.Token = "second"
		next := requireRegistration(t, store, start)
		if next.Generation != 2 || (next.PreviousStartToken != "") != isListed || (next.PreviousStop != nil) != isListed {
			t.Errorf("isListed is %t, and the next registration is %+v", isListed, next)
		}
	}
}
