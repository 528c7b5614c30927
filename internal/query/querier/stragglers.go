package querier

import (
	"sync"
	"time"

	"ringlog/internal/model"
)

const (
	// A call is a straggler once it has taken minStragglerDelay and stragglerFactor times the mean of the finished
	// calls, of which there must be minFinishedPerRunning for each running one.
	minStragglerDelay     = 60 * time.Millisecond
	stragglerFactor       = 3
	minFinishedPerRunning = 2
	// slowNodeDuration is how long a node is tried after the others, once a hedge has finished before it.
	slowNodeDuration = 2 * time.Second
)

// callTimes compares the calls of one procedure by one caller. A busy cluster slows all of them, and a slow node only
// some. It is safe for concurrent use.
type callTimes struct {
	mutex                       sync.Mutex
	runningCount, finishedCount int64
	finishedDuration            time.Duration
}

func (c *callTimes) recordStart() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCount++
}

func (c *callTimes) recordEnd(duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCount--
	c.finishedCount++
	c.finishedDuration += duration
}

// isStraggler reports whether a call that has been running for elapsed is far slower than most others.
func (c *callTimes) isStraggler(elapsed time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return elapsed > minStragglerDelay && c.finishedCount >= minFinishedPerRunning*c.runningCount &&
		elapsed*time.Duration(c.finishedCount) > stragglerFactor*c.finishedDuration
}

// callHistory holds the *callTimes of a caller by method ID. The zero value is ready for concurrent use.
type callHistory struct{ times sync.Map }

func (h *callHistory) getCallTimes(methodID uint16) *callTimes {
	times, isKnown := h.times.Load(methodID)
	if !isKnown {
		times, _ = h.times.LoadOrStore(methodID, &callTimes{})
	}
	return times.(*callTimes)
}

// slowNodes remembers the nodes that recently lost to a hedge. The zero value is ready for concurrent use.
type slowNodes struct {
	// expiryTimes maps a model.NodeID to a time.Time.
	expiryTimes sync.Map
}

func (s *slowNodes) markSlow(id model.NodeID) {
	s.expiryTimes.Store(id, time.Now().Add(slowNodeDuration))
}

func (s *slowNodes) isSlow(id model.NodeID) bool {
	expiryTime, isMarked := s.expiryTimes.Load(id)
	if isMarked && time.Now().After(expiryTime.(time.Time)) {
		s.expiryTimes.CompareAndDelete(id, expiryTime)
		return false
	}
	return isMarked
}
