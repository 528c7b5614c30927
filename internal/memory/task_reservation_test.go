package memory

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/wait"
)

// testTask holds size bytes for duration.
type testTask struct {
	class    Class
	tenant   string
	isHeavy  bool
	size     int64
	duration time.Duration
}

// run returns the number of runs, and the elapsed time on the clock of synctest. The task starts with half of its size.
func (task testTask) run(ctx context.Context, manager *Manager) (runCount int, elapsed time.Duration) {
	start, size := time.Now(), task.size/2
	reservation := manager.NewTaskReservation(task.class, task.tenant, start.UnixNano(), task.isHeavy)
	errTooSmall := errors.New("the reservation is too small")
	for {
		err := reservation.Run(ctx, size, func(ctx context.Context) error {
			if size = task.size; !reservation.TryGrow(size) {
				return errTooSmall
			}
			runCount++
			wait.Sleep(ctx, task.duration)
			return ctx.Err()
		})
		reservation.Release()
		if err == nil || ctx.Err() != nil {
			return runCount, time.Since(start)
		}
	}
}

// repeatTasks keeps 6 copies of task running for each of tenantCount tenants, until the test ends.
func repeatTasks(t *testing.T, manager *Manager, task testTask, tenantCount int) {
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	for index := range 6 * tenantCount {
		task := task
		task.tenant = fmt.Sprint("busy", index%tenantCount)
		clients.Go(func() {
			for t.Context().Err() == nil {
				task.run(t.Context(), manager)
			}
		})
	}
	synctest.Wait()
}

func TestShortTaskDoesNotWaitForLongOnes(t *testing.T) {
	for _, test := range []struct {
		tenantCount int
		isHeavy     bool
		tenant      string
		maxElapsed  time.Duration
	}{
		{1, true, "busy0", time.Second}, {2, true, "other", time.Second}, {50, true, "other", time.Second}, {50, true, "busy0", time.Second},
		{1, false, "busy0", 4 * time.Second}, {2, false, "other", 4 * time.Second},
	} {
		for _, class := range []Class{Scan, LocalScan} {
			runWithManager(t, func(t *testing.T, manager *Manager) {
				maxBytes := manager.GetMaxBytes(class)
				repeatTasks(t, manager, testTask{class: class, isHeavy: test.isHeavy, size: maxBytes / 4, duration: time.Minute}, test.tenantCount)
				for range 20 {
					search := testTask{class: class, tenant: test.tenant, size: maxBytes / 2, duration: 50 * time.Millisecond}
					if _, elapsed := search.run(t.Context(), manager); elapsed > test.maxElapsed {
						t.Fatalf("%s, %+v: the short task took %s", class, test, elapsed)
					}
					time.Sleep(5 * time.Second)
				}
			})
		}
	}
}

func TestSmallTasksOfManyTenantsDoNotStarveALargeOne(t *testing.T) {
	runWithManager(t, func(t *testing.T, manager *Manager) {
		maxBytes := manager.GetMaxBytes(Scan)
		repeatTasks(t, manager, testTask{class: Scan, isHeavy: true, size: maxBytes / 8, duration: time.Second}, 16)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		large := testTask{class: Scan, tenant: "other", isHeavy: true, size: maxBytes, duration: 10 * time.Second}
		if runCount, elapsed := large.run(ctx, manager); runCount > 2 || elapsed > 2*large.duration {
			t.Errorf("expected at most 2 runs in %s, actual %d in %s", 2*large.duration, runCount, elapsed)
		}
	})
}

func TestTaskIsNotPreemptedWithoutNeed(t *testing.T) {
	for name, disturb := range map[string]func(*testing.T, *Manager, *Reservation){
		"no task waits": func(*testing.T, *Manager, *Reservation) {},
		"heavy tasks wait": func(t *testing.T, manager *Manager, _ *Reservation) {
			repeatTasks(t, manager, testTask{class: Scan, isHeavy: true, size: manager.GetMaxBytes(Scan), duration: time.Minute}, 1)
		},
		"the task has got its regular class": func(t *testing.T, manager *Manager, held *Reservation) {
			held.Release()
			synctest.Wait()
			repeatTasks(t, manager, testTask{class: Scan, size: manager.GetMaxBytes(Scan), duration: time.Minute}, 3)
		},
	} {
		runWithManager(t, func(t *testing.T, manager *Manager) {
			held := exhaustClass(t, manager, Scan, "busy0")
			runCounts := make(chan int)
			go func() {
				runCount, _ := testTask{class: Scan, tenant: "busy0", size: 4 << 20, duration: 10 * time.Second}.run(t.Context(), manager)
				runCounts <- runCount
			}()
			synctest.Wait()
			disturb(t, manager, held)
			if runCount := <-runCounts; runCount != 1 {
				t.Errorf("%s: expected 1 run, actual %d", name, runCount)
			}
		})
	}
}

// synctest fails the test if all tasks wait for each other.
func TestRandomPreemptibleTasksFinishAndReleaseTheirMemory(t *testing.T) {
	runWithManager(t, func(t *testing.T, manager *Manager) {
		load, random := randomLoad{t: t, manager: manager}, rand.New(rand.NewPCG(1, 2))
		var tasks sync.WaitGroup
		for range 500 {
			class := Scan + Class(random.IntN(2))
			task := testTask{
				class: class, tenant: fmt.Sprint(random.IntN(5)), isHeavy: random.IntN(2) == 0,
				size: manager.GetMaxBytes(class) >> random.IntN(4), duration: time.Millisecond << random.IntN(13),
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second<<random.IntN(12))
			tasks.Go(func() {
				defer cancel()
				if runCount, _ := task.run(ctx, manager); runCount > len(searchTimeLimits)+1 {
					t.Errorf("%+v ran %d times", task, runCount)
				}
				load.checkTotals()
			})
		}
		tasks.Wait()
		if manager.reservedBytes != 0 {
			t.Errorf("expected no reserved bytes, actual %d", manager.reservedBytes)
		}
	})
}

func TestTinyTaskDoesNotWaitBehindLargeOnesOfOtherTenants(t *testing.T) {
	runWithManager(t, func(t *testing.T, manager *Manager) {
		repeatTasks(t, manager, testTask{class: Scan, size: manager.GetMaxBytes(Scan) / 4, duration: time.Minute}, 32)
		tiny := testTask{class: Scan, tenant: "other", isHeavy: true, size: 64 << 10, duration: time.Millisecond}
		if _, elapsed := tiny.run(t.Context(), manager); elapsed != tiny.duration {
			t.Errorf("expected %s, actual %s", tiny.duration, elapsed)
		}
	})
}
