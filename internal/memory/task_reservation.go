package memory

import (
	"context"
	"errors"
	"sync"
	"time"

	"ringlog/internal/wait"
)

// A query task holds its memory for milliseconds or for minutes, and nothing predicts which. A task that cannot get its class at
// once therefore also waits for the corresponding preemptible class, and starts with whichever is granted first. It keeps waiting
// for its regular class while it runs. If it exceeds a time limit before that grant, and another task waits, it is preempted.
// A short task thus waits only for those limits, whatever the long tasks hold.

// ErrPreempted is the error of a run that has lost its memory. The task calls Release, and runs again.
var ErrPreempted = errors.New("the task must restart, because another task needs its preemptible memory")

// preemptionPollInterval is how often a task beyond its time limit looks for waiters.
const preemptionPollInterval = 20 * time.Millisecond

// These are the time limits of successive runs. A task that has exceeded all of them waits only for its regular class.
var (
	searchTimeLimits = []time.Duration{time.Second, 2 * time.Second}
	heavyTimeLimits  = []time.Duration{250 * time.Millisecond}
)

// TaskReservation is the memory of a query task. It belongs to one goroutine. A nil *TaskReservation holds nothing, and grows
// without limit.
type TaskReservation struct {
	manager  *Manager
	priority int64
	// slack is the time from the task's start until priority, which grows with its estimated cost.
	slack int64
	// timeLimits loses its first element at each preemption.
	timeLimits      []time.Duration
	preemptionCount int64

	// mutex serializes the growth of preemptible and its release. While preemptible is not empty, it covers the whole task.
	mutex                sync.Mutex
	regular, preemptible *Reservation
}

// NewTaskReservation returns a reservation of 0 bytes. class is Scan or LocalScan, and priority a time in nanoseconds. A task with
// isHeavy gets preemptible memory after all others, for a shorter time, and preempts only tasks with isHeavy.
func (m *Manager) NewTaskReservation(class Class, tenant string, priority int64, isHeavy bool) *TaskReservation {
	if m == nil {
		return nil
	}
	r := &TaskReservation{
		manager: m, priority: priority, slack: priority - time.Now().UnixNano(), timeLimits: searchTimeLimits,
		regular: m.NewReservation(class, tenant), preemptible: m.NewReservation(class.getPreemptibleClass(), tenant),
	}
	if isHeavy {
		r.timeLimits, r.preemptible.tier = heavyTimeLimits, 1
	}
	return r
}

// Run waits until the empty reservation r has size bytes, or GetMaxBytes if that is less, and then calls run. It returns the result
// of run, the cause of ctx, or ErrPreempted. The caller releases r in each case.
func (r *TaskReservation) Run(ctx context.Context, size int64, run func(context.Context) error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if r == nil {
		return run(ctx)
	}
	size = min(size, r.manager.GetMaxBytes(r.regular.class))
	if _, waiterCount := r.manager.GetUsage(r.regular.class); waiterCount == 0 && r.regular.TryGrow(size) {
		return run(ctx)
	}
	if len(r.timeLimits) > 0 {
		return r.runPreemptibly(ctx, size, run)
	}
	if err := r.regular.Grow(ctx, size, r.priority); err != nil {
		return err
	}
	return run(ctx)
}

func (r *TaskReservation) runPreemptibly(ctx context.Context, size int64, run func(context.Context) error) error {
	var helpers sync.WaitGroup
	defer helpers.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// preemptibleContext ends when the regular class covers the task.
	preemptibleContext, cancelPreemptible := context.WithCancel(ctx)
	helpers.Go(func() {
		defer cancelPreemptible()
		for neededBytes := size; neededBytes > 0 && r.regular.Grow(ctx, neededBytes, r.priority) == nil; {
			neededBytes = r.releaseCoveredBytes()
		}
	})
	// Within a tenant, the smallest task goes first, whatever its age, and one that was preempted follows those that have not run yet.
	// The regular class serves the oldest.
	if r.preemptible.Grow(preemptibleContext, size, r.slack+r.preemptionCount*int64(time.Hour)) == nil && r.releaseCoveredBytes() > 0 {
		timeLimit := r.timeLimits[0]
		helpers.Go(func() {
			for delay := timeLimit; wait.Sleep(preemptibleContext, delay); delay = preemptionPollInterval {
				if r.preemptible.isDelayingWaiter() {
					cancel(ErrPreempted)
				}
			}
		})
	}
	err := context.Cause(ctx)
	if err == nil {
		err = run(ctx)
	}
	if errors.Is(context.Cause(ctx), ErrPreempted) {
		r.timeLimits = r.timeLimits[1:]
		r.preemptionCount++
		return ErrPreempted
	}
	return err
}

// releaseCoveredBytes releases the preemptible memory if the regular reservation is as large, and returns what remains of it.
func (r *TaskReservation) releaseCoveredBytes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.regular.GetBytes() >= r.preemptible.GetBytes() {
		r.preemptible.Release()
	}
	return r.preemptible.GetBytes()
}

// GetBytes returns the size of the reservation.
func (r *TaskReservation) GetBytes() int64 {
	if r == nil {
		return 0
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return max(r.regular.GetBytes(), r.preemptible.GetBytes())
}

// TryGrow is Reservation.TryGrow.
func (r *TaskReservation) TryGrow(totalBytes int64) bool {
	if r == nil {
		return true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.preemptible.GetBytes() > 0 {
		return r.preemptible.TryGrow(totalBytes)
	}
	return r.regular.TryGrow(totalBytes)
}

// Release returns the memory. It must not be called during Run.
func (r *TaskReservation) Release() {
	if r != nil {
		r.regular.Release()
		r.preemptible.Release()
	}
}

// isDelayingWaiter reports whether r is not empty, and its class has a waiter of at most its tier.
func (r *Reservation) isDelayingWaiter() bool {
	r.manager.mutex.Lock()
	defer r.manager.mutex.Unlock()
	state := &r.manager.classes[r.class]
	next := state.queue.GetNext()
	return r.sumBytes() > 0 && next != nil && state.pending[next].tier <= r.tier
}
