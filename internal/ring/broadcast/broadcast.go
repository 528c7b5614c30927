// Package broadcast calls a method without a request on many nodes, for an operator's command, and checks that the responses
// include a quorum of each partition.
package broadcast

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

const (
	// MaxConcurrentCalls bounds the calls in progress of one command.
	MaxConcurrentCalls = 64
	// thirdReplicaTimeout is how long CallReplicas waits for the other nodes once each partition has a quorum.
	thirdReplicaTimeout = 10 * time.Second
)

// CallNodes calls method on nodes. Each of them is in one of the results.
func CallNodes(ctx context.Context, client *transport.Client, nodes []ring.Node, method transport.Method,
) (responses map[model.NodeID][]byte, failures map[model.NodeID]error) {
	return callEachNode(ctx, client, nodes, method, nil, func(model.NodeID) {})
}

// CallReplicas is CallNodes for all replicas of current. A node that answers the transport but never finishes, as on a
// stalled disk, does not block it.
func CallReplicas(ctx context.Context, client *transport.Client, current *ring.Ring, method transport.Method, parts ...[]byte,
) (responses map[model.NodeID][]byte, failures map[model.NodeID]error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	successCounts := map[model.PartitionID]int{}
	quorumCount := 0
	return callEachNode(ctx, client, GetReplicaNodes(current), method, parts, func(id model.NodeID) {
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

// callEachNode is CallNodes that also calls reportSuccess, one call at a time.
func callEachNode(ctx context.Context, client *transport.Client, nodes []ring.Node, method transport.Method, parts [][]byte,
	reportSuccess func(model.NodeID),
) (responses map[model.NodeID][]byte, failures map[model.NodeID]error) {
	responses, failures = map[model.NodeID][]byte{}, map[model.NodeID]error{}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(MaxConcurrentCalls)
	for _, member := range nodes {
		calls.Go(func() error {
			client.Reconnect(member.GetPeer())
			response, err := client.CallIfHealthy(ctx, member.GetPeer(), method, parts...)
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

// GetReplicaNodes returns the nodes that are a replica of any partition.
func GetReplicaNodes(current *ring.Ring) []ring.Node {
	return slices.DeleteFunc(slices.Clone(current.Nodes), func(node ring.Node) bool { return len(current.GetNodePartitions(node.ID)) == 0 })
}
