package quorum

import (
	"strings"
	"sync"
	"time"
)

const (
	// minEarlyBatches consecutive batches with only early pushes of a tenant show that its clients wait. Independent pushes
	// cause that in at most 2% of the intervals.
	minEarlyBatches = 5
	// After confirmedRecordCount records without a pause, a tenant's clients may pause for confirmationLifetime.
	confirmedRecordCount = 256
	confirmationLifetime = 10 * time.Second
)

// WaitingTenants recognizes tenants whose clients wait for each reply before they send more. Holding their pushes would limit
// each client to one push in a BatchInterval. Behind a proxy that balances each request, no node receives consecutive pushes of
// such a client, but a replica gets all their records. So replicas decide, and tell the writers in their responses.
//
// Held clients that wait push once in every interval, just after the replies. Independent ones also push late in an interval, or
// skip one. Once they are no longer held, waiting clients push without a pause, whereas independent ones soon leave a gap.
//
// The zero value is ready for concurrent use.
type WaitingTenants struct {
	mutex sync.Mutex
	// current replaces previous after each confirmationLifetime, which discards idle tenants.
	current, previous map[string]*recordSequence
	rotationTime      time.Time
}

// recordSequence describes the recent records of a tenant.
type recordSequence struct {
	lastTime, lastBatchTime, confirmationExpiry time.Time
	earlyBatchCount                             int
	// waitingRecordCount is 0 unless the clients seem to wait. It counts the records since then.
	waitingRecordCount int
	pauses             PauseTracker
	hasConstantPauses  bool
}

// ObserveRecord registers a record that arrives at now, and reports whether the pushes of tenant must not be held.
func (w *WaitingTenants) ObserveRecord(now time.Time, tenant string, batching Batching) (isWaiting bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.rotationTime) > confirmationLifetime {
		w.previous, w.current, w.rotationTime = w.current, map[string]*recordSequence{}, now
	}
	sequence := w.current[tenant]
	if sequence == nil {
		if sequence = w.previous[tenant]; sequence == nil && !batching.IsHeld() {
			return false
		} else if sequence == nil {
			sequence = new(recordSequence)
		}
		w.current[strings.Clone(tenant)] = sequence
	}
	sequence.addRecord(now, batching)
	return sequence.waitingRecordCount > 0 || sequence.hasConstantPauses || now.Before(sequence.confirmationExpiry)
}

func (s *recordSequence) addRecord(now time.Time, batching Batching) {
	maxGap, pause := MaxReactionTime, now.Sub(s.lastTime)
	if batching.IsHeld() {
		// Each writer holds one more push, whose response tells it the result.
		maxGap += BatchInterval
		pause -= BatchInterval - batching.getElapsed()
		s.addBatchedRecord(now, batching)
	}
	s.hasConstantPauses = s.pauses.AddPause(pause)
	if now.Sub(s.lastTime) > maxGap {
		s.waitingRecordCount = 0
	}
	if s.waitingRecordCount > 0 || s.earlyBatchCount >= minEarlyBatches {
		s.waitingRecordCount++
		s.earlyBatchCount = 0
	}
	if s.waitingRecordCount >= confirmedRecordCount {
		s.confirmationExpiry = now.Add(confirmationLifetime)
	}
	s.lastTime = now
}

func (s *recordSequence) addBatchedRecord(now time.Time, batching Batching) {
	switch intervalCount := now.Sub(s.lastBatchTime).Round(BatchInterval) / BatchInterval; {
	case batching.getElapsed() >= MaxReactionTime:
		s.earlyBatchCount = 0
	case intervalCount == 1:
		s.earlyBatchCount++
	case intervalCount > 1:
		s.earlyBatchCount = 1
	}
	s.lastBatchTime = now
}
