package membership

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
)

// probeFailureLifetime exceeds twice the time between two requests for probes of a node with an inbound block.
const probeFailureLifetime = 10 * time.Second

// ProbeFailures records the peers that ask this node for a probe and do not accept it. They run behind an inbound block.
// The zero value is ready for use.
type ProbeFailures struct {
	mutex sync.Mutex
	peers map[model.NodeID]probeFailure
}

type probeFailure struct {
	failureTime time.Time
	// isRepeated tells a blocked peer from one that crashed during its only request.
	isRepeated bool
}

// RecordProbe records the result of a probe that node id has asked for.
func (f *ProbeFailures) RecordProbe(id model.NodeID, isReached bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.peers, func(_ model.NodeID, failure probeFailure) bool {
		return time.Since(failure.failureTime) > probeFailureLifetime
	})
	if isReached {
		delete(f.peers, id)
		return
	}
	if f.peers == nil {
		f.peers = map[model.NodeID]probeFailure{}
	}
	_, isRepeated := f.peers[id]
	f.peers[id] = probeFailure{time.Now(), isRepeated}
}

// IsBlocked reports whether node id has shown within probeFailureLifetime that it runs behind an inbound block.
func (f *ProbeFailures) IsBlocked(id model.NodeID) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	failure := f.peers[id]
	return failure.isRepeated && time.Since(failure.failureTime) <= probeFailureLifetime
}

// isRunning reports whether node answers, or calls one of nodes. A poll does not show that: a node with a one-way block refuses
// it, but has its records.
func (s *Service) isRunning(ctx context.Context, node ring.Node, nodes []ring.Node) bool {
	queriedPeers := slices.DeleteFunc(slices.Clone(nodes), func(other ring.Node) bool { return other.ID != node.ID && !other.IsServing() })
	var isRunning atomic.Bool
	callEach(ctx, len(queriedPeers), rpcTimeout, func(ctx context.Context, index int) {
		peer := queriedPeers[index].GetPeer()
		isBlocked, err := transport.CallTyped[model.NodeID, bool](ctx, s.config.Client, peer, transport.MethodIsBlockedPeer, node.ID)
		if err == nil && (isBlocked || peer.ID == node.ID) {
			isRunning.Store(true)
		}
	})
	return isRunning.Load()
}
