package querier

import (
	"context"

	"ringlog/internal/sched"
)

// earlyStealFactor is the multiple of a worker's own queue above which it steals from a full worker first. Its own
// light tasks then remain for the end.
const earlyStealFactor = 2

// assignment is the worker that a task prefers, and the task's scan weight.
type assignment struct {
	worker int
	weight int64
}

// workerQueue is the tasks that prefer one worker and have not started.
type workerQueue struct {
	taskIndexes  []int
	weight       int64
	runningCount int
}

// dispatcher chooses the worker of each task when one has room. A worker whose own queue is nearly empty steals
// from the heaviest queue, so a query takes the time of the workers' mean speed, not of the slowest.
// See journal/scan-scaling.md.
type dispatcher struct {
	tasks        []assignment
	queues       []workerQueue
	pendingCount int
	// maxRunningCount limits the tasks in flight on each worker, and tailRunningCount replaces it for the last tasks.
	maxRunningCount, tailRunningCount int
}

// newDispatcher queues, in order, those of tasks that do not prefer localWorker.
func newDispatcher(tasks []assignment, workerCount, maxRunningCount, coreCount int) *dispatcher {
	d := &dispatcher{
		tasks: tasks, queues: make([]workerQueue, workerCount), maxRunningCount: maxRunningCount, tailRunningCount: maxRunningCount,
	}
	for index, queued := range tasks {
		if queued.worker != localWorker {
			queue := &d.queues[queued.worker]
			queue.taskIndexes, queue.weight = append(queue.taskIndexes, index), queue.weight+queued.weight
			d.pendingCount++
		}
	}
	if d.pendingCount > workerCount*maxRunningCount {
		// A task that waits on a slow worker cannot be stolen. One beyond the cores still overlaps reads with scans.
		d.tailRunningCount = min(coreCount+1, maxRunningCount)
	}
	return d
}

// takeTask returns the next task and its worker, or false if no task is pending or no worker has room.
func (d *dispatcher) takeTask() (taskIndex, worker int, isTaken bool) {
	limit := d.maxRunningCount
	if d.pendingCount <= len(d.queues)*d.maxRunningCount {
		limit = d.tailRunningCount
	}
	owner, thief, victim := -1, -1, 0
	for index := range d.queues {
		queue := &d.queues[index]
		best := &owner
		if len(queue.taskIndexes) == 0 {
			best = &thief
		} else if len(d.queues[victim].taskIndexes) == 0 || queue.weight > d.queues[victim].weight {
			victim = index
		}
		if queue.runningCount < limit && (*best < 0 || queue.runningCount < d.queues[*best].runningCount) {
			*best = index
		}
	}
	switch {
	case owner >= 0:
		worker = owner
		if heaviest := &d.queues[victim]; heaviest.runningCount < limit || heaviest.weight <= earlyStealFactor*d.queues[owner].weight {
			victim = owner
		}
	case thief >= 0 && d.pendingCount > 0:
		worker = thief
	default:
		return 0, 0, false
	}
	queue := &d.queues[victim]
	taskIndex, queue.taskIndexes = queue.taskIndexes[0], queue.taskIndexes[1:]
	queue.weight -= d.tasks[taskIndex].weight
	d.queues[worker].runningCount++
	d.pendingCount--
	return taskIndex, worker, true
}

func (d *dispatcher) finishTask(worker int) { d.queues[worker].runningCount-- }

// dispatchTasks calls run once for each of tasks, with the worker that is to run it, and returns the first error. The
// tasks that prefer one worker start in order. Those that prefer localWorker are never moved.
func (q *query) dispatchTasks(
	ctx context.Context, tasks []assignment, run func(ctx context.Context, taskIndex, worker int) error,
) error {
	group, groupContext := q.newTaskGroup(ctx)
	for index, queued := range tasks {
		if queued.worker == localWorker {
			group.Go(func() error { return run(groupContext, index, localWorker) })
		}
	}
	workerCount := max(len(q.workers), 1)
	d := newDispatcher(tasks, workerCount, (q.getTaskLimit()+workerCount-1)/workerCount, sched.GetCoreCount())
	finishedWorkers := make(chan int, d.pendingCount)
	for d.pendingCount > 0 && groupContext.Err() == nil {
		index, worker, isTaken := d.takeTask()
		if !isTaken {
			d.finishTask(<-finishedWorkers)
			continue
		}
		group.Go(func() error {
			defer func() { finishedWorkers <- worker }()
			return run(groupContext, index, worker)
		})
	}
	if err := group.Wait(); err != nil || d.pendingCount == 0 {
		return err
	}
	return context.Cause(ctx)
}
