// Package sched divides a node's CPU time. Whatever computes for more than some microseconds holds a Slot, of which there
// is one for each core, and calls Slot.Checkpoint several times per millisecond.
//
// A free slot goes to the waiting class with the least time in proportion to its weight, then to that class's tenant with
// the fewest slots and the least time, then to that tenant's lowest Request.Priority and oldest acquisition. No slot is
// free while anything but class Backlog waits, so a weight is a minimum share and never a limit. One tenant's tasks finish
// one after another, so under overload the age of its waiters shows its backlog. That queueing delay is the node's only overload
// signal. Unlike a CPU percentage, it is valid under a CPU quota and with stolen time.
//
// A holder never waits for anything else: not for I/O, memory, a cache load or a second slot. It reserves memory first,
// and wraps any other wait in Slot.RunBlocking or Slot.RunDiskRead. Slots therefore take part in no deadlock.
//
// A nil *Scheduler grants a nil *Slot at once, whose methods only observe cancellation. It reads no clock and starts no
// goroutine, which suits the deterministic simulation.
package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/sched/fairqueue"
)

// maxClockStep bounds the time that the scheduler counts between two of its operations. While a slot is held they are
// about a timeSlice apart, so a longer gap means that the process was paused, which is neither a tenant's usage nor queueing delay.
const maxClockStep = 50 * time.Millisecond

// Request describes the work for which a slot is acquired.
type Request struct {
	Class  Class
	Tenant string
	// Priority orders the waiters of one class and tenant, lowest first. In class Search it is a time in nanoseconds.
	Priority int64
	// ScansBacklog marks query work on a large tenant's records, which are not encoded yet. See class Backlog.
	ScansBacklog bool
}

// Scheduler hands out slots. It is safe for concurrent use.
type Scheduler struct {
	slotCount int
	startTime time.Time
	// Tests replace these two functions.
	getProcessorCount func() int
	pollNetwork       func()
	// mayBeThrottled is set by a pause during urgent work, and cleared by a high result of MeasureSpeed.
	mayBeThrottled atomic.Bool

	mutex sync.Mutex
	// heldCount counts the holders whose slots were granted in this epoch. See releaseOverrunSlots.
	heldCount         int
	epoch, grantCount uint64
	isWatching        bool
	classes           [classCount]classState
	// virtualTime is the highest classState.virtualTime at which a class was served. A class that starts to wait is raised
	// to it, less its burst, so that idle time earns no further credit.
	virtualTime float64
	sequence    uint64
	// now is the time for which the process has run, as of the real time lastTick after startTime.
	now, lastTick time.Duration
	// timeUntilPoll is the slot time that remains before the next call of pollNetwork.
	timeUntilPoll time.Duration
	// urgentTime is the integral over real time, including pauses, of the fraction of the slots that urgentCount tasks can fill.
	urgentTime  time.Duration
	urgentCount int
}

type classState struct {
	queue fairqueue.Queue
	// virtualTime is the slot time in seconds, divided by the weight.
	virtualTime        float64
	slotTime, waitTime time.Duration
}

// New returns a scheduler of slotCount slots, usually GetCoreCount.
func New(slotCount int) *Scheduler {
	return &Scheduler{slotCount: slotCount, startTime: time.Now(), getProcessorCount: getProcessorCount, pollNetwork: Yield}
}

// Acquire waits for a slot, which the caller must release. It fails only with the cause of ctx.
func (s *Scheduler) Acquire(ctx context.Context, request Request) (*Slot, error) {
	if err := getCause(ctx); s == nil || err != nil {
		return nil, err
	}
	slot := &Slot{scheduler: s, request: request}
	if err := slot.acquire(ctx); err != nil {
		return nil, err
	}
	return slot, nil
}

// Run calls compute in a slot. checkpoint is Slot.Checkpoint.
func (s *Scheduler) Run(ctx context.Context, request Request, compute func(checkpoint func() error) error) error {
	slot, err := s.Acquire(ctx, request)
	if err != nil {
		return err
	}
	defer slot.Release()
	return compute(func() error { return slot.Checkpoint(ctx) })
}

