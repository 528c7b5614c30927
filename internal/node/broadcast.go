package node

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

const (
	maxConcurrentCalls = 64
	// thirdReplicaTimeout is how long callReplicas waits for the other nodes once each partition has a quorum.
	thirdReplicaTimeout = 10 * time.Second
)

// callNodes calls method on nodes. Each of them is in one of the results.
func (s *services) callNodes(ctx context.Context, nodes []ring.Node, method transport.Method,
) (responses map[model.NodeID][]byte, failures map[model.NodeID]error) {
	return s.callEachNode(ctx, nodes, method, func(model.NodeID) {})
}

// callReplicas is callNodes for all replicas of current. A node that answers the transport but never finishes, as on a
// stalled disk, does not block it.
func (s *services) callReplicas(ctx context.Context, current *ring.Ring, method transport.Method,
) (responses map[model.NodeID][]byte, failures map[model.NodeID]error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	successCounts := map[model.PartitionID]int{}
	quorumCount := 0
	return s.callEachNode(ctx, getReplicaNodes(current), method, func(id model.NodeID) {
		for _, partition := range current.GetNodePartitions(id) {
			if partition.Lost[partition.GetRank(id)] {
				continue
			}
			successCounts[partition.ID]++
			if successCounts[partition.ID] == model.QuorumSize {
				quorumCount++
			}
		}
		if quorumCount == len(current.Partitions) {
			time.AfterFunc(thirdReplicaTimeout, func() {
				cancel(status.Errorf(status.Unavailable, "the node did not finish within %s of its peers", thirdReplicaTimeout))
			})
		}
	})
}

// callEachNode is callNodes that also calls reportSuccess, one call at a time.
func (s *services) callEachNode(ctx context.Context, nodes []ring.Node, method transport.Method, reportSuccess func(model.NodeID),
) (responses map[model.NodeID][]byte, failures map[model.NodeID]error) {
	responses, failures = map[model.NodeID][]byte{}, map[model.NodeID]error{}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for _, member := range nodes {
		calls.Go(func() error {
			s.client.Reconnect(member.GetPeer())
			var response []byte
			err := s.client.CallWhileHealthy(ctx, member.GetPeer(), func(ctx context.Context) (err error) {
				response, err = s.client.Call(ctx, member.GetPeer(), method)
				return err
			})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures[member.ID] = cmp.Or(context.Cause(ctx), err)
			} else {
				responses[member.ID] = response
				reportSuccess(member.ID)
			}
			return nil
		})
	}
	_ = calls.Wait() // The errors are in failures.
	return responses, failures
}
