package sched

import "time"

// overrunTimeout is how long all holders together may delay a waiter without reaching a checkpoint.
const overrunTimeout = 10 * time.Millisecond

// watchHolders starts the timer of releaseOverrunSlots, unless it runs. It requires s.mutex.
func (s *Scheduler) watchHolders() {
	if !s.isWatching {
		s.isWatching = true
		grantCount := s.grantCount
		time.AfterFunc(overrunTimeout, func() { s.releaseOverrunSlots(grantCount) })
	}
}

// releaseOverrunSlots stops counting the present holders, if something waits and no slot was granted since grantCount. Each
// of them is then in one long step, such as a page fault or a library call, and shares the core through the Go runtime until
// its next checkpoint. They still count for their tenants, so one tenant cannot add such holders without limit.
func (s *Scheduler) releaseOverrunSlots(grantCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isWatching = false
	if s.grantCount == grantCount && s.findNextClass() != nil {
		s.epoch++
		s.heldCount = 0
	}
	s.grantSlots()
}