// GetQueueDelay returns the mean time for which the present waiters of class have waited, or 0 if there is none.
func (s *Scheduler) GetQueueDelay(class Class) time.Duration {
	return readClass(s, class, func(state *classState) time.Duration { return state.queue.GetDelay(s.now) })
}

// GetTenantQueueDelay is GetQueueDelay for the waiters of one tenant. Other tenants' backlogs hardly raise it.
func (s *Scheduler) GetTenantQueueDelay(class Class, tenant string) time.Duration {
	return readClass(s, class, func(state *classState) time.Duration { return state.queue.GetTenantDelay(tenant, s.now) })
}

// CountWaiters returns the number of tasks of class that wait for a slot.
func (s *Scheduler) CountWaiters(class Class) int {
	return readClass(s, class, func(state *classState) int { return state.queue.CountWaiters() })
}

func readClass[Value any](s *Scheduler, class Class, read func(*classState) Value) (value Value) {
	if s == nil {
		return value
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceClock()
	return read(&s.classes[class])
}

// getCause is context.Cause, but takes no lock while ctx is live.
func getCause(ctx context.Context) error {
	if ctx.Err() == nil {
		return nil
	}
	return context.Cause(ctx)
}

// The remaining methods require s.mutex.

func (s *Scheduler) advanceClock() {
	tick := time.Since(s.startTime)
	gap := tick - s.lastTick
	s.now += min(gap, maxClockStep)
	if gap >= minQuotaPause && s.urgentCount > 0 {
		s.mayBeThrottled.Store(true)
	}
	s.urgentTime += gap * time.Duration(min(s.urgentCount, s.slotCount)) / time.Duration(s.slotCount)
	s.lastTick = tick
}

// findNextClass returns nil if nothing waits, apart from tenants that have all the holders that their class allows.
func (s *Scheduler) findNextClass() (next *classState) {
	for index := range s.classes {
		state := &s.classes[index]
		waiter := state.queue.GetNext()
		if waiter != nil && waiter.GetTotalWeight() <= int64(Class(index).getMaxTenantSlots(s.slotCount)) &&
			(next == nil || state.virtualTime < next.virtualTime) {
			next = state
		}
	}
	return next
}

func (s *Scheduler) hasWaiters() bool {
	for index := range s.classes {
		if s.classes[index].queue.CountWaiters() > 0 {
			return true
		}
	}
	return false
}

// grantSlots restores the invariant that no slot is free while anything waits.
func (s *Scheduler) grantSlots() {
	for next := s.findNextClass(); next != nil; next = s.findNextClass() {
		if s.heldCount == s.slotCount {
			s.watchHolders()
			return
		}
		s.grantCount++
		s.heldCount++
		s.virtualTime = max(s.virtualTime, next.virtualTime)
		waiter := next.queue.GetNext()
		waiter.Epoch = s.epoch
		next.queue.Grant(waiter)
	}
}

// getLead returns the burst of class on all slots, in virtual time. A search has a task for each core, so a burst of one slot's
// time would shrink with the size of the node.
func (s *Scheduler) getLead(class Class) float64 {
	return class.getVirtualTime(classTable[class].burst * time.Duration(s.slotCount))
}

func (s *Scheduler) chargeClass(class Class, duration time.Duration) {
	state := &s.classes[class]
	state.slotTime += duration
	// One tenant's overrun must not suspend its whole class for a multiple of that time.
	charge := class.getVirtualTime(min(duration, overrunTimeout))
	// Flushes and slices lend each other their weights, so that the share of pushes or searches does not change with each slice.
	if class == Flush && s.classes[Round].queue.CountWaiters() == 0 || class == Round && s.classes[Flush].queue.CountWaiters() == 0 {
		charge /= 2
	}
	state.virtualTime += charge
	s.timeUntilPoll -= duration
	if !s.hasWaiters() {
		// Time that delayed no other class is not held against this one, which has its whole burst again.
		s.virtualTime = max(s.virtualTime, state.virtualTime+s.getLead(class))
	}
}
