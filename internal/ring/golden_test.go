package ring_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"testing"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/ring"
)

func newGoldenNode(id model.NodeID, state ring.NodeState) ring.Node {
	return ring.Node{
		ID: id, Zone: "zone-" + string(id), RPCAddress: string(id) + ":9095", HTTPAddress: string(id) + ":3100", Generation: 2,
		Roles: ring.RoleIngester | ring.RoleQuerier, State: state, StateVersion: 3,
	}
}

// The golden file is the text inside the gzip stream, whose own bytes depend on the library.
func TestVersion1Ring(t *testing.T) {
	state := ring.State{
		ClusterID: "cluster", Version: 9, Fence: 7, PublishedThrough: 1_800_000_000e9, NextPartitionID: 2,
		Nodes: []ring.Node{newGoldenNode("a", ring.StateActive), newGoldenNode("b", ring.StateLeaving), newGoldenNode("c", ring.StateLost)},
		Partitions: []ring.Partition{{
			ID: 1, Token: 4, Replicas: [...]model.NodeID{"b", "a", "c"}, Generations: [...]uint64{1, 2, 1}, Lost: [...]bool{false, false, true},
		}},
		Placements: []ring.Placement{
			{Number: 1, Writable: true, FencedAt: 8, Partitions: []model.PartitionID{1}, DefaultShardSize: 3},
			{Number: 7, Writable: true, Partitions: []model.PartitionID{1}, DefaultShardSize: 3, ShardSizes: map[string]int{"acme": 5}},
		},
	}
	var compressed []byte
	goldentest.RequireCodec(t, "v1-ring.json", state, func(state ring.State) (_ []byte, err error) {
		if compressed, err = (&ring.Ring{State: state}).Encode(); err != nil {
			return nil, err
		}
		reader, err := gzip.NewReader(bytes.NewReader(compressed))
		if err != nil {
			return nil, err
		}
		return io.ReadAll(reader)
	}, func([]byte) (ring.State, error) {
		decoded, err := ring.Decode(compressed)
		if err != nil {
			return ring.State{}, err
		}
		return decoded.State, nil
	})
}

func TestVersion1LeaseAndRegistration(t *testing.T) {
	store, node := buckettest.NewMemory(), newGoldenNode("a", ring.StateActive)
	for _, startToken := range []string{"first", "second"} {
		if _, err := ring.Register(t.Context(), store, ring.Start{Node: node, Token: startToken}); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := ring.WriteLease(t.Context(), store, ring.Lease{}, node, 9); err != nil {
		t.Fatal(err)
	}
	for name, key := range map[string]string{"v1-registration.json": "ring/nodes/a", "v1-lease.json": "ring/lease.json"} {
		content, _, err := store.Get(t.Context(), key, "")
		if err != nil {
			t.Fatal(err)
		}
		goldentest.RequireBytes(t, name, content)
	}
}
