package controller

import (
	"time"

	"ringlog/internal/ring"
)

// Lease timing. The holder renews every LeaseRenewalInterval, and a lease that stays unchanged for LeaseDuration has
// expired.
const (
	LeaseRenewalInterval = 2 * time.Second
	LeaseCheckInterval   = 3 * time.Second
	LeaseDuration        = 3 * LeaseCheckInterval
	// leasePausePerNode keeps the whole cluster at about 7 lease reads per second or fewer, at any size.
	leasePausePerNode = 300 * time.Millisecond
)

// LeaseWatcher decides when a node reads and acquires the lease. It needs no synchronized clocks.
//
// A node reads the lease twice, LeaseCheckInterval apart. If it changed, the node pauses for a time proportional to
// the cluster's size; otherwise it keeps reading until the lease changes or expires. Any surviving node can therefore
// take over, at a constant total request rate.
type LeaseWatcher struct {
	counter        uint64
	unchangedSince time.Time
	isPausing      bool
}

// Observe records a read of the lease. It returns whether self should try to acquire it, and otherwise the delay
// until the next read. jitter is a random number in [0, 1).
func (w *LeaseWatcher) Observe(now time.Time, lease ring.Lease, self ring.Node, nodeCount int, jitter float64) (acquire bool, delay time.Duration) {
	isFirstOfPair := w.isPausing || w.unchangedSince.IsZero()
	hasChanged := w.unchangedSince.IsZero() || lease.Counter != w.counter
	if hasChanged {
		w.counter, w.unchangedSince = lease.Counter, now
	}
	isHeldBySelf := lease.Holder.ID == self.ID && lease.Holder.Generation <= self.Generation
	isFree := lease.Holder.ID == "" || isHeldBySelf
	w.isPausing = hasChanged && !isFirstOfPair && !isFree
	if w.isPausing {
		// The range starts at 0, so that nodes that started together do not all pause at the same time.
		return false, time.Duration(2 * jitter * float64(nodeCount) * float64(leasePausePerNode))
	}
	return isFree || now.Sub(w.unchangedSince) >= LeaseDuration, LeaseCheckInterval
}
