package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// assignGroups decides under which group each tenant is reported.
func (r *run) assignGroups(ctx context.Context) error {
	r.groups = slices.Repeat([]string{groupQuiet}, r.load.TenantCount)
	if r.Noise.HeavyQueryCount > 0 {
		r.groups[r.Noise.HeavyTenant] = groupHeavy
	}
	if r.hasBurst() {
		for offset := range r.Noise.BurstTenantCount {
			tenant := r.Noise.BurstTenant + offset
			r.groups[tenant] = groupBurst
			r.report.BurstBaseline += r.getBaseline(r.load, tenant)
		}
	}
	cluster, isRinglog := r.system.(*ringlogSystem)
	if !isRinglog || (!r.hasBurst() && r.Noise.HeavyQueryCount == 0 && !r.Scenario.ExpectsLostQuorum) {
		return nil
	}
	snapshot, err := cluster.fetchRing(ctx)
	if err != nil {
		return fmt.Errorf("find the shards of the noisy tenants: %w", err)
	}
	r.assignNeighbors(snapshot)
	if r.Scenario.ExpectsLostQuorum {
		r.findKilledMajorities(snapshot)
	}
	r.Logger.Info("found the shard of the largest tenant", "nodes", r.report.ShardNodes)
	return nil
}

func (s *ringlogSystem) fetchRing(ctx context.Context) (*ring.Ring, error) {
	body, err := s.callReadyNode(ctx, client.Request{Method: http.MethodGet, Path: "/admin/ring"})
	if err != nil {
		return nil, err
	}
	var state ring.State
	if err := json.Unmarshal(body, &state); err != nil {
		return nil, err
	}
	return ring.New(state)
}

// assignNeighbors separates the quiet tenants that share a partition with a noisy one, and lists the nodes of the
// largest tenant's shard.
func (r *run) assignNeighbors(snapshot *ring.Ring) {
	getShard := func(tenant int) []ring.Partition {
		_, shard := snapshot.GetWriteShard(workload.GetTenantName(tenant))
		return shard
	}
	noisyPartitions := map[model.PartitionID]bool{}
	for tenant, group := range r.groups {
		if group != groupQuiet {
			for _, partition := range getShard(tenant) {
				noisyPartitions[partition.ID] = true
			}
		}
	}
	for tenant, group := range r.groups {
		if group == groupQuiet && slices.ContainsFunc(getShard(tenant), func(p ring.Partition) bool { return noisyPartitions[p.ID] }) {
			r.groups[tenant] = groupNeighbor
		}
	}
	for _, partition := range getShard(0) {
		for _, id := range partition.Replicas {
			node, _ := snapshot.GetNode(id)
			index := slices.IndexFunc(r.urls, func(url string) bool { return strings.HasSuffix(url, "//"+node.HTTPAddress) })
			if index >= 0 && !slices.Contains(r.report.ShardNodes, getNodeName(index)) {
				r.report.ShardNodes = append(r.report.ShardNodes, getNodeName(index))
			}
		}
	}
}
