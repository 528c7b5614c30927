package memory

import (
	"fmt"
	"testing"
	"testing/synctest"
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
