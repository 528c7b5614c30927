package node

import (
	"context"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/replica"
	"ringlog/internal/transport"
	"ringlog/internal/write/ingester"
)

// This file implements compactor.Replicas.

// fetchHedgeDelay is the time after which a second replica is asked for records.
const fetchHedgeDelay = 500 * time.Millisecond

func (s *services) ListReplicas(partition model.PartitionID) []model.NodeID {
	current := s.rings.Current()
	if current == nil {
		return nil
	}
	members, _ := current.GetPartition(partition)
	own, _ := current.GetNode(s.identity.ID)
	getDistance := func(id model.NodeID) int {
		member, _ := current.GetNode(id)
		isFast := s.peers.GetCondition(member.GetPeer()) < peer.Slow
		return slices.Index([]bool{id == s.identity.ID, isFast && member.Zone == own.Zone, isFast, s.IsReachable(id), true}, true)
	}
	return slices.SortedStableFunc(slices.Values(members.Replicas[:]), func(a, b model.NodeID) int { return getDistance(a) - getDistance(b) })
}

func (s *services) FetchRecords(ctx context.Context, nodes []model.NodeID, partition model.PartitionID, ids []model.ID) (replica.Fetched, error) {
	request := ingester.FetchRequest{Partition: partition, IDs: ids}
	if nodes[0] == s.identity.ID && s.ingester != nil {
		return s.ingester.HandleFetch(ctx, request)
	}
	targets := make([]model.Peer, len(nodes))
	for index, id := range nodes {
		member, _ := s.findNode(id)
		targets[index] = member.GetPeer()
	}
	return peer.Call(ctx, s.peers, peer.Request[model.Peer]{
		Targets: targets, Acceptable: peer.Unreachable, IsRetryable: func(error) bool { return true },
		IsLate: func(elapsed time.Duration) bool { return elapsed > fetchHedgeDelay },
	}, func(ctx context.Context, index int) (replica.Fetched, error) {
		return callNode[replica.Fetched](ctx, s, nodes[index], transport.MethodFetch, request)
	})
}
