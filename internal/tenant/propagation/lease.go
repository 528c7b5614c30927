package propagation

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/version"
	"ringlog/internal/wait"
)

// A lease lets a node authorize requests without a call. It is a quorum of votes that the voters remember: a voter answers an
// announcement only once each holder of one of its leases has the announced version, or that lease has expired. The quorum of the
// announcement includes a voter of every lease, which either voted with the change or waits for the holder.
//
// Three cases have no such voter. They wait for maxLeaseLifetime instead:
//
//   - A restarted voter has forgotten its holders.
//   - A partition that was retired or lost gets no announcement.
//   - A replica that is in sync answers for a quorum, but its peers may have granted a lease before they required it.
//
// A holder counts from before its request, and a voter from after it, each on its own monotonic clock. So no pause of a process, delay
// of a message or wrong wall clock extends a lease. The only assumption is that monotonic clocks run, at rates within 10% of each other.

const (
	// leaseDuration bounds the delay that an unreachable node adds to one change. It outlasts the pauses of a slow machine.
	leaseDuration    = 2 * time.Second
	maxLeaseLifetime = leaseDuration + leaseDuration/10
	// leaseRenewalInterval leaves time for several hedges. No request waits for them, so they follow a longer delay.
	leaseRenewalInterval = 500 * time.Millisecond
	renewalHedgeDelay    = 150 * time.Millisecond
)

var leaseFeature = version.Feature{Name: "a lease of the settings", Version: 3}

// leaseHolder identifies a process.
type leaseHolder struct {
	ID         model.NodeID `cbor:"1,keyasint"`
	Address    string       `cbor:"2,keyasint"`
	Generation uint64       `cbor:"3,keyasint"`
}

// leaseUpdate asks the process with HolderGeneration to obtain a version from the voter.
type leaseUpdate struct {
	Announcement     announcement `cbor:"1,keyasint"`
	HolderGeneration uint64       `cbor:"2,keyasint"`
}

// EnsureCurrent is CatchUp, but returns at once while this node holds a lease.
func (s *Service) EnsureCurrent(ctx context.Context) error {
	// The wall clock can only shorten a lease. It does so after a suspension of the machine, which stops the monotonic clock.
	if start, now := s.leaseStart.Load(), time.Now(); start != nil && max(now.Sub(*start), now.Round(0).Sub(*start)) < leaseDuration {
		return nil
	}
	s.requestsWithoutLease.Inc()
	return s.CatchUp(ctx)
}

// renewLeases runs until ctx ends.
func (s *Service) renewLeases(ctx context.Context) {
	request := voteRequest{
		holder:          &leaseHolder{s.config.Self.ID, s.config.Self.Address, s.config.Generation},
		firstHedgeDelay: renewalHedgeDelay, hedgeDelay: renewalHedgeDelay,
	}
	for wait.Sleep(ctx, leaseRenewalInterval) {
		if !s.config.Versions.IsActive(leaseFeature) {
			continue
		}
		start := time.Now()
		renewalContext, cancel := context.WithTimeout(ctx, leaseDuration)
		if s.loadQuorumVersion(renewalContext, request) == nil { // After a failure, requests catch up themselves and report the error.
			s.leaseStart.Store(&start)
		}
		cancel()
	}
}

// grantLease records holder before it reads the version, so an announcement either finds the holder or precedes the vote.
func (s *Service) grantLease(holder leaseHolder) vote {
	s.mutex.Lock()
	now := time.Now()
	if _, isKnown := s.leaseExpiries[holder]; !isKnown {
		maps.DeleteFunc(s.leaseExpiries, func(_ leaseHolder, expiry time.Time) bool { return now.After(expiry) })
	}
	s.leaseExpiries[holder] = now.Add(maxLeaseLifetime)
	s.mutex.Unlock()
	return s.getVote()
}

// updateLeaseHolders returns nil once no lease from this node covers a version before settingsVersion, which this node must have.
func (s *Service) updateLeaseHolders(ctx context.Context, settingsVersion uint64) error {
	s.mutex.Lock()
	expiries := maps.Clone(s.leaseExpiries)
	s.mutex.Unlock()
	var calls sync.WaitGroup
	for holder, expiry := range expiries {
		if time.Now().After(expiry) {
			continue
		}
		calls.Go(func() {
			ctx, cancel := context.WithDeadline(ctx, expiry)
			defer cancel()
			peer := model.Peer{ID: holder.ID, Address: holder.Address}
			update := leaseUpdate{s.newAnnouncement(settingsVersion), holder.Generation}
			// After an error, either the lease has expired, or the outer context has ended.
			_ = retryUntilDone(ctx, func(ctx context.Context) error { return s.network.sendLeaseUpdate(ctx, peer, update) })
		})
	}
	calls.Wait()
	if s.config.Generation > 1 {
		return waitForLeaseExpiry(ctx, s.startTime)
	}
	return ctx.Err()
}

func (s *Service) handleLeaseUpdate(ctx context.Context, update leaseUpdate) error {
	if update.HolderGeneration != s.config.Generation { // The holder may still run, although another process has its address.
		return fmt.Errorf("the lease belongs to generation %d, and this process has %d", update.HolderGeneration, s.config.Generation)
	}
	return s.copyAnnouncedVersion(ctx, update.Announcement)
}

// waitForLeaseExpiry returns nil once the leases that were granted before grantTime have expired.
func waitForLeaseExpiry(ctx context.Context, grantTime time.Time) error {
	wait.SleepUntil(ctx, grantTime.Add(maxLeaseLifetime))
	return ctx.Err()
}

// countEndedPartitions returns the number of partitions that were retired, abandoned or lost up to r, which may be nil. It also
// reveals those that existed only in ring versions which this node has skipped.
func countEndedPartitions(r *ring.Ring) int {
	if r == nil {
		return 0
	}
	count := int(r.NextPartitionID) - 1 // IDs begin at 1.
	for _, partition := range r.Partitions {
		if !partition.IsLost() {
			count--
		}
	}
	return count
}
