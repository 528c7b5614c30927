package sched

import (
	"context"
	"sync"
	"time"

	"ringlog/internal/sched/fairqueue"
)

const (
	// timeSlice is how long a holder computes before it competes for its slot again.
	timeSlice = time.Millisecond
	// maxPollInterval bounds the slot time between two polls of the network.
	maxPollInterval = 10 * time.Millisecond
	// networkWeight is the weight, beside those of classTable, of the goroutines that hold no slot. They get at least half of the time.
	networkWeight = 16
	// maxNarrowTime is the time after which a slot of class Narrow continues as Search.
	maxNarrowTime = 10 * time.Millisecond
	// maxSearchTime is the time after which a slot of class Search continues as Scan.
	maxSearchTime = 500 * time.Millisecond
	// maxBacklogSearchTime replaces it for Request.ScansBacklog. It suffices for some seconds of a partition's records.
	maxBacklogSearchTime = 150 * time.Millisecond
	// maxPushTime is the same for class Push. It is the cost of some megabytes, and keeps bodies that are costly for their size from
	// having that class's weight.
	maxPushTime = 20 * time.Millisecond
	// See getPriority.
	postponementFactor = 10
	maxPostponement    = 300 * time.Millisecond
	shortSearchTime    = maxPostponement / postponementFactor
	// levelPostponement exceeds the age of any waiting search.
	levelPostponement = time.Hour
	// While both kinds wait, a tenant's searches of over shortSearchTime get longSearchWeight times the time of its short ones. Counting turns
	// instead would make each step of some microseconds, such as a listing, wait for a whole timeSlice.
	longSearchWeight = 2
)

// Slot is the right to use one core. It belongs to one goroutine. The methods of a nil *Slot only observe cancellation.
type Slot struct {
	scheduler *Scheduler
	request   Request
	// sequence keeps the slot's position in its tenant's queue across time slices.
	sequence uint64
	// tenant is nil while the slot is not held.
	tenant   *fairqueue.Tenant
	epoch    uint64
	isUrgent bool
	// sliceStart is on the clock of Scheduler.now, and sliceDeadline on that of Scheduler.lastTick.
	sliceStart, sliceDeadline time.Duration
	computeTime, waitTime     time.Duration
}

// Checkpoint lets other work run if the time slice has ended, and otherwise costs one reading of the clock. It fails with
// the cause of ctx, and the caller then stops and releases the slot.
func (s *Slot) Checkpoint(ctx context.Context) error {
	if err := getCause(ctx); s == nil || s.tenant == nil || err != nil {
		return err
	}
	if time.Since(s.scheduler.startTime) < s.sliceDeadline {
		return nil
	}
	s.scheduler.mutex.Lock()
	defer s.scheduler.mutex.Unlock()
	s.chargeSlice()
	s.pollNetworkIfDue()
	return s.waitForTurn(ctx)
}

// Release returns the slot. Further calls do nothing.
func (s *Slot) Release() {
	if s == nil || s.tenant == nil {
		return
	}
	s.scheduler.mutex.Lock()
	defer s.scheduler.mutex.Unlock()
	s.chargeSlice()
	s.setUrgent(false)
	s.releaseIfHeld()
	s.scheduler.grantSlots()
}

// RunBlocking releases the slot while operation runs. If it fails with the cause of ctx, the slot is not held.
func (s *Slot) RunBlocking(ctx context.Context, operation func() error) error {
	if s == nil || s.tenant == nil {
		return operation()
	}
	s.Release()
	operationError := operation()
	if err := s.acquire(ctx); operationError == nil {
		return err
	}
	return operationError
}

// RunDiskRead calls read, which rarely blocks, and releases the slot only once it has taken overrunTimeout. RunBlocking would
// queue the holder behind the other waiters for each read of the page cache. If it fails with the cause of ctx, the slot is not held.
func (s *Slot) RunDiskRead(ctx context.Context, read func()) error {
	if s == nil || s.tenant == nil {
		read()
		return nil
	}
	var release sync.WaitGroup
	release.Add(1)
	timer := time.AfterFunc(overrunTimeout, func() {
		s.Release()
		release.Done()
	})
	isReleased := false
	func() {
		// After a panic too, the timer must not use the slot concurrently with its holder.
		defer func() {
			if isReleased = !timer.Stop(); isReleased {
				release.Wait()
			}
		}()
		read()
	}()
	if !isReleased {
		return nil
	}
	return s.acquire(ctx)
}

// GetWaitTime returns the total time that the slot has spent in the queue.
func (s *Slot) GetWaitTime() time.Duration {
	if s == nil {
		return 0
	}
	return s.waitTime
}

// GetComputeTime returns the total time of the slot's finished time slices.
func (s *Slot) GetComputeTime() time.Duration {
	if s == nil {
		return 0
	}
	return s.computeTime
}

// getPriority postpones a search in proportion to its compute time, so that a short one overtakes the long ones of its tenant
// without an estimate of either. The limit lets long ones finish one after another, instead of all at the end.
//
// Under overload, the long ones are older than that limit. A search therefore also drops by one level at shortSearchTime, and by another
// each time that its compute time has quadrupled. It follows all searches of higher levels, whatever their age.
//
// isDemoted reports whether the search has dropped by a level.
func (s *Slot) getPriority() (priority int64, isDemoted bool) {
	if s.request.Class != Search {
		return s.request.Priority, false
	}
	postponement := min(postponementFactor*s.computeTime, maxPostponement)
	for levelEnd := shortSearchTime; s.computeTime >= levelEnd; levelEnd *= 4 {
		postponement += levelPostponement
	}
	return s.request.Priority + int64(postponement), s.computeTime >= shortSearchTime
}

