// Package cpuslot divides CPU time between scans, fairly by tenant, and lets all other goroutines run first.
package cpuslot

import (
	"context"
	"time"

	"ringlog/internal/sched/cpuload"
	"ringlog/internal/sched/fairqueue"
	"ringlog/internal/wait"
)

const (
	// timeSlice is how long a scan runs before it yields.
	timeSlice = time.Millisecond
	// shareDivisor leaves small searches a fifth of a node that pushes saturate.
	shareDivisor = 4
)

// Scheduler hands out a fixed number of slots.
type Scheduler struct {
	slots *fairqueue.Semaphore
	// Each tenant has one allowance for the work of AcquireForSearch, and one for all other work.
	scanPacer, searchPacer *pacer
	share                  cpuload.Share
}

// NewScheduler returns a scheduler of slotCount slots.
func NewScheduler(slotCount int) *Scheduler {
	return &Scheduler{
		slots:     fairqueue.New(fairqueue.Config{Capacity: int64(slotCount)}),
		share:     cpuload.Share{Divisor: shareDivisor},
		scanPacer: newPacer(slotCount, false), searchPacer: newPacer(slotCount, true),
	}
}

// GetWaiterCount returns the number of scans that wait for a slot.
func (s *Scheduler) GetWaiterCount() int {
	_, waiterCount := s.slots.GetLoad()
	return waiterCount
}

// Slot is the right to use one core. It belongs to one goroutine.
type Slot struct {
	scheduler *Scheduler
	pacer     *pacer
	request   fairqueue.Request
	permit    fairqueue.Permit
	// sliceStart is zero while the slot is not held.
	sliceStart time.Time
	// sliceStartCPUTime is the CPU time of the process at sliceStart, if chargesCPUTime.
	sliceStartCPUTime time.Duration
}

// Acquire waits for a slot. Within a tenant, the lowest priority value is served first.
func (s *Scheduler) Acquire(ctx context.Context, tenant string, priority int64) (*Slot, error) {
	return s.acquireSlot(ctx, s.scanPacer, tenant, priority)
}

// AcquireForSearch is Acquire for the part of a search that only a holder of unflushed records can do. That part is
// small, so it is paced apart from the tenant's other scans, and less. See journal/incident-search.md.
func (s *Scheduler) AcquireForSearch(ctx context.Context, tenant string, priority int64) (*Slot, error) {
	return s.acquireSlot(ctx, s.searchPacer, tenant, priority)
}

func (s *Scheduler) acquireSlot(ctx context.Context, slotPacer *pacer, tenant string, priority int64) (*Slot, error) {
	slot := &Slot{scheduler: s, pacer: slotPacer, request: fairqueue.Request{Tenant: tenant, Priority: priority}}
	if err := slot.acquirePermit(ctx); err != nil {
		return nil, err
	}
	return slot, nil
}

func (s *Slot) acquirePermit(ctx context.Context) (err error) {
	if pause := s.chargeSlice(); pause > 0 && !wait.Sleep(ctx, pause) {
		return context.Cause(ctx)
	}
	if s.permit, err = s.scheduler.slots.Acquire(ctx, s.request); err == nil {
		s.yieldToNetwork()
		s.startSlice()
	}
	return err
}

// yieldToNetwork gives the guaranteed share only to searches, and to a tenant that has scanned little.
func (s *Slot) yieldToNetwork() {
	heldCount, _ := s.scheduler.slots.GetLoad()
	cpuload.ReportParallelism(heldCount)
	switch {
	case heldCount < int64(cpuload.GetCoreCount()):
	case !s.pacer.isForSearches && s.pacer.isHeavyUser(time.Now(), s.request.Tenant):
		cpuload.Yield(heldCount)
	default:
		s.scheduler.share.YieldIfDue(heldCount)
	}
}

// Release returns the slot. Further calls do nothing.
func (s *Slot) Release() {
	s.chargeSlice()
	s.permit.Release()
}

// chargesCPUTime reports whether a slice counts only as long as the process ran. On a saturated machine the kernel gives
// most of a slice to other processes. With one core, the CPU time of the process shows how much.
func (s *Slot) chargesCPUTime() bool { return s.pacer.isForSearches && s.pacer.slotCount == 1 }

func (s *Slot) startSlice() {
	s.sliceStart = time.Now()
	if s.chargesCPUTime() {
		s.sliceStartCPUTime = cpuload.GetCPUTime()
	}
}

// chargeSlice ends the current time slice, if there is one, and returns how long the tenant must pause.
func (s *Slot) chargeSlice() time.Duration {
	now, duration := time.Now(), time.Duration(0)
	if !s.sliceStart.IsZero() {
		duration, s.sliceStart = now.Sub(s.sliceStart), time.Time{}
		if s.chargesCPUTime() {
			duration = min(duration, cpuload.GetCPUTime()-s.sliceStartCPUTime)
		}
		s.scheduler.share.Charge(duration)
	}
	return s.pacer.charge(now, s.request.Tenant, duration)
}

// Checkpoint yields if the time slice has ended. A scan calls it several times per millisecond, and stops on an error.
func (s *Slot) Checkpoint(ctx context.Context) error {
	if time.Since(s.sliceStart) < timeSlice {
		return nil
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if s.chargeSlice() > 0 {
		s.permit.Release()
		return s.acquirePermit(ctx)
	}
	if err := s.permit.Yield(ctx, s.request.Priority); err != nil {
		return err
	}
	s.yieldToNetwork()
	s.startSlice()
	return nil
}

// RunBlocking releases the slot while operation runs. After an error the slot is not held.
func (s *Slot) RunBlocking(ctx context.Context, operation func() error) error {
	s.Release()
	if err := operation(); err != nil {
		return err
	}
	return s.acquirePermit(ctx)
}
