package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/broadcast"
	"ringlog/internal/transport"
)

const abandonRecordsTimeout = 2 * time.Second

// AbandonDamagedRecords implements api.Node. Any node may hold a replica of a partition that the ring no longer lists.
func (s *services) AbandonDamagedRecords(ctx context.Context, id model.PartitionID) bool {
	current := s.rings.Current()
	if current == nil {
		return false
	}
	nodes := slices.Clone(current.Nodes)
	if partition, isListed := current.GetPartition(id); isListed {
		nodes = slices.DeleteFunc(nodes, func(node ring.Node) bool { return partition.GetRank(node.ID) < 0 })
	}
	var hasAbandoned atomic.Bool
	var calls errgroup.Group
	calls.SetLimit(broadcast.MaxConcurrentCalls)
	for _, member := range nodes {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, abandonRecordsTimeout)
			defer cancel()
			count, err := transport.CallTyped[model.PartitionID, int](ctx, s.client, member.GetPeer(), transport.MethodAbandonRecords, id)
			if count > 0 {
				hasAbandoned.Store(true)
			}
			return err
		})
	}
	_ = calls.Wait() // An unreachable replica keeps its records.
	return hasAbandoned.Load()
}