func (s *Slot) acquire(ctx context.Context) error {
	s.scheduler.mutex.Lock()
	defer s.scheduler.mutex.Unlock()
	s.scheduler.advanceClock()
	if s.sequence == 0 {
		s.scheduler.sequence++
		s.sequence = s.scheduler.sequence
	}
	if err := s.waitForTurn(ctx); err != nil {
		return err
	}
	if s.request.Class <= HeavyPush {
		// A push has just come from the network, and its batch ends before more processors could help.
		return nil
	}
	reportParallelism(s.scheduler.heldCount)
	// Tasks that are shorter than timeSlice never poll in Checkpoint.
	if s.pollNetworkIfDue() {
		return s.waitForTurn(ctx)
	}
	return nil
}

// The remaining methods require the scheduler's mutex.

func (s *Slot) chargeSlice() {
	s.scheduler.advanceClock()
	duration := s.scheduler.now - s.sliceStart
	s.computeTime += duration
	queue := &s.scheduler.classes[s.request.Class].queue
	if s.request.Class == Search && s.computeTime-duration < shortSearchTime {
		queue.AddPromotionCredit(s.tenant, duration*longSearchWeight)
	}
	s.scheduler.chargeClass(s.request.Class, duration)
	queue.Release(s.tenant, 0, duration)
}

func (s *Slot) releaseIfHeld() {
	if s.tenant == nil {
		return
	}
	s.scheduler.classes[s.request.Class].queue.Release(s.tenant, 1, 0)
	s.tenant = nil
	if s.epoch == s.scheduler.epoch {
		s.scheduler.heldCount--
	}
}

// getNextClass returns the class of the next time slice.
func (s *Slot) getNextClass() Class {
	switch class := s.request.Class; {
	case class == Push && s.computeTime > maxPushTime:
		return HeavyPush
	case class == Narrow && s.computeTime > maxNarrowTime:
		return Search
	case class == Search && s.request.ScansBacklog && s.computeTime > maxBacklogSearchTime:
		return Backlog
	case class == Search && s.computeTime > maxSearchTime:
		return Scan
	}
	return s.request.Class
}

// waitForTurn starts a time slice, after the waiters that precede s. A holder competes for the slot that it releases. It
// unlocks the mutex while it waits.
func (s *Slot) waitForTurn(ctx context.Context) error {
	scheduler, class := s.scheduler, s.getNextClass()
	s.setUrgent(class <= Search)
	state := &scheduler.classes[class]
	if state.queue.CountWaiters() == 0 {
		state.virtualTime = max(state.virtualTime, scheduler.virtualTime-scheduler.getLead(class))
	}
	if s.tenant == nil && scheduler.heldCount < scheduler.slotCount &&
		int(state.queue.FindTenant(s.request.Tenant).GetHeldWeight()) < class.getMaxTenantSlots(scheduler.slotCount) {
		scheduler.heldCount++
		s.epoch = scheduler.epoch
		s.tenant = state.queue.Hold(s.request.Tenant, 1)
	} else if s.tenant == nil || class != s.request.Class || s.epoch != scheduler.epoch || scheduler.hasWaiters() {
		start := scheduler.now
		priority, isDemoted := s.getPriority()
		waiter := state.queue.Enqueue(fairqueue.Request{Tenant: s.request.Tenant, Weight: 1, Priority: priority, IsDemoted: isDemoted}, s.sequence, start)
		s.releaseIfHeld()
		scheduler.grantSlots()
		err := state.queue.Wait(ctx, waiter, &scheduler.mutex)
		scheduler.advanceClock()
		s.waitTime += scheduler.now - start
		state.waitTime += scheduler.now - start
		if err != nil {
			s.setUrgent(false)
			return err
		}
		s.tenant = waiter.Tenant
		s.epoch = waiter.Epoch
	}
	s.request.Class = class
	s.sliceStart = scheduler.now
	s.sliceDeadline = scheduler.lastTick + timeSlice
	return nil
}

// pollNetworkIfDue lets the goroutines without a slot run, if the holders occupy every processor. It unlocks the mutex
// meanwhile. Those goroutines mostly receive, replicate and store pushes, so their time counts at networkWeight: the
// longer the poll takes, the later the next one is due. Otherwise a node that pushes saturate would starve every class.
func (s *Slot) pollNetworkIfDue() (hasPolled bool) {
	scheduler := s.scheduler
	if scheduler.timeUntilPoll > 0 || scheduler.heldCount < scheduler.getProcessorCount() {
		return false
	}
	scheduler.timeUntilPoll = timeSlice
	start := scheduler.now
	scheduler.mutex.Unlock()
	scheduler.pollNetwork()
	scheduler.mutex.Lock()
	scheduler.advanceClock()
	share := time.Duration(float64(scheduler.now-start) * min(classTable[s.request.Class].weight/networkWeight, 1))
	scheduler.timeUntilPoll = min(max(share, timeSlice), maxPollInterval)
	return true
}
