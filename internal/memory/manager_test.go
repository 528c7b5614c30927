package memory

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func runWithManager(t *testing.T, test func(*testing.T, *Manager)) {
	manager := NewManager(256 << 20)
	defer manager.Close()
	synctest.Test(t, func(t *testing.T) { test(t, manager) })
}

// startReserve returns a channel that receives the reservation when it is granted.
func startReserve(t *testing.T, manager *Manager, class Class, tenant string, size int64) chan *Reservation {
	granted := make(chan *Reservation, 1)
	go func() {
		reservation, _ := manager.Reserve(t.Context(), Request{Class: class, Tenant: tenant, Bytes: size})
		granted <- reservation
	}()
	synctest.Wait()
	return granted
}

func TestSharesFitTheBudget(t *testing.T) {
	totalPercent := sharedPercent + 100.0/capacityStepCount
	for _, share := range classTable {
		totalPercent += share.reserve + share.protected
	}
	if totalPercent > 100 {
		t.Errorf("the shares add up to %v%%", totalPercent)
	}
}

func TestFullClassesLeaveRoomForOtherTenantsAndClasses(t *testing.T) {
	runWithManager(t, func(t *testing.T, manager *Manager) {
		for index := range 40 {
			startReserve(t, manager, LogResult, fmt.Sprint("large", index), 1<<30)
		}
		if manager.IsDelayingOthers("small") || !manager.IsDelayingOthers("large0") {
			t.Error("expected that only the holder delays others")
		}
		for _, request := range []Request{{Class: LogResult, Tenant: "small", Bytes: 1 << 20}, {Class: Push, Bytes: manager.GetGuaranteedBytes(Push)}} {
			if _, isGranted := manager.TryReserve(request); !isGranted {
				t.Errorf("expected a grant of %+v", request)
			}
		}
	})
}

func TestPushBorrowsBeforeOlderQueries(t *testing.T) {
	runWithManager(t, func(t *testing.T, manager *Manager) {
		holder := <-startReserve(t, manager, LogResult, "reader", 1<<30)
		query, push := startReserve(t, manager, LogResult, "reader", 1<<30), startReserve(t, manager, Push, "writer", 1<<30)
		holder.Release()
		(<-push).Release()
		if actual := (<-query).GetBytes(); actual != manager.GetMaxBytes(LogResult) {
			t.Errorf("expected the largest reservation, actual %d bytes", actual)
		}
	})
}

func TestSmallMergesDoNotOvertakeALargeOne(t *testing.T) {
	runWithManager(t, func(t *testing.T, manager *Manager) {
		size := manager.GetGuaranteedBytes(Publish)
		holder := <-startReserve(t, manager, Publish, "first", size)
		large, small := startReserve(t, manager, Publish, "large", 1<<30), startReserve(t, manager, Publish, "small", 1)
		if len(small) > 0 {
			t.Error("expected the small merge to wait")
		}
		holder.Release()
		<-large
	})
}

// synctest fails the test if all tasks wait for each other.
func TestRandomTasksNeitherDeadlockNorExceedTheBudget(t *testing.T) {
	runWithManager(t, func(t *testing.T, manager *Manager) {
		var tasks sync.WaitGroup
		for seed := range uint64(1000) {
			tasks.Go(func() { runRandomTask(t, manager, rand.New(rand.NewPCG(seed, 0))) })
		}
		tasks.Wait()
		if manager.reservedBytes != 0 || manager.overcommitBytes != 0 || manager.freeSharedBytes != manager.getShare(sharedPercent) {
			t.Errorf("expected no reserved bytes, actual %d, and %d free in the shared pool", manager.reservedBytes, manager.freeSharedBytes)
		}
	})
}

func runRandomTask(t *testing.T, manager *Manager, random *rand.Rand) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if random.IntN(4) == 0 {
		defer time.AfterFunc(time.Duration(random.IntN(1000)), cancel).Stop()
	}
	tenant, getLimit := fmt.Sprint(random.IntN(5)), manager.GetMaxBytes
	mayHaveBorrowed := false
	for class := Class(random.IntN(int(classCount))); class < classCount; class += Class(1 + random.IntN(6)) {
		if mayHaveBorrowed && class.isForStorage() {
			continue
		}
		reservation, err := manager.Reserve(ctx, Request{Class: class, Tenant: tenant, Bytes: getLimit(class) >> random.IntN(6)})
		if err != nil {
			return
		}
		defer reservation.Release()
		reservation.TryGrow(random.Int64N(getLimit(class)))
		time.Sleep(time.Duration(random.IntN(10)))
		reservation.Shrink(random.Int64N(getLimit(class)))
		if class > Prefetch {
			mayHaveBorrowed = true
			getLimit = manager.GetGuaranteedBytes
		}
		manager.mutex.Lock()
		if manager.reservedBytes+manager.store.targetBytes.Load() > manager.GetBudgetBytes() || manager.freeSharedBytes < 0 {
			t.Errorf("%d bytes are reserved, and %d of the shared pool are free", manager.reservedBytes, manager.freeSharedBytes)
		}
		manager.mutex.Unlock()
	}
}

func TestResultDelaysNoWaiterOfAClassThatNeverBorrows(t *testing.T) {
	runWithManager(t, func(t *testing.T, manager *Manager) {
		<-startReserve(t, manager, LogResult, "reader", 4*manager.GetGuaranteedBytes(LogResult))
		go func() {
			reservation := manager.NewReservation(Tail, "tailing")
			for reservation.Grow(t.Context(), reservation.GetBytes()+2*manager.GetGuaranteedBytes(Tail), 0) == nil {
				continue
			}
		}()
		synctest.Wait()
		if _, waiterCount := manager.GetUsage(Tail); waiterCount != 1 || manager.IsDelayingOthers("reader") {
			t.Errorf("%d tails wait, expected 1, which the result does not delay", waiterCount)
		}
	})
}
