package admission

import (
	"math"
	"sync"
	"time"
)

const (
	shedderWindow = 250 * time.Millisecond
	// A push is congested if it waits in queues for longer than targetLatency, or takes longer than maxLatency.
	targetLatency = 100 * time.Millisecond
	maxLatency    = time.Second

	// A window is congested if most of its pushes are, and at least minCongestedPushes. Shedding starts after
	// minCongestedWindows of them in a row, so that neither a failover nor one stall of this node refuses anything.
	minCongestedPushes  = 4
	minCongestedWindows = 2

	decreaseFactor = 0.8
	increaseFactor = 1.08
	// unlimitedUsage is the limit at which shedding ends.
	unlimitedUsage = 1.2 * BurstFactor
)

// Shedder relieves a node that is overloaded despite the Windows, as one slow node can be. It sets the highest multiple of its
// baseline that a tenant may use, and lowers that limit from the top, so the traffic furthest above its baseline is
// refused first (I9). The zero value is ready for concurrent use.
type Shedder struct {
	mutex sync.Mutex
	// maxUsage is 0 while nothing is shed.
	maxUsage float64
	// congestedWindows counts the consecutive congested windows.
	congestedWindows int
	// A push that started before lastDecrease says nothing about the current limit. isDraining is set if such a push
	// completed in this window.
	lastDecrease time.Time
	isDraining   bool

	windowStart               time.Time
	pushCount, congestedCount int
	peakUsage                 float64
}

// Sample describes one completed push.
type Sample struct {
	Latency time.Duration
	// QueueTime is the part of Latency that the push waited in the queues of this node.
	QueueTime time.Duration
	// ExcessUsage is the tenant's Account.GetExcessUsage.
	ExcessUsage float64
}

// Observe records a push that completed at now. Pushes within the baseline are ignored: fair queues keep them fast,
// and they cannot be refused.
func (s *Shedder) Observe(now time.Time, sample Sample) {
	if sample.ExcessUsage == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advance(now)
	if now.Add(-sample.Latency).Before(s.lastDecrease) {
		s.isDraining = true
		return
	}
	s.pushCount++
	if sample.QueueTime > targetLatency || sample.Latency > maxLatency {
		s.congestedCount++
	}
	s.peakUsage = max(s.peakUsage, sample.ExcessUsage)
}

// GetMaxUsage returns the limit for Account.Check. It is +Inf unless the node is overloaded.
func (s *Shedder) GetMaxUsage(now time.Time) float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advance(now)
	if s.maxUsage == 0 {
		return math.Inf(1)
	}
	return s.maxUsage
}

// advance adjusts the limit once a window has ended.
func (s *Shedder) advance(now time.Time) {
	windowCount := now.Sub(s.windowStart) / shedderWindow
	if windowCount < 1 {
		return
	}
	isCongested := s.congestedCount >= minCongestedPushes && 2*s.congestedCount > s.pushCount
	s.congestedWindows++
	if !isCongested {
		s.congestedWindows = 0
	}
	if s.congestedWindows >= minCongestedWindows || isCongested && s.maxUsage > 0 {
		if s.maxUsage == 0 {
			s.maxUsage = unlimitedUsage
		}
		s.maxUsage = max(decreaseFactor*min(s.maxUsage, s.peakUsage), 1)
		s.lastDecrease = now
	} else if !isCongested && !s.isDraining && s.maxUsage > 0 {
		if s.maxUsage *= math.Pow(increaseFactor, float64(windowCount)); s.maxUsage >= unlimitedUsage {
			s.maxUsage = 0
		}
	}
	s.windowStart, s.isDraining = now, false
	s.pushCount, s.congestedCount, s.peakUsage = 0, 0, 0
}
