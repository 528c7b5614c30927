package membership

import (
	"context"
	"sync"
	"time"

	"ringlog/internal/ring"
	"ringlog/internal/wait"
)

const (
	timeSampleInterval = 250 * time.Millisecond
	// minTimeCorrection exceeds the difference between the corrected clocks of two nodes.
	minTimeCorrection = 2 * time.Second
)

// Clock is the node's corrected time. *clock.Clock implements it.
type Clock interface {
	Now() time.Time
	Check() error
	ConfirmTime(ctx context.Context) (time.Time, error)
}

// timeWatcher notices backward steps of the node's time. Each node watches and records its own, because nodes adopt a
// correction at different instants. A step while all nodes were stopped shows in the lease, which has its holder's last time,
// or in the node's file, which also advances while the bucket is unreachable.
// A timeWatcher is safe for concurrent use.
type timeWatcher struct {
	mutex sync.Mutex
	// lastTime is in Unix microseconds.
	lastTime     int64
	hasReadLease bool
	// unrecorded is nil unless the ring may lack a step. Its target is never modified.
	unrecorded *ring.TimeCorrection
}

// observeLease continues the time of the first lease that the process reads. The process sees later steps itself.
func (w *timeWatcher) observeLease(lease ring.Lease) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.hasReadLease {
		w.lastTime, w.hasReadLease = max(w.lastTime, lease.Time), true
	}
}

// observeTime takes a sample. ringVersion must be read after now.
func (w *timeWatcher) observeTime(now time.Time, ringVersion uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Add(minTimeCorrection).UnixMicro() < w.lastTime {
		observed := ring.TimeCorrection{Version: ringVersion + 1, From: w.lastTime, To: now.UnixMicro()}
		if w.unrecorded != nil {
			observed = observed.Union(*w.unrecorded)
		}
		w.unrecorded = &observed
	}
	w.lastTime = now.UnixMicro()
}

// stampLease sets the time of the next write of lease. It stays the old one until the ring has the correction.
func (w *timeWatcher) stampLease(lease ring.Lease) ring.Lease {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if lease.Time = w.lastTime; w.unrecorded != nil {
		lease.Time = max(lease.Time, w.unrecorded.From)
	}
	return lease
}

func (w *timeWatcher) markRecorded(recorded *ring.TimeCorrection) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.unrecorded == recorded {
		w.unrecorded = nil
	}
}

// GetUnrecordedTimeCorrection returns a backward step of this node's time that the ring may still lack, or nil.
func (s *Service) GetUnrecordedTimeCorrection() *ring.TimeCorrection {
	s.timeWatcher.mutex.Lock()
	defer s.timeWatcher.mutex.Unlock()
	return s.timeWatcher.unrecorded
}

// runTimeWatcher samples the clock and records its backward steps until ctx ends.
func (s *Service) runTimeWatcher(ctx context.Context) {
	// Until a peer's clock has voted, the time may be that of one wrong machine, which must not affect the tails of all nodes.
	for backoff := (wait.Backoff{Min: timeSampleInterval, Max: maxRefreshDelay}); wait.Sleep(ctx, backoff.Next()); {
		if _, err := s.config.Clock.ConfirmTime(ctx); err == nil {
			break
		}
	}
	// A slow bucket or disk must not delay the samples.
	var recorder sync.WaitGroup
	defer recorder.Wait()
	recorder.Go(func() { s.recordTimeCorrections(ctx) })
	recorder.Go(func() { s.runLastTimeWriter(ctx) })
	for isRunning := ctx.Err() == nil; isRunning; isRunning = wait.Sleep(ctx, timeSampleInterval) {
		if s.config.Clock.Check() == nil {
			s.timeWatcher.observeTime(s.config.Clock.Now(), s.getVersion())
		}
	}
}

func (s *Service) recordTimeCorrections(ctx context.Context) {
	for backoff := (wait.Backoff{Min: timeSampleInterval, Max: bucketTimeout}); wait.Sleep(ctx, backoff.Next()); {
		if observed := s.GetUnrecordedTimeCorrection(); observed != nil {
			if err := s.editRing(ctx, func(state *ring.State) error {
				state.AddTimeCorrection(*observed)
				return nil
			}); err != nil {
				s.logFailure(ctx, "cannot record a backward correction of the time in the ring", err)
				continue
			}
			s.timeWatcher.markRecorded(observed)
		}
		backoff.Reset()
	}
}
