package membership

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/wait"
)

// releaseTimeout bounds the delay that releasing the lease adds to a shutdown.
const releaseTimeout = time.Second

// term is one period in which this node holds the lease.
type term struct {
	service *Service
	// roundSignal starts the next round early.
	roundSignal wait.Signal
	// publicationSignal and unblockingSignal follow each round.
	publicationSignal, unblockingSignal wait.Signal
	mutex                               sync.Mutex
	controller                          *controller.Controller
}

// runTerm runs the controller until another node takes the lease, the controller resigns or ctx ends. It returns the
// last known lease.
func (s *Service) runTerm(ctx context.Context, lease ring.Lease) ring.Lease {
	config := s.config.Controller
	config.ClusterID = cmp.Or(config.ClusterID, rand.Text())
	t := &term{
		service: s, roundSignal: wait.NewSignal(), publicationSignal: wait.NewSignal(), unblockingSignal: wait.NewSignal(),
		controller: controller.New(config),
	}
	s.term.Store(t)
	s.config.Logger.Info("this node is now the ring controller")

	termContext, endTerm := context.WithCancel(ctx)
	var rounds sync.WaitGroup
	rounds.Go(func() {
		defer endTerm()
		t.runRounds(termContext)
	})
	rounds.Go(func() { t.runPublications(termContext, t.publicationSignal, false) })
	rounds.Go(func() { t.runPublications(termContext, t.unblockingSignal, true) })
	lease = s.renewLease(termContext, lease)
	endTerm()
	rounds.Wait()
	s.term.Store(nil)
	s.config.Logger.Info("this node is no longer the ring controller")

	if lease.IsHeldBy(s.config.Node) {
		releaseContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		if _, err := ring.WriteLease(releaseContext, s.config.Bucket, s.timeWatcher.stampLease(lease), ring.Node{}, s.getVersion()); err != nil {
			s.config.Logger.Warn("cannot release the ring lease; it will expire", "error", err)
		}
	}
	return lease
}

// renewLease returns the last known lease, when ctx ends or another node holds it.
func (s *Service) renewLease(ctx context.Context, lease ring.Lease) ring.Lease {
	for lease.IsHeldBy(s.config.Node) {
		if !wait.Sleep(ctx, controller.LeaseRenewalInterval) {
			break
		}
		bucketContext, cancel := context.WithTimeout(ctx, bucketTimeout)
		renewed, err := ring.WriteLease(bucketContext, s.config.Bucket, s.timeWatcher.stampLease(lease), s.config.Node, s.getVersion())
		cancel()
		if errors.Is(err, envelope.ErrUnsupportedVersion) {
			lease.Holder = ring.Node{} // A node of a newer release has taken the lease over.
			break
		}
		if err != nil {
			s.logFailure(ctx, "cannot renew the ring lease", err)
			continue
		}
		lease = renewed
	}
	return lease
}

func (t *term) handleReport(request reportRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isUrgent := t.controller.HandleReport(time.Now(), t.service.Current(), request.Node)
	if isUrgent || request.RingVersion > t.service.getVersion() {
		t.roundSignal.Notify()
	}
}

func (t *term) runRounds(ctx context.Context) {
	for ctx.Err() == nil && t.service.isEligible() {
		err := t.runRound(ctx)
		if errors.Is(err, controller.ErrStaleRing) {
			t.service.config.Logger.Warn("the ring controller resigns", "reason", err)
			return
		}
		t.mutex.Lock()
		now := time.Now()
		shouldResign, delay, minDelay := t.controller.ShouldResign(now), t.controller.GetRoundDelay(now), t.controller.GetMinRoundDelay()
		t.mutex.Unlock()
		if shouldResign {
			t.service.config.Logger.Warn("the ring controller cannot reach most nodes and resigns")
			return
		}
		if err != nil {
			t.service.logFailure(ctx, "ring controller round failed", err)
			delay = max(delay, maxRefreshDelay)
		}
		wait.Sleep(ctx, minDelay)
		wait.SleepInterruptibly(ctx, delay-minDelay, t.roundSignal)
	}
}

func (t *term) runRound(ctx context.Context) error {
	s := t.service
	if err := s.Refresh(ctx); errors.Is(err, document.ErrDamaged) {
		return t.repairRing(ctx, err)
	} else if err != nil {
		return err
	}
	stored := *s.stored.Load()
	needsReport := controller.NeedsAdmission(stored.Ring, s.config.Node) || controller.HasSilentPeer(s.config.GetStatuses())
	t.mutex.Lock()
	if needsReport {
		t.controller.HandleReport(time.Now(), stored.Ring, s.config.Node)
	}
	targets := t.controller.SelectTargets(time.Now(), stored.Ring)
	t.mutex.Unlock()

	statuses := s.pollNodes(ctx, targets, stored.GetVersion())
	t.readRegistrations(ctx, statuses)
	s.confirmSurvivors(ctx, stored.Ring, statuses)
	baselines := s.config.GetBaselines()
	if ctx.Err() != nil {
		return ctx.Err() // Canceled polls are no evidence of failed nodes.
	}
	t.mutex.Lock()
	next, err := t.controller.Decide(time.Now(), stored.Ring, statuses, baselines)
	t.mutex.Unlock()
	t.publicationSignal.Notify()
	t.unblockingSignal.Notify()
	if err != nil || next == nil {
		return err
	}

	if err := s.checkNewPartitions(ctx, stored.Ring, next); err != nil {
		return err
	}

	// With its version marker, a write takes three requests in sequence.
	bucketContext, cancel := context.WithTimeout(ctx, 2*s.getBucketTimeout())
	defer cancel()
	// A failed write may have applied, and a loss is better reported twice than never.
	s.reportRetiredLostPartitions(stored.Ring, next)
	if stored, err = ring.Write(bucketContext, s.config.Bucket, stored, next); err != nil {
		return err
	}
	s.config.Logger.Info("wrote a new ring", "version", next.Version, "nodes", len(next.GetServingNodes()),
		"partitions", len(next.Partitions), "placements", len(next.Placements),
		"write_placement", next.GetWritePlacement().Number, "fence", next.Fence,
		"newest_replicas", next.Partitions[len(next.Partitions)-1].Replicas)
	s.installRing(stored)
	return nil
}

// checkNewPartitions keeps a node that was starting during a move from becoming a replica on the former bucket. It runs
// after the read of current, which may be nil. A move marks the bucket and then advances the ring's version, so this check
// sees the mark, or the write of next fails, or the move sees next.
func (s *Service) checkNewPartitions(ctx context.Context, current, next *ring.Ring) error {
	if s.config.CheckNotMoved == nil || current != nil && current.NextPartitionID == next.NextPartitionID {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.getBucketTimeout())
	defer cancel()
	return s.config.CheckNotMoved(ctx, s.config.Bucket)
}
