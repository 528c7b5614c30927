package ring_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"reflect"
	"testing"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/ring"
)

// newGoldenNode and newGoldenState set the members of version 1. The tests of version 2 add the others.
func newGoldenNode(id model.NodeID, state ring.NodeState) ring.Node {
	return ring.Node{
		ID: id, Zone: "zone-" + string(id), RPCAddress: string(id) + ":9095", HTTPAddress: string(id) + ":3100", Generation: 2,
		Roles: ring.RoleIngester | ring.RoleQuerier, State: state, StateVersion: 3,
	}
}

func newGoldenState() ring.State {
	return ring.State{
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
}

// The golden file is the text inside the gzip stream, whose own bytes depend on the library.
func TestVersion2Ring(t *testing.T) {
	state := newGoldenState()
	state.TimeCorrections = []ring.TimeCorrection{{Version: 6, From: 1_800_003_600e6, To: 1_800_000_000e6}}
	state.Nodes[0].ProcessKey, state.Nodes[0].DiskKey = "process", "disk"
	var compressed []byte
	goldentest.RequireCodec(t, "v2-ring.json", state, func(state ring.State) (_ []byte, err error) {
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

func TestVersion2LeaseAndRegistration(t *testing.T) {
	store, node := buckettest.NewMemory(), newGoldenNode("a", ring.StateActive)
	for _, startToken := range []string{"first", "second"} {
		if _, err := ring.Register(t.Context(), store, ring.Start{Node: node, Token: startToken}); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := ring.WriteLease(t.Context(), store, ring.Lease{Time: 1_800_000_000e6}, node, 9); err != nil {
		t.Fatal(err)
	}
	for name, key := range map[string]string{"v2-registration.json": "ring/nodes/a", "v2-lease.json": "ring/lease.json"} {
		content, _, err := store.Get(t.Context(), key, "")
		if err != nil {
			t.Fatal(err)
		}
		goldentest.RequireBytes(t, name, content)
	}
}

func TestVersion1RingIsRead(t *testing.T) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(goldentest.Read(t, "v1-ring.json", nil))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	decoded, err := ring.Decode(compressed.Bytes())
	require.NoError(t, err)
	if expected := newGoldenState(); !reflect.DeepEqual(decoded.State, expected) {
		t.Errorf("expected %+v, actual %+v", expected, decoded.State)
	}
}

func TestVersion1LeaseAndRegistrationAreRead(t *testing.T) {
	for registrationName, hasStop := range map[string]bool{"v1-registration.json": false, "v1-registration-with-stop.json": true} {
		store, node := buckettest.NewMemory(), newGoldenNode("a", ring.StateActive)
		for key, name := range map[string]string{
			ring.LeaseKey: "v1-lease.json", "ring/nodes/a": registrationName, "versions/ring/nodes/a": "v1-registration-marker.json",
		} {
			require.NoError(t, store.Put(t.Context(), key, goldentest.Read(t, name, nil)))
		}
		if lease, err := ring.ReadLease(t.Context(), store); err != nil || lease.Holder != node || lease.RingVersion != 9 {
			t.Errorf("expected a lease of %+v with ring version 9, actual %+v and error %v", node, lease, err)
		}
		require.NoError(t, store.Delete(t.Context(), ring.LeaseKey)) // It would show that the ring is missing.
		holder, err := ring.ReadHolder(t.Context(), store, "a")
		require.NoError(t, err)
		next := requireRegistration(t, store, ring.Start{Node: node, Token: "third"})
		if next.Generation != holder.Node.Generation+1 || next.PreviousStartToken == "" || next.PreviousStop.HasMarker(2) != hasStop {
			t.Errorf("expected the successor of %s, actual %+v", registrationName, next)
		}
	}
}
