package memory

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"ringlog/internal/knownbug"
	"ringlog/internal/wait"
)

// A search of 400ms takes 3s if it shares a core with the restarts of other tenants' costly ones.
func TestMediumTaskDoesNotWaitForLongOnesOfManyTenants(t *testing.T) {
	knownbug.Expect(t, "A tenant's costly searches can delay its own short ones", "task to take at most", func() (err error) {
		runWithManager(t, func(t *testing.T, manager *Manager) {
			size := manager.GetMaxBytes(Scan) / 16
			repeatTasks(t, manager, testTask{class: Scan, size: size, duration: time.Minute}, 32)
			time.Sleep(10 * time.Second)
			medium := testTask{class: Scan, tenant: "other", size: size, duration: 3 * time.Second}
			if runCount, elapsed := medium.run(t.Context(), manager); elapsed > 6*time.Second {
				err = fmt.Errorf("expected the medium task to take at most 6s, actual %s in %d runs", elapsed, runCount)
			}
		})
		return err
	})
}

func TestSmallTaskOvertakesTheOlderLargeOnesOfItsTenant(t *testing.T) {
	runWithManager(t, func(t *testing.T, manager *Manager) {
		exhaustClass(t, manager, Scan, "busy")
		ctx, cancel := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer cancel()
		runTask := func(estimate, duration time.Duration) {
			reservation := manager.NewTaskReservation(Scan, "busy", time.Now().Add(estimate).UnixNano(), false)
			defer reservation.Release()
			_ = reservation.Run(ctx, manager.GetMaxBytes(Scan)/4, func(ctx context.Context) error {
				wait.Sleep(ctx, duration)
				return nil
			})
		}
		for range 100 {
			tasks.Go(func() { runTask(time.Second, time.Minute) })
		}
		time.Sleep(2 * time.Second)
		start := time.Now()
		if runTask(time.Millisecond, time.Millisecond); time.Since(start) > 2*time.Second {
			t.Errorf("expected the small task to take at most 2s, actual %s", time.Since(start))
		}
	})
}

// The estimates are equal, since a costly filter and a literal one read the same bytes.
func TestShortTaskDoesNotWaitForItsTenantsLongOnesAmongManyTenants(t *testing.T) {
	knownbug.Expect(t, "A tenant's costly searches can delay its own short ones", "task to take at most", func() (err error) {
		runWithManager(t, func(t *testing.T, manager *Manager) {
			size := manager.GetMaxBytes(Scan) / 4
			repeatTasks(t, manager, testTask{class: Scan, size: size, duration: time.Minute}, 16)
			short := testTask{class: Scan, tenant: "busy0", size: size, duration: 10 * time.Millisecond}
			if _, elapsed := short.run(t.Context(), manager); elapsed > 5*time.Second {
				err = fmt.Errorf("expected the short task to take at most 5s, actual %s", elapsed)
			}
		})
		return err
	})
}
