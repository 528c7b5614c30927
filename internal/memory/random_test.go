package memory

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

// randomLoad runs tasks that obey the rule on Class, and checks the manager's totals after each of their steps.
type randomLoad struct {
	t       *testing.T
	manager *Manager
}

// synctest fails the test if all tasks wait for each other. The seed fixes each task's requests, but not their interleaving.
func TestRandomTasksNeitherDeadlockNorExceedTheBudget(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithManager(t, func(t *testing.T, manager *Manager) {
				load := randomLoad{t: t, manager: manager}
				var tasks sync.WaitGroup
				for index := range uint64(1000) >> (seed / 2) {
					random := rand.New(rand.NewPCG(index, seed))
					tasks.Go(func() { load.runTask(random, 5-int(seed%5)) })
				}
				tasks.Wait()
				load.checkTotals()
				if manager.reservedBytes != 0 || manager.overcommitBytes != 0 || manager.freeSharedBytes != manager.getShare(sharedPercent) {
					t.Errorf("expected no reserved bytes, actual %d, and %d free in the shared pool", manager.reservedBytes, manager.freeSharedBytes)
				}
			})
		})
	}
}

func (l *randomLoad) runTask(random *rand.Rand, tenantCount int) {
	ctx, cancel := context.WithCancel(l.t.Context())
	defer cancel()
	if random.IntN(4) == 0 {
		defer time.AfterFunc(time.Duration(random.IntN(1000)), cancel).Stop()
	}
	tenant, getLimit := fmt.Sprint(random.IntN(tenantCount)), l.manager.GetMaxBytes
	mayHaveBorrowed := false
	for class := Class(random.IntN(int(classCount))); class < classCount; class += Class(1 + random.IntN(6)) {
		if mayHaveBorrowed && class.isForStorage() || class == PreemptibleScan || class == PreemptibleLocalScan {
			continue
		}
		reservation, err := l.acquireMemory(ctx, random, Request{Class: class, Tenant: tenant, Bytes: getLimit(class) >> random.IntN(6)})
		defer reservation.Release()
		if err != nil {
			if ctx.Err() == nil {
				l.t.Errorf("a task of class %s has failed without a cancellation: %v", class, err)
			}
			return
		}
		reservation.TryGrow(random.Int64N(getLimit(class)))
		l.checkTotals()
		time.Sleep(time.Duration(random.IntN(10)))
		reservation.Shrink(random.Int64N(getLimit(class)))
		l.checkTotals()
		if class > Prefetch {
			mayHaveBorrowed = true
			getLimit = l.manager.GetGuaranteedBytes
		}
	}
}

// acquireMemory either waits for request.Bytes, or reaches that size in steps, each of which may need one restart.
func (l *randomLoad) acquireMemory(ctx context.Context, random *rand.Rand, request Request) (held *Reservation, _ error) {
	stepCount, totalBytes, attemptCount := random.IntN(4), request.Bytes, 0
	if stepCount == 0 {
		return l.manager.Reserve(ctx, request)
	}
	request.Bytes >>= stepCount
	err := l.manager.RunWithRestart(ctx, request, func(reservation *Reservation) error {
		held = reservation
		if attemptCount++; attemptCount > stepCount+1 {
			return fmt.Errorf("%d attempts for %d steps", attemptCount, stepCount)
		}
		for shift := stepCount - 1; shift >= 0; shift-- {
			time.Sleep(time.Nanosecond)
			if !reservation.TryGrow(totalBytes >> shift) {
				return fmt.Errorf("wrapped: %w", reservation.NewRestartError(totalBytes>>shift, int64(shift)))
			}
		}
		return nil
	})
	if err == nil && held.GetBytes() != totalBytes {
		l.t.Errorf("expected a reservation of %d bytes, actual %d", totalBytes, held.GetBytes())
	}
	return held, err
}

// checkTotals fails the test unless each part of the budget is within its size, and the parts add up to the reserved bytes.
func (l *randomLoad) checkTotals() {
	m := l.manager
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var classBytes, borrowedBytes int64
	partBytes := m.overcommitBytes
	for class, share := range classTable {
		state := &m.classes[class]
		if state.freeProtectedBytes < 0 || -state.freeBytes > m.getShare(share.maxBorrowed) {
			l.t.Errorf("class %s has %d free bytes, and %d protected ones", share.name, state.freeBytes, state.freeProtectedBytes)
		}
		classBytes += state.reservedBytes
		borrowedBytes += max(-state.freeBytes, 0)
		partBytes += m.getShare(share.reserve+share.protected) - state.freeBytes - state.freeProtectedBytes
	}
	if classBytes != m.reservedBytes || partBytes != m.reservedBytes || m.reservedBytes+m.store.targetBytes.Load() > m.GetBudgetBytes() {
		l.t.Errorf("%d of %d bytes are reserved: %d by class, and %d by part", m.reservedBytes, m.GetBudgetBytes(), classBytes, partBytes)
	}
	if m.freeSharedBytes < 0 || borrowedBytes+m.freeSharedBytes != m.getShare(sharedPercent) || m.overcommitBytes > m.getShare(maxOvercommitPercent) {
		l.t.Errorf("%d bytes are borrowed, %d overcommitted, and %d free in the shared pool", borrowedBytes, m.overcommitBytes, m.freeSharedBytes)
	}
}
