package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyExcessPushesAreRefusedEarlyInALastingOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 2400 * time.Millisecond
		window := NewWindow(100, time.Second)
		requireWait := func(isExcess bool, expected time.Duration) {
			t.Helper()
			start := time.Now()
			if window.Acquire(t.Context(), WindowRequest{Tenant: "a", Bytes: 100, IsExcess: isExcess}, timeout); time.Since(start) != expected {
				t.Errorf("with isExcess %t: expected a wait of %s, actual %s", isExcess, expected, time.Since(start))
			}
		}
		requireWait(false, 0)
		requireWait(true, timeout)
		requireWait(true, timeout/4)
		requireWait(false, timeout)
		time.Sleep(overloadDuration)
		requireWait(true, timeout)
	})
}

const (
	modelServiceTime = 10 * time.Millisecond
	modelPushBytes   = 100 << 10
	modelLoadTime    = 30 * time.Second
	modelTimeout     = 3200 * time.Millisecond
)

// windowModel is a Window before a server that stores one push in each modelServiceTime.
type windowModel struct {
	window  *Window
	server  chan struct{}
	running sync.WaitGroup
}

// flowResult counts the pushes of one tenant. The bodies of timeoutCount were uploaded in vain.
type flowResult struct{ storedCount, refusedCount, timeoutCount atomic.Int64 }

func runWindowModel(t *testing.T, test func(*testing.T, *windowModel)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, &windowModel{window: NewBurstWindow(4*modelPushBytes, testTargetDelay), server: make(chan struct{}, 1)})
	})
}

// startFlow offers loadFactor times the capacity for modelLoadTime. The result is complete after m.running.Wait.
func (m *windowModel) startFlow(t *testing.T, request WindowRequest, loadFactor float64, uploadTime time.Duration) *flowResult {
	result, end := &flowResult{}, time.Now().Add(modelLoadTime)
	request.Bytes = modelPushBytes
	sendPush := func() {
		finishUpload, isAdmitted := m.window.AdmitUpload(request)
		if !isAdmitted {
			result.refusedCount.Add(1)
			return
		}
		time.Sleep(uploadTime)
		if finishUpload(); !m.window.Acquire(t.Context(), request, modelTimeout) {
			result.timeoutCount.Add(1)
			return
		}
		start := time.Now()
		m.occupyServer(modelServiceTime)
		m.window.RecordLatency(time.Since(start))
		m.window.Release(request, time.Since(start))
		if time.Now().Before(end) {
			result.storedCount.Add(1)
		}
	}
	m.running.Go(func() {
		for ; time.Now().Before(end); time.Sleep(time.Duration(float64(modelServiceTime) / loadFactor)) {
			m.running.Go(sendPush)
		}
	})
	return result
}

func (m *windowModel) occupyServer(duration time.Duration) {
	m.server <- struct{}{}
	time.Sleep(duration)
	<-m.server
}

var excessRequest = WindowRequest{Tenant: "burst", Priority: 5, IsExcess: true}

func TestOverloadIsRefusedBeforeTheUploadAndKeepsTheGoodput(t *testing.T) {
	for _, test := range []struct {
		request    WindowRequest
		loadFactor float64
		uploadTime time.Duration
	}{
		{excessRequest, 1.1, 0}, {excessRequest, 3, 0}, {excessRequest, 3, 200 * time.Millisecond},
		{excessRequest, 1.5, 600 * time.Millisecond}, {WindowRequest{Tenant: "baseline"}, 1.5, 0},
	} {
		runWindowModel(t, func(t *testing.T, m *windowModel) {
			m.window.isForBursts = test.request.IsExcess
			result := m.startFlow(t, test.request, test.loadFactor, test.uploadTime)
			m.running.Wait()
			capacity := int64((modelLoadTime - test.uploadTime) / modelServiceTime)
			stored, refused, timeouts := result.storedCount.Load(), result.refusedCount.Load(), result.timeoutCount.Load()
			if stored < capacity*95/100 || refused == 0 || timeouts > stored/20 {
				t.Errorf("%+v: %d of %d pushes were stored, %d refused before the upload, and %d after it", test, stored, capacity, refused, timeouts)
			}
		})
	}
}

func TestOverloadRefusesOnlyTheTenantWithTheHighestMultiple(t *testing.T) {
	runWindowModel(t, func(t *testing.T, m *windowModel) {
		m.startFlow(t, excessRequest, 3, 0)
		mild := m.startFlow(t, WindowRequest{Tenant: "mild", Priority: 2, IsExcess: true}, 0.5, 0)
		m.running.Wait()
		if count := mild.refusedCount.Load() + mild.timeoutCount.Load(); count > 0 {
			t.Errorf("%d pushes of the tenant with the lower multiple were refused", count)
		}
	})
}

func TestStallWithinTheCapacityRefusesNothing(t *testing.T) {
	runWindowModel(t, func(t *testing.T, m *windowModel) {
		result := m.startFlow(t, excessRequest, 0.8, 0)
		time.Sleep(5 * time.Second)
		m.occupyServer(1600 * time.Millisecond)
		m.running.Wait()
		if count := result.refusedCount.Load() + result.timeoutCount.Load(); count > 0 {
			t.Errorf("%d pushes were refused", count)
		}
	})
}

