package quorum

import (
	"strings"
	"sync"
	"time"
)

// BatchInterval is the longest time for which a node holds a push. Intervals are numbered from the Unix epoch.
const BatchInterval = 60 * time.Millisecond

// MaxReactionTime is how long after the release of one push the next can arrive, and count as a reaction to its reply.
const MaxReactionTime = BatchInterval * 2 / 3

// Batching says whether a push was held until the end of a BatchInterval. Its records may then wait briefly for others, with
// which they share a socket write and a sync.
type Batching uint8

// NotBatched is the Batching of a push that was not held.
const NotBatched Batching = 0

// NewBatching returns the Batching of a held push that arrived elapsed after the start of its interval.
func NewBatching(elapsed time.Duration) Batching { return Batching(1 + elapsed/time.Millisecond) }

func (b Batching) getElapsed() time.Duration { return time.Duration(b-1) * time.Millisecond }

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
		if sequence = w.previous[tenant]; sequence == nil && batching == NotBatched {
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
	if batching != NotBatched {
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
