package membership

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

const (
	rpcTimeout = 1500 * time.Millisecond
	// pollRefreshTimeout is shorter than rpcTimeout, so that a node that cannot reach the bucket still replies.
	pollRefreshTimeout = 700 * time.Millisecond
)

type versionMessage struct {
	RingVersion uint64 `cbor:"1,keyasint"`
}

type pollRequest struct {
	RingVersion uint64    `cbor:"1,keyasint"`
	Sender      ring.Node `cbor:"2,keyasint"`
}

type reportRequest struct {
	Node        ring.Node `cbor:"1,keyasint"`
	RingVersion uint64    `cbor:"2,keyasint"`
}

func (s *Service) handlePoll(ctx context.Context, request pollRequest) (controller.NodeStatus, error) {
	if request.RingVersion > 0 && s.term.Load() == nil && request.Sender.ID != s.config.Node.ID {
		s.lastPoller.Store(&request.Sender)
		s.remotePollCount.Add(1)
	}
	if err := s.config.CheckFault(); err != nil {
		return controller.NodeStatus{}, err
	}
	if request.RingVersion > 0 {
		s.requireVersion(request.RingVersion)
		ctx, cancel := context.WithTimeout(ctx, pollRefreshTimeout)
		defer cancel()
		_, _ = s.WaitForVersion(ctx, request.RingVersion) // The reply shows whether the refresh succeeded.
	}
	reply := controller.NodeStatus{Node: s.config.Node, ClusterVersion: s.config.Versions.GetActive(), IsStopping: s.isStopping()}
	if r := s.Current(); r != nil {
		reply.ClusterID = r.ClusterID
		reply.RingVersion = r.Version
		reply.Replicas = s.config.GetStatuses()
		reply.HasRetiredData = s.config.HasRetiredData()
	}
	return reply, nil
}

// pollNodes polls nodes concurrently, and returns the replies in the order of nodes.
func (s *Service) pollNodes(ctx context.Context, nodes []ring.Node, ringVersion uint64) []controller.NodeStatus {
	replies := make([]controller.NodeStatus, len(nodes))
	callEach(ctx, len(nodes), rpcTimeout, func(ctx context.Context, i int) {
		reply, err := transport.CallTyped[pollRequest, controller.NodeStatus](
			ctx, s.config.Client, nodes[i].GetPeer(), transport.MethodRingPoll, pollRequest{ringVersion, s.config.Node})
		if err == nil {
			replies[i] = reply
			s.requireVersion(reply.RingVersion)
		}
	})
	return slices.DeleteFunc(replies, func(reply controller.NodeStatus) bool { return reply.Node.ID == "" })
}

// PollReplicas returns the statuses of the replicas on those of nodes that answer.
func (s *Service) PollReplicas(ctx context.Context, nodes []ring.Node) (statuses []ring.ReplicaStatus) {
	for _, reply := range s.pollNodes(ctx, nodes, 0) {
		statuses = append(statuses, reply.Replicas...)
	}
	return statuses
}

// maxConcurrentCalls bounds the handshakes in progress. With one for each of 1,000 nodes, none finishes in time.
const maxConcurrentCalls = 96

// callEach runs call for each index below count, each with its own timeout.
func callEach(ctx context.Context, count int, timeout time.Duration, call func(ctx context.Context, index int)) {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCalls)
	for index := range count {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			call(ctx, index)
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
}

func (s *Service) handleReport(_ context.Context, request reportRequest) (versionMessage, error) {
	t := s.term.Load()
	if t == nil {
		return versionMessage{}, status.Errorf(status.Unavailable, "node %q is not the ring controller", s.config.Node.ID)
	}
	t.handleReport(request)
	return versionMessage{s.getVersion()}, nil
}

func (s *Service) sendReport(ctx context.Context, holder ring.Node) error {
	if holder.ID == "" {
		return status.Errorf(status.Unavailable, "no node holds the ring lease")
	}
	ctx, cancel := context.WithTimeout(ctx, rpcTimeout)
	defer cancel()
	reply, err := transport.CallTyped[reportRequest, versionMessage](
		ctx, s.config.Client, holder.GetPeer(), transport.MethodRingReport, reportRequest{s.config.Node, s.getVersion()})
	s.requireVersion(reply.RingVersion)
	return err
}
