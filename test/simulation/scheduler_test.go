package simulation

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// epoch is the true time at the start of a run. Late entries fall on the day before.
var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// process is one run of a program on a host. Its events stop when it is killed, and wait while it is paused.
type process struct {
	host        int
	isKilled    bool
	pausedUntil time.Duration
}

type event struct {
	owner  *process
	action func()
}

// queuedEvent has no pointers, which makes the heap's moves cheap. index is that of the event in scheduler.events.
type queuedEvent struct {
	due             time.Duration
	sequence, index uint32
}

func (e queuedEvent) precedes(other queuedEvent) bool {
	return e.due < other.due || e.due == other.due && e.sequence < other.sequence
}

// eventQueue is a binary heap. With container/heap, it took a seventh of a run's time.
type eventQueue []queuedEvent

func (q *eventQueue) pushEvent(added queuedEvent) {
	*q = append(*q, added)
	heap, index := *q, len(*q)-1
	for ; index > 0 && added.precedes(heap[(index-1)/2]); index = (index - 1) / 2 {
		heap[index] = heap[(index-1)/2]
	}
	heap[index] = added
}

func (q *eventQueue) popEvent() queuedEvent {
	heap, length, index := *q, len(*q)-1, 0
	first, last := heap[0], heap[length]
	for child := 1; child < length; child = 2*index + 1 {
		if heap[child+1].precedes(heap[child]) {
			child++
		}
		if !heap[child].precedes(last) {
			break
		}
		heap[index] = heap[child]
		index = child
	}
	heap[index] = last
	*q = heap[:length]
	return first
}

// task is sequential code that runs as a coroutine of a process. Its coroutine is reused once body has returned.
type task struct {
	owner *process
	body  func()
	// execution describes the current call of body.
	execution *execution
	// interrupt, if not nil, ends the task's current call of waitForInterrupt.
	interrupt func()
	yield     func(struct{}) bool
	resume    func()
	stop      func()
}

// execution is one call of a task's body.
type execution struct {
	owner      *process
	isFinished bool
}

func (e *execution) isRunning() bool { return !e.isFinished && !e.owner.isKilled }

// taskStopped is the panic value that unwinds a task at the end of a run.
type taskStopped struct{}

// scheduler runs events in order of simulated time, one at a time.
type scheduler struct {
	random           *rand.Rand
	now              time.Duration
	queue            eventQueue
	events           []event
	freeIndexes      []uint32
	sequence         uint32
	tasks, idleTasks []*task
	current          *task
	// trace is a hash of the times of all events, and of what the processes have sent and stored.
	trace uint64
}

// getTime returns the true time. It is also the monotonic clock of every process.
func (s *scheduler) getTime() time.Time { return epoch.Add(s.now) }

func (s *scheduler) addToTrace(value uint64) { s.trace = s.trace*1099511628211 + value }

func (s *scheduler) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

func (s *scheduler) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(s.random.Int64N(int64(maximum-minimum)+1))
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// schedule runs action after delay. owner may be nil.
func (s *scheduler) schedule(owner *process, delay time.Duration, action func()) {
	if len(s.freeIndexes) == 0 {
		s.freeIndexes = append(s.freeIndexes, uint32(len(s.events)))
		s.events = append(s.events, event{})
	}
	index := s.freeIndexes[len(s.freeIndexes)-1]
	s.freeIndexes = s.freeIndexes[:len(s.freeIndexes)-1]
	s.events[index] = event{owner, action}
	s.sequence++
	s.queue.pushEvent(queuedEvent{s.now + max(delay, 0), s.sequence, index})
}

// runInProcess runs action now, later if owner is paused, or never if it is killed. owner may be nil.
func (s *scheduler) runInProcess(owner *process, action func()) {
	switch {
	case owner != nil && owner.isKilled:
	case owner != nil && owner.pausedUntil > s.now:
		s.schedule(owner, owner.pausedUntil-s.now, action)
	default:
		action()
	}
}

func (s *scheduler) repeat(owner *process, interval time.Duration, action func()) {
	var run func()
	run = func() {
		action()
		s.schedule(owner, interval, run)
	}
	s.schedule(owner, interval, run)
}

func (s *scheduler) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.queue) > 0 && s.queue[0].due <= end {
		queued := s.queue.popEvent()
		next := s.events[queued.index]
		s.freeIndexes = append(s.freeIndexes, queued.index)
		s.now = queued.due
		s.addToTrace(uint64(s.now) + uint64(queued.sequence))
		s.runInProcess(next.owner, next.action)
	}
	s.now = end
}

// runUntil reports whether condition became true within timeout.
func (s *scheduler) runUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := s.now + timeout; !condition(); s.runFor(100 * time.Millisecond) {
		if s.now >= deadline {
			return false
		}
	}
	return true
}

// startTask runs body as a task of owner.
func (s *scheduler) startTask(owner *process, body func()) *task {
	if len(s.idleTasks) == 0 {
		s.idleTasks = append(s.idleTasks, s.newTask())
	}
	t := s.idleTasks[len(s.idleTasks)-1]
	s.idleTasks = s.idleTasks[:len(s.idleTasks)-1]
	t.owner = owner
	t.body = body
	t.execution = &execution{owner: owner}
	s.schedule(owner, 0, t.resume)
	return t
}

func (s *scheduler) newTask() *task {
	t := &task{}
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if value := recover(); value != nil && value != (taskStopped{}) {
				panic(fmt.Sprintf("%v\n%s", value, debug.Stack())) // The resumer's stack lacks the task's frames.
			}
		}()
		t.yield = yield
		for isRunning := true; isRunning; isRunning = yield(struct{}{}) {
			t.body()
			t.execution.isFinished = true
			s.idleTasks = append(s.idleTasks, t)
		}
	})
	t.stop = stop
	t.resume = func() {
		s.current = t
		next()
		s.current = nil
	}
	s.tasks = append(s.tasks, t)
	return t
}

// suspendTask returns when an event resumes the current task.
func (s *scheduler) suspendTask() {
	if !s.current.yield(struct{}{}) {
		panic(taskStopped{})
	}
}

// await suspends the current task until start's argument is first called.
func (s *scheduler) await(start func(resume func())) {
	t, isResumed := s.current, false
	start(func() {
		if !isResumed {
			isResumed = true
			s.schedule(t.owner, 0, t.resume)
		}
	})
	s.suspendTask()
}

func (s *scheduler) sleep(duration time.Duration) {
	s.schedule(s.current.owner, duration, s.current.resume)
	s.suspendTask()
}

// waitForInterrupt suspends the current task until its interruptWait is called or, unless it is 0, timeout has passed.
func (s *scheduler) waitForInterrupt(timeout time.Duration) {
	s.await(func(resume func()) {
		s.current.interrupt = resume
		if timeout > 0 {
			s.schedule(nil, timeout, resume)
		}
	})
}

func (t *task) interruptWait() {
	if t.interrupt != nil {
		t.interrupt()
	}
}

func (s *scheduler) stopTasks() {
	for _, s.current = range s.tasks {
		s.current.stop()
	}
	s.current = nil
}
