package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/wait"
)

const (
	readinessPollInterval   = 50 * time.Millisecond
	readinessReportInterval = 5 * time.Second
	faultPollInterval       = 200 * time.Millisecond
)

// readiness is the state behind /ready, which tells a rolling update that it may stop the next node.
//
// A node becomes ready once it counts in every quorum that the ring expects of it: its replicas have caught up, and its
// peers reach it. After that, only a shutdown or a local fault ends readiness. Any other cause, such as overload or a
// ring change, holds on many nodes at once, and a load balancer would take them all out.
type readiness struct {
	// startError is what the start waits for. It holds nil from the moment that the node was first ready.
	startError atomic.Pointer[error]
	// supersession is set once another process has the node's ID.
	supersession atomic.Pointer[error]
}

// CheckReadiness implements api.Node.
func (s *services) CheckReadiness() error {
	// A wrong clock does not isolate the node: its replicas do not depend on it, and it needs its peers to recover.
	if err := cmp.Or(s.checkLocalFault(), s.clock.Check()); err != nil {
		return err
	}
	if err := s.readiness.startError.Load(); err != nil {
		return *err
	}
	return errors.New("the node is starting")
}

// checkLocalFault returns the reason, if any, for which the other nodes must treat this one as dead.
func (s *services) checkLocalFault() error {
	if err := s.readiness.supersession.Load(); err != nil {
		return *err
	}
	if s.disk != nil {
		return s.disk.GetFault()
	}
	return nil
}

// watchLocalFaults suspends the RPC server during each local fault, until ctx ends.
func (s *services) watchLocalFaults(ctx context.Context) error {
	wasFaulty := false
	for wait.Sleep(ctx, faultPollInterval) {
		fault := s.checkLocalFault()
		isFaulty := fault != nil
		s.server.SetSuspended(isFaulty)
		if isFaulty && !wasFaulty {
			s.logger.Error("the node has a local fault, and counts as dead while it lasts", "error", fault)
		} else if wasFaulty && !isFaulty {
			s.logger.Info("the local fault has ended")
		}
		wasFaulty = isFaulty
	}
	return nil
}

// waitUntilReady returns when the node is first ready or ctx ends, and logs periodically what it waits for.
func (s *services) waitUntilReady(ctx context.Context) error {
	for reportTime := time.Now(); ctx.Err() == nil; wait.Sleep(ctx, readinessPollInterval) {
		err := s.checkStart(ctx)
		s.readiness.startError.Store(&err)
		if err == nil {
			s.logger.Info("ready", "generation", s.identity.Generation)
			break
		}
		if time.Since(reportTime) >= readinessReportInterval {
			reportTime = time.Now()
			s.logger.Info("not ready", "reason", err)
		}
	}
	return nil
}

func (s *services) checkStart(ctx context.Context) error {
	if s.rings.Current() == nil {
		return errors.New("there is no ring yet; it needs 3 running nodes with the ingester role")
	}
	if !s.rings.HasJoined() {
		return fmt.Errorf("the ring does not list this node as serving at its advertised address %s", s.identity.RPCAddress)
	}
	current := s.rings.Current()
	if s.ingester == nil && len(current.GetNodePartitions(s.identity.ID)) > 0 {
		return errors.New("the ring still assigns replicas to this node, but --roles lacks ingester")
	}
	if slices.ContainsFunc(s.getReplicaStatuses(), func(replica ring.ReplicaStatus) bool { return !replica.Ready }) {
		return errCatchingUp
	}
	return s.checkAdvertisedAddress(ctx, selectProbingPeers(current, s.identity.ID))
}

// selectProbingPeers returns the other replicas of the partitions of id, or a few random nodes if it has none.
func selectProbingPeers(current *ring.Ring, id model.NodeID) []ring.Node {
	partitions := current.GetNodePartitions(id)
	peers := slices.DeleteFunc(current.GetServingNodes(), func(other ring.Node) bool {
		isReplica := slices.ContainsFunc(partitions, func(partition ring.Partition) bool { return partition.GetRank(other.ID) >= 0 })
		return other.ID == id || len(partitions) > 0 && !isReplica
	})
	if len(partitions) > 0 {
		return peers
	}
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(len(peers), model.ReplicaCount)]
}

// checkAdvertisedAddress asks peers to probe this node. At least one must answer, and all that do must succeed. A dead
// peer therefore does not keep the node from starting.
func (s *services) checkAdvertisedAddress(ctx context.Context, peers []ring.Node) error {
	ctx, cancel := context.WithTimeout(ctx, 2*probeTimeout)
	defer cancel()
	request := probeBackRequest{NodeID: s.identity.ID, Address: s.identity.RPCAddress, StartToken: s.startToken}
	failures := make([]error, len(peers))
	var hasAnswer atomic.Bool
	var calls sync.WaitGroup
	for index, peer := range peers {
		calls.Go(func() {
			response, err := callPeer[probeBackResponse](ctx, s, peer.GetPeer(), probeBackMethod, request)
			if err != nil {
				return
			}
			hasAnswer.Store(true)
			if !response.IsReached {
				failures[index] = fmt.Errorf("node %s does not reach this node at its advertised address %s: %s", peer.ID, request.Address, response.Failure)
			}
		})
	}
	calls.Wait()
	if !hasAnswer.Load() {
		return fmt.Errorf("no peer has reached this node at its advertised address %s", request.Address)
	}
	return errors.Join(failures...)
}
