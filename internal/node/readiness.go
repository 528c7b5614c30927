package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"ringlog/internal/ring"
	"ringlog/internal/wait"
)

const (
	readinessPollInterval   = 50 * time.Millisecond
	readinessReportInterval = 5 * time.Second
	faultPollInterval       = 200 * time.Millisecond
	linkPollInterval        = 500 * time.Millisecond
	// requiredLinkDelay exceeds the 3 s for which a replica that resumes from a pause takes buffered summaries of a dead peer as current.
	requiredLinkDelay = 5 * time.Second
	// maxRecoveryWait bounds the delay of readiness by a recovery. One that needs a repair must not keep pushes and operators out.
	maxRecoveryWait = 15 * time.Second
)

var (
	errRecovering     = errors.New("the ring was rebuilt or restored, and answers no query yet")
	errNoRequiredLink = errors.New("the node refuses pushes, since its replicas require a peer that only this node cannot reach; " +
		"check its RPC connections to each peer")
)

// readiness is the state behind /ready, which tells a rolling update that it may stop the next node.
//
// A node becomes ready once it counts in every quorum that the ring expects of it: its replicas have caught up, and its
// peers reach it. After that, only a shutdown, a local fault, a one-way block, a cut link to a required peer or to the
// bucket, or an incompatible release ends readiness. Any other cause, such as overload or a ring change, holds on many nodes at once,
// and a load balancer would take them all out.
// The exception is a slow machine, of which peer.Monitor takes out a bounded number.
type readiness struct {
	// startError is what the start waits for. It holds nil from the moment that the node was first ready.
	startError atomic.Pointer[error]
	// supersession is set once another process has the node's ID.
	supersession atomic.Pointer[error]
	// lacksRequiredLink is set once services.lacksRequiredLink has been true for requiredLinkDelay.
	lacksRequiredLink atomic.Bool
	// lacksBucketLink is the last result of isBucketLinkCut.
	lacksBucketLink atomic.Bool
}

// CheckReadiness implements api.Node.
func (s *services) CheckReadiness() error {
	return cmp.Or(s.checkReadinessIgnoringSpeed(), s.loadMonitor.CheckOutlier(), s.loadMonitor.CheckCongestion())
}

func (s *services) checkReadinessIgnoringSpeed() error {
	err := s.checkBaseReadiness()
	if err == nil && s.readiness.lacksBucketLink.Load() {
		return errNoBucketLink
	}
	return err
}

// checkBaseReadiness covers every cause but the node's speed and its link to the bucket.
func (s *services) checkBaseReadiness() error {
	// A wrong clock does not isolate the node: its replicas do not depend on it, and it needs its peers to recover.
	if err := cmp.Or(s.checkRingFault(), s.rings.CheckVersions(), s.clock.Check(), s.tenants.CheckRetentionsRecorded()); err != nil {
		return err
	}
	if s.readiness.lacksRequiredLink.Load() {
		return errNoRequiredLink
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

// checkRingFault returns the reason, if any, for which the node is unready, answers no poll and is not the controller. A
// one-way block does not suspend the RPC server, since the node must notice its end.
func (s *services) checkRingFault() error {
	return cmp.Or(s.checkLocalFault(), s.connectivity.GetFault())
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

// watchRequiredLinks runs until ctx ends. A check at the start is not enough: a pause of any replica hides a cut link for a while.
func (s *services) watchRequiredLinks(ctx context.Context) error {
	watchCondition(ctx, &s.readiness.lacksRequiredLink, s.lacksRequiredLink)
	return nil
}

// watchCondition sets result while each call of isTrue in the last requiredLinkDelay has returned true, until ctx ends.
func watchCondition(ctx context.Context, result *atomic.Bool, isTrue func(context.Context) bool) {
	var startTime time.Time
	for wait.Sleep(ctx, linkPollInterval) {
		if !isTrue(ctx) {
			startTime = time.Time{}
		} else if startTime.IsZero() {
			startTime = time.Now()
		}
		result.Store(!startTime.IsZero() && time.Since(startTime) >= requiredLinkDelay)
	}
}

func (s *services) lacksRequiredLink(ctx context.Context) bool {
	current := s.rings.Current()
	return current != nil && current.MayBlockShard(s.getReplicaStatuses(), s.IsReachable, func(nodes []ring.Node) []ring.ReplicaStatus {
		return s.rings.PollReplicas(ctx, nodes)
	})
}

// waitUntilReady returns when the node is first ready or ctx ends, and logs periodically what it waits for.
func (s *services) waitUntilReady(ctx context.Context) error {
	var caughtUpTime time.Time
	for reportTime := time.Now(); ctx.Err() == nil; wait.Sleep(ctx, readinessPollInterval) {
		err := s.checkStart(ctx)
		if err != nil {
			err = errors.Join(err, s.rings.CheckPeersUpgraded())
		} else if caughtUpTime = cmp.Or(caughtUpTime, time.Now()); s.rings.Current().Recovering && time.Since(caughtUpTime) < maxRecoveryWait {
			err = errRecovering
		}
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
	if slices.ContainsFunc(s.getReplicaStatuses(), func(replica ring.ReplicaStatus) bool { return !replica.Ready || replica.IsAwaitingRelease }) {
		return errCatchingUp
	}
	if s.lacksRequiredLink(ctx) {
		return errNoRequiredLink
	}
	if err := s.propagation.CheckReadiness(); err != nil {
		return err
	}
	return s.connectivity.CheckAdvertisedAddress(ctx, current)
}
