package ring_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

func getTokens(partitions []ring.Partition) (tokens []uint32) {
	for _, partition := range partitions {
		tokens = append(tokens, partition.Token)
	}
	return tokens
}

// Rings in existing buckets depend on these values: another preference order would hide acknowledged data.
func TestPreferenceOrderIsPartOfTheFormat(t *testing.T) {
	_, shard := ringtest.NewRing(t, ringtest.NewNodes(100)).GetWriteShard("acme")
	if expected, actual := []uint32{92, 45, 61}, getTokens(shard); !slices.Equal(expected, actual) {
		t.Fatalf("expected tokens %v, actual %v", expected, actual)
	}
}

func TestShardsAreEvenlySpread(t *testing.T) {
	r := ringtest.NewRing(t, ringtest.NewNodes(100))
	tenantCounts := make([]int, 100)
	for i := range 30_000 {
		_, shard := r.GetWriteShard(fmt.Sprint("tenant-", i))
		for _, partition := range shard {
			tenantCounts[partition.Token]++
		}
	}
	if lowest, highest := slices.Min(tenantCounts), slices.Max(tenantCounts); lowest < 780 || highest > 1020 {
		t.Fatalf("expected about 900 tenants per partition, actual %d to %d", lowest, highest)
	}
}

func TestPendingPlacementIsReadButNotWritten(t *testing.T) {
	nodes := ringtest.NewNodes(10)
	first := ringtest.NewRing(t, nodes)
	pending := ringtest.Modify(t, first, func(state *ring.State) {
		placement := ring.Placement{DefaultShardSize: 3, ShardSizes: map[string]int{"large": 5}}
		state.AddPlacement(placement, ring.PlanPartitions(nodes, nil, isAlwaysReachable))
	})
	writable := ringtest.Modify(t, pending, func(state *ring.State) { state.Placements[1].Writable = true })

	oldNumber, oldShard := pending.GetWriteShard("large")
	newNumber, newShard := writable.GetWriteShard("large")
	if oldNumber != 1 || newNumber != 2 || len(newShard) != 5 || !slices.Equal(getTokens(oldShard), getTokens(newShard[:3])) {
		t.Fatalf("expected placement 2 to extend the shard of placement 1, actual %d %v and %d %v", oldNumber, oldShard, newNumber, newShard)
	}
	for _, r := range []*ring.Ring{pending, writable} {
		readSet := r.GetReadSet("large")
		isMissing := func(partition ring.Partition) bool { return !slices.Contains(readSet, partition) }
		if len(readSet) != 8 || slices.ContainsFunc(slices.Concat(oldShard, newShard), isMissing) {
			t.Fatalf("expected the union of both shards, actual %v", readSet)
		}
	}
}

func TestWorkersAndOwnersAreActiveAndKeepTheirOrder(t *testing.T) {
	before := ringtest.NewRing(t, ringtest.NewNodes(10))
	owners := before.GetFirstOwners("key", 20)
	after := ringtest.Modify(t, before, func(state *ring.State) {
		leaving, _ := state.FindNode(owners[0].ID)
		state.SetNodeState(leaving, ring.StateLeaving)
		ingester, _ := state.FindNode(owners[1].ID)
		state.Nodes[ingester].Roles = ring.RoleIngester
	})
	if actual := after.GetFirstOwners("key", 20); len(owners) != 10 || !slices.Equal(actual, owners[2:]) {
		t.Errorf("expected owners %v, actual %v", owners[2:], actual)
	}
	if actual := after.GetWorkers("key", 4); !slices.Equal(actual, owners[2:6]) {
		t.Errorf("expected workers %v, actual %v", owners[2:6], actual)
	}
}

func TestStreamsMoveOnlyToAddedPartitions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	streamCounts := make([]int, 10)
	for range 10_000 {
		hash, index := random.Uint64(), 0
		for count := 1; count <= len(streamCounts); count++ {
			previous := index
			if index = ring.GetStreamIndex(hash, count); index != previous && index != count-1 {
				t.Fatalf("hash %d moved from index %d to %d of %d", hash, previous, index, count)
			}
		}
		streamCounts[index]++
	}
	if slices.Min(streamCounts) < 880 || slices.Max(streamCounts) > 1120 {
		t.Fatalf("expected about 1000 streams per partition, actual %v", streamCounts)
	}
}

func TestSubscribersRunInOrderBeforeCurrent(t *testing.T) {
	first := ringtest.NewRing(t, ringtest.NewNodes(3))
	second := ringtest.Modify(t, first, func(*ring.State) {})
	provider := ring.NewStaticProvider(first)
	var versions []uint64
	provider.Subscribe(func(r *ring.Ring) { versions = append(versions, r.Version, provider.Current().Version) })
	go provider.Set(second)
	if actual, err := provider.WaitForVersion(t.Context(), 2); actual != second {
		t.Fatalf("expected version 2, actual %v, %v", actual, err)
	}
	provider.Set(first)
	if expected := []uint64{1, 1, 2, 1}; !slices.Equal(versions, expected) || provider.Current() != second {
		t.Fatalf("expected notified and current versions %v, actual %v", expected, versions)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := provider.WaitForVersion(ctx, 3); err == nil {
		t.Fatal("expected an error for a version that does not exist")
	}
}

func BenchmarkGetWriteShard(b *testing.B) {
	r := ringtest.NewRing(b, ringtest.NewNodes(1000))
	for _, tenantCount := range []int{300, 30_000} {
		tenants := make([]string, tenantCount)
		for i := range tenants {
			tenants[i] = fmt.Sprint("tenant-", i)
		}
		b.Run(fmt.Sprint("tenants=", tenantCount), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if _, shard := r.GetWriteShard(tenants[i%tenantCount]); len(shard) != ring.MinShardSize {
					b.Fatal(shard)
				}
			}
		})
	}
}

func TestJobsHaveOwnersWithoutACompactor(t *testing.T) {
	nodes := ringtest.NewNodes(4)
	for index := range nodes[1:] {
		nodes[1+index].Roles = ring.RoleIngester
	}
	before := ringtest.NewRing(t, nodes)
	after := ringtest.Modify(t, before, func(state *ring.State) { state.SetNodeState(0, ring.StateDown) })
	if beforeCount, afterCount := len(before.GetFirstOwners("key", 4)), len(after.GetFirstOwners("key", 4)); beforeCount != 1 || afterCount != 3 {
		t.Errorf("a job has %d owners with a compactor and %d without, expected 1 and 3", beforeCount, afterCount)
	}
}