func TestSlowExcessYieldsToOnePushUnlessItGetsLessThanItsBaseline(t *testing.T) {
	window := NewBurstWindow(4*modelPushBytes, testTargetDelay)
	request := WindowRequest{Tenant: "burst", Bytes: modelPushBytes, Priority: 5, IsExcess: true}
	checkConcurrency := func(priority float64, latency time.Duration, expected int) {
		t.Helper()
		request.Priority = priority
		for range 10 {
			window.Acquire(t.Context(), request, 0)
			window.Release(request, latency)
		}
		actual := 0
		for ; window.Acquire(t.Context(), request, 0); actual++ {
			defer window.Release(request, 0)
		}
		if actual != expected {
			t.Errorf("at a multiple of %g and a latency of %s, expected %d concurrent pushes, actual %d", priority, latency, expected, actual)
		}
	}
	checkConcurrency(5, time.Second, 1)
	checkConcurrency(0.5, time.Second, 3)
	checkConcurrency(5, testTargetDelay*3/2, 3)
}

func TestRetriesReturnAtTheStoredRate(t *testing.T) {
	const pushesPerSecond = 100
	var schedule RetrySchedule
	now := time.Now()
	for range 10 * pushesPerSecond {
		now = now.Add(time.Second / pushesPerSecond)
		schedule.RecordStored(now, modelPushBytes)
	}
	for index := range 40 * pushesPerSecond {
		expected := time.Duration(index+1) * time.Second / pushesPerSecond
		minDelay, maxDelay := expected*98/100, min(expected*102/100, MaxRetryDelay)
		if expected >= MaxRetryDelay {
			minDelay = MaxRetryDelay / 2
		}
		if actual := schedule.ScheduleRetry(now, modelPushBytes); actual < minDelay || actual > maxDelay {
			t.Fatalf("refusal %d: expected a delay from %s to %s, actual %s", index, minDelay, maxDelay, actual)
		}
	}
}

func TestUploadsFillTheQueueOnlyWhilePushesAreVeryLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, request := NewBurstWindow(4*modelPushBytes, testTargetDelay), excessRequest
		request.Bytes = modelPushBytes
		checkUpload := func(latency time.Duration, expected bool) {
			t.Helper()
			window.Acquire(t.Context(), request, 0)
			window.Release(request, latency)
			if _, actual := window.AdmitUpload(request); actual != expected {
				t.Errorf("after a latency of %s, expected the admission %t, actual %t", latency, expected, actual)
			}
		}
		for range 1000 {
			window.AdmitUpload(request)
		}
		checkUpload(time.Millisecond, true)
		checkUpload(time.Second, false)
		time.Sleep(congestionDuration)
		checkUpload(time.Millisecond, true)
	})
}

func TestOverloadRefusesTheUnsentBodiesFirst(t *testing.T) {
	runWindowModel(t, func(t *testing.T, m *windowModel) {
		request := excessRequest
		m.startFlow(t, request, 2, 0)
		time.Sleep(5 * time.Second)
		request.IsPrefetched = true
		prefetched := m.startFlow(t, request, 0.7, 0)
		m.running.Wait()
		if count := prefetched.refusedCount.Load() + prefetched.timeoutCount.Load(); count > 0 {
			t.Errorf("%d prefetched pushes were refused", count)
		}
	})
}

func TestFluctuatingOverloadKeepsAShortQueue(t *testing.T) {
	runWindowModel(t, func(t *testing.T, m *windowModel) {
		m.window.overloadTime = time.Now().Add(-overloadDuration)
		m.startFlow(t, excessRequest, 1.2, 0)
		maxWaiterCount := 0
		for range modelLoadTime / modelServiceTime {
			time.Sleep(modelServiceTime)
			_, waiterCount := m.window.GetUsage()
			maxWaiterCount = max(maxWaiterCount, waiterCount)
		}
		m.running.Wait()
		if actual := time.Duration(maxWaiterCount) * modelServiceTime; actual > maxQueueTime*7/8 {
			t.Errorf("the queue had %s of work", actual)
		}
	})
}

func TestPushesThatArriveInAPauseOfTheProcessAreAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pauseTime = 20 * time.Second
		window, request := NewBurstWindow(4*modelPushBytes, testTargetDelay), excessRequest
		request.Bytes = modelPushBytes
		window.Acquire(t.Context(), request, 0)
		time.Sleep(pauseTime)
		window.Release(request, pauseTime)
		for index := range 1000 {
			if _, isAdmitted := window.AdmitUpload(request); !isAdmitted {
				t.Fatalf("push %d is refused", index)
			}
		}
	})
}

func TestNodeThatWasUnreadyRefusesNoUploadByItsStaleThroughput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, request := NewBurstWindow(4*modelPushBytes, testTargetDelay), excessRequest
		request.Bytes = modelPushBytes
		checkUploads := func(expected bool) {
			t.Helper()
			window.Acquire(t.Context(), request, 0)
			window.Release(request, time.Second)
			actual := true
			for range 100 {
				_, actual = window.AdmitUpload(request)
			}
			if actual != expected {
				t.Errorf("expected the admission %t, actual %t", expected, actual)
			}
		}
		window.SuspendQueueBound()
		checkUploads(true)
		for range 4 {
			time.Sleep(maxStallTime / 5)
			checkUploads(true)
		}
		time.Sleep(maxStallTime / 5)
		checkUploads(false)
	})
}
