package node

import (
	"context"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/query/placement"
	"ringlog/internal/status"
	"ringlog/internal/storage/table"
	"ringlog/internal/transport"
)

// tableDivisor is the inverse of the share of --memory-limit that a node's tables may take.
const tableDivisor = 6

func (s *services) newSelector() *placement.Selector {
	return &placement.Selector{GetRing: s.rings.Current, Now: time.Now, IsResponsive: s.client.IsHealthy, IsOutlier: s.peers.IsOutlier}
}

func (n *node) newTables(s *services) *table.Service {
	return table.New(table.Config{
		Store: s.catalog.Store, Cluster: tableCluster{s}, CommitChange: s.compactor.CommitSlices, MaxBytes: s.memoryLimit / tableDivisor,
		NodeID: s.identity.ID, DiskCache: s.diskCache, Scheduler: s.scheduler, Memory: s.memory, Logger: s.logger, Registerer: n.registry,
	})
}

// tableCluster implements table.Cluster. Without a ring, this node has every role.
type tableCluster struct{ *services }

func (c tableCluster) GetOwner(tenant string) model.NodeID {
	for _, owner := range c.selector.ListOwners(tenant, 1) {
		return owner.ID
	}
	return c.identity.ID
}

func (c tableCluster) ChooseTableNodes(tenant string, nodes, next []model.NodeID, isLoaded []bool) (_, _ []model.NodeID) {
	if nodes, next = c.selector.ChooseTableNodes(tenant, nodes, next, isLoaded); len(nodes) == 0 {
		return []model.NodeID{c.identity.ID}, nil
	}
	return nodes, next
}

func (c tableCluster) ListWorkers(tenant string, placementKeys []uint64) []model.NodeID {
	workers, selected := placement.GetWorkers(c.rings.Current(), tenant), make([]model.NodeID, len(placementKeys))
	isHealthy := make([]bool, len(workers.Nodes))
	for index, worker := range workers.Nodes {
		isHealthy[index] = c.client.IsHealthy(worker.GetPeer())
	}
	for position, key := range placementKeys {
		selected[position] = c.identity.ID
		if index := workers.FindFirst(key, func(index int) bool { return isHealthy[index] }); index >= 0 {
			selected[position] = workers.Nodes[index].ID
		}
	}
	return selected
}

func (c tableCluster) Call(ctx context.Context, node model.NodeID, method transport.Method, request []byte) ([]byte, error) {
	member, isListed := c.findNode(node)
	if !isListed {
		return nil, status.Errorf(status.Unavailable, "the ring does not list node %s", node)
	}
	return c.client.Call(ctx, member.GetPeer(), method, request)
}
