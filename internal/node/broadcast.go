package node

import (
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
	healthPollInterval = 200 * time.Millisecond
)

// callNodes calls method on nodes. Each of them is in one of the results.
func (s *services) callNodes(ctx context.Context, nodes []ring.Node, method transport.Method,
) (responses map[model.NodeID][]byte, failures map[model.NodeID]error) {
	responses, failures = map[model.NodeID][]byte{}, map[model.NodeID]error{}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for _, member := range nodes {
		calls.Go(func() error {
			var response []byte
			err := s.callWhileHealthy(ctx, member.GetPeer(), func(ctx context.Context) (err error) {
				response, err = s.client.Call(ctx, member.GetPeer(), method)
				return err
			})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures[member.ID] = err
			} else {
				responses[member.ID] = response
			}
			return nil
		})
	}
	_ = calls.Wait() // The errors are in failures.
	return responses, failures
}

// callWhileHealthy cancels call once peer stops responding to the transport.
func (s *services) callWhileHealthy(ctx context.Context, peer model.Peer, call func(context.Context) error) error {
	callContext, cancel := s.client.WithHealthCheck(ctx, peer, healthPollInterval)
	defer cancel()
	err := call(callContext)
	if err != nil && ctx.Err() == nil && callContext.Err() != nil {
		return status.Errorf(status.Unavailable, "the node at %s does not respond", peer.Address)
	}
	return err
}
