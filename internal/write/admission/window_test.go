package admission

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/slowtest"
)

const (
	testPushBytes   = 100
	testTargetDelay = 100 * time.Millisecond
)

// offerPushes sends a push every interval for a minute through w, to a server that takes serviceTime for each, one at a
// time, after baseLatency. It returns the sorted latencies of the accepted pushes, without their time in the window.
func offerPushes(t *testing.T, interval, serviceTime, baseLatency time.Duration) (latencies []time.Duration) {
	w := NewWindow(4*testPushBytes, testTargetDelay)
	var running sync.WaitGroup
	server := make(chan struct{}, 1)
	for range time.Minute / interval {
		time.Sleep(interval)
		running.Go(func() {
			request := WindowRequest{Tenant: "a", Bytes: testPushBytes}
			if !w.Acquire(t.Context(), request, 2*time.Second) {
				return
			}
			start := time.Now()
			time.Sleep(baseLatency)
			server <- struct{}{}
			time.Sleep(serviceTime)
			latencies = append(latencies, time.Since(start))
			<-server
			w.RecordLatency(time.Since(start))
			w.Release(request, time.Since(start))
		})
	}
	running.Wait()
	slices.Sort(latencies)
	return latencies
}

func TestWindowKeepsGoodputAndBoundsQueueingUnderOverload(t *testing.T) {
	slowtest.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		const serviceTime = 6 * time.Millisecond
		latencies := offerPushes(t, serviceTime/3, serviceTime, time.Millisecond)
		if len(latencies) < int(time.Minute/serviceTime) || slices.Max(latencies) > 4*testTargetDelay {
			t.Errorf("%d pushes took up to %v; the capacity is %d", len(latencies), slices.Max(latencies), time.Minute/serviceTime)
		}
	})
}

func TestSlowDiskIsNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 20 * time.Millisecond
		if actual := len(offerPushes(t, interval, time.Millisecond, 3*testTargetDelay)); actual != int(time.Minute/interval) {
			t.Errorf("%d of %d pushes were accepted", actual, time.Minute/interval)
		}
	})
}

func TestWindowOrdersWaitersAndLimitsOneTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWindow(testPushBytes, testTargetDelay)
		large, small := WindowRequest{Tenant: "large", Bytes: 100 * testPushBytes}, WindowRequest{Tenant: "small", Bytes: testPushBytes}
		if !w.Acquire(t.Context(), large, 0) || w.Acquire(t.Context(), large, 0) || !w.Acquire(t.Context(), small, 0) {
			t.Fatal("expected one push of each tenant to be admitted")
		}
		var order []string
		for _, request := range []WindowRequest{{Tenant: "c", Priority: 9}, {Tenant: "a", Priority: 2}, {Tenant: "b", Priority: 2}} {
			request.Bytes = testPushBytes
			go func() {
				w.Acquire(t.Context(), request, time.Hour)
				order = append(order, request.Tenant)
				w.Release(request, 0)
			}()
			synctest.Wait()
		}
		w.Release(small, 0)
		synctest.Wait()
		if expected := []string{"a", "b", "c"}; !slices.Equal(order, expected) {
			t.Errorf("expected the order %v, actual %v", expected, order)
		}
	})
}

func TestOversizedPushesLeaveRoomForOrdinaryOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWindow(4*testPushBytes, testTargetDelay)
		acquire := func(tenant string, byteCount int64) bool {
			return w.Acquire(t.Context(), WindowRequest{Tenant: tenant, Bytes: byteCount}, time.Second)
		}
		if !acquire("large1", 100*testPushBytes) || !acquire("large2", 100*testPushBytes) || acquire("large3", 100*testPushBytes) {
			t.Fatal("expected two oversized pushes to close the window for a third")
		}
		if !acquire("small1", testPushBytes) || acquire("small2", testPushBytes) {
			t.Fatal("expected ordinary pushes to get a quarter of the window")
		}
		time.AfterFunc(time.Millisecond, func() { w.Release(WindowRequest{Tenant: "small1", Bytes: testPushBytes}, 0) })
		if !acquire("small2", testPushBytes) {
			t.Error("expected a waiting ordinary push to follow the released one")
		}
	})
}
