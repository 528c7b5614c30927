package querier

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

// simulateDispatch runs tasks on one-core workers that take slowdowns[worker] time units for each unit of weight. It
// returns the worker of each task, and the time at which the last one ends.
func simulateDispatch(t *testing.T, tasks []assignment, slowdowns []int64) (workers []int, endTime int64) {
	type completion struct {
		worker int
		time   int64
	}
	d := newDispatcher(tasks, len(slowdowns), tasksPerWorker, 1)
	workers = slices.Repeat([]int{localWorker}, len(tasks))
	busyUntil := make([]int64, len(slowdowns))
	var running []completion
	for {
		if index, worker, isTaken := d.takeTask(); isTaken {
			if workers[index] != localWorker {
				t.Fatalf("task %d was dispatched twice", index)
			}
			workers[index], busyUntil[worker] = worker, max(busyUntil[worker], endTime)+tasks[index].weight*slowdowns[worker]
			running = append(running, completion{worker, busyUntil[worker]})
			continue
		}
		if len(running) == 0 {
			return workers, endTime
		}
		slices.SortFunc(running, func(a, b completion) int { return cmp.Compare(a.time, b.time) })
		d.finishTask(running[0].worker)
		endTime, running = running[0].time, running[1:]
	}
}

func TestDispatcherBalancesUnequalWorkers(t *testing.T) {
	random, slowdowns := rand.New(rand.NewPCG(1, 0)), []int64{1, 1, 1, 1, 2, 2, 4, 4}
	tasks := make([]assignment, 400)
	var totalWeight int64
	for index := range tasks {
		tasks[index] = assignment{index % len(slowdowns), 10 + random.Int64N(40)}
		totalWeight += tasks[index].weight
	}
	slices.SortFunc(tasks, func(a, b assignment) int { return cmp.Compare(b.weight, a.weight) })
	workers, endTime := simulateDispatch(t, tasks, slowdowns)
	if index := slices.Index(workers, localWorker); index >= 0 {
		t.Errorf("task %d was not dispatched", index)
	}
	// The workers together have 5.5 times the speed of the fastest.
	if idealTime := totalWeight * 2 / 11; endTime > idealTime*110/100 {
		t.Errorf("the tasks ended at time %d; expected at most 10%% more than %d", endTime, idealTime)
	}
}

func TestDispatcherKeepsFewTasksOnTheirPreferredWorkers(t *testing.T) {
	tasks := []assignment{{2, 10}, {2, 10}, {localWorker, 10}, {2, 10}, {2, 10}, {0, 10}}
	workers, _ := simulateDispatch(t, tasks, []int64{1, 1, 1})
	if expected := []int{2, 2, localWorker, 2, 2, 0}; !slices.Equal(workers, expected) {
		t.Errorf("expected workers %v, actual %v", expected, workers)
	}
}
