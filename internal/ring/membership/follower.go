package membership

import (
	"context"
	"math/rand/v2"
	"time"

	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/wait"
)

const (
	// A node reports to the controller at these intervals while it needs admission, and while it has a silent peer.
	minAdmissionInterval = 50 * time.Millisecond
	maxAdmissionInterval = time.Second
	reportInterval       = 2 * time.Second
	// resignationPeriod lets another node acquire the lease after this one has resigned.
	resignationPeriod = 2 * controller.LeaseDuration
)

// follower is the state of a node that does not hold the lease.
type follower struct {
	*Service
	watcher controller.LeaseWatcher
	lease   ring.Lease
	// nextLeaseCheck follows the watcher's schedule, unless a report failed.
	nextLeaseCheck  time.Time
	ineligibleUntil time.Time
}

func (f *follower) run(ctx context.Context) {
	admissionBackoff := wait.Backoff{Min: minAdmissionInterval, Max: maxAdmissionInterval}
	isNeeded := false // See WaitForReplacement.
	for ctx.Err() == nil {
		if !time.Now().Before(f.nextLeaseCheck) && f.checkLease(ctx) {
			f.lease = f.runTerm(ctx, f.lease)
			f.ineligibleUntil = time.Now().Add(resignationPeriod)
			f.nextLeaseCheck = time.Time{}
			continue
		}
		if f.ringFormatFault.getError() != nil {
			_ = f.Refresh(ctx) // It ends the fault if the ring is readable again.
		}
		delay := reportInterval
		needsAdmission := controller.NeedsAdmission(f.Current(), f.config.Node)
		if needsAdmission {
			delay = admissionBackoff.Next()
		}
		if needsAdmission || isNeeded || controller.HasSilentPeer(f.config.GetStatuses()) {
			if err := f.sendReport(ctx, f.lease.Holder); err != nil {
				f.config.Logger.Debug("cannot report to the ring controller", "controller", f.lease.Holder.ID, "error", err)
				f.nextLeaseCheck = time.Now().Add(min(delay, time.Until(f.nextLeaseCheck)))
			}
		}
		select {
		case <-f.reportSignal:
			isNeeded = true
		case <-time.After(min(delay, time.Until(f.nextLeaseCheck))):
			isNeeded = false
		case <-ctx.Done():
		}
	}
}

// checkLease reads the lease, and reports whether this node has acquired it.
func (f *follower) checkLease(ctx context.Context) bool {
	f.nextLeaseCheck = time.Now().Add(controller.LeaseCheckInterval)
	bucketContext, cancel := context.WithTimeout(ctx, f.getBucketTimeout())
	defer cancel()
	lease, err := ring.ReadLease(bucketContext, f.config.Bucket)
	f.leaseFormatFault.observeRead(err)
	if err != nil {
		f.logFailure(ctx, "cannot read the ring lease", err)
		return false
	}
	lease = lease.MergeKnown(f.lease)
	f.lease = lease
	f.timeWatcher.observeLease(lease)
	f.requireVersion(lease.RingVersion)
	nodeCount := 1
	if r := f.Current(); r != nil {
		nodeCount = len(r.GetServingNodes())
	}
	now := time.Now()
	acquire, delay := f.watcher.Observe(now, lease, f.config.Node, nodeCount, rand.Float64())
	f.nextLeaseCheck = now.Add(delay)
	if !acquire || now.Before(f.ineligibleUntil) || !f.isEligible() {
		return false
	}
	if lease, err = ring.WriteLease(bucketContext, f.config.Bucket, f.timeWatcher.stampLease(lease), f.config.Node, f.getVersion()); err != nil {
		f.logFailure(ctx, "cannot acquire the ring lease", err)
		return false
	}
	f.lease = lease
	return lease.IsHeldBy(f.config.Node)
}

// isEligible reports whether this node may run the controller: it is not faulty, superseded or about to be stopped.
func (s *Service) isEligible() bool {
	if s.config.CheckFault() != nil {
		return false
	}
	entry, found := s.getOwnEntry()
	if !found || entry.Generation != s.config.Node.Generation {
		return entry.Generation < s.config.Node.Generation
	}
	return entry.State != ring.StateRemoved && entry.State != ring.StateLost
}
