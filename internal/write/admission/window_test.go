package admission

import (
	"context"
	"runtime"
	"testing"
	"time"
)

// startWaiter queues a push of 10 bytes, and sends its usage to granted once it holds them.
func startWaiter(t *testing.T, w *Window, usage float64, granted chan<- float64) {
	countWaiters := func() int {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return len(w.waiters)
	}
	previousCount := countWaiters()
	go func() {
		if w.Acquire(t.Context(), 10, usage) {
			granted <- usage
		}
	}()
	for countWaiters() == previousCount {
		runtime.Gosched()
	}
}

func TestWindowServesTheLowestUsageFirst(t *testing.T) {
	w, granted := NewWindow(10), make(chan float64, 3)
	if !w.TryAcquire(1000) || w.TryAcquire(1) {
		t.Fatal("expected an empty window to take a push of any size, and then no other")
	}
	for _, usage := range []float64{9, 2, 5} {
		startWaiter(t, w, usage, granted)
	}
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	if w.Acquire(expired, 10, 1) {
		t.Error("a canceled push acquired a full window")
	}
	w.Cancel(1000)
	for _, expected := range []float64{2, 5, 9} {
		if actual := <-granted; actual != expected {
			t.Errorf("the usage of the next push is %v; expected %v", actual, expected)
		}
		w.Cancel(10)
	}
	if w.heldBytes != 0 {
		t.Errorf("%d bytes are held at the end; expected 0", w.heldBytes)
	}
}

func TestWindowShrinksOnlyUnderOverload(t *testing.T) {
	for name, test := range map[string]struct {
		latency       time.Duration
		load          float64
		hasWaiter     bool
		expectedLimit int64
	}{
		"fast pushes that wait":       {time.Millisecond, 1, true, 110},
		"fast pushes that never wait": {time.Millisecond, 1, false, 100},
		"slow disks on idle nodes":    {2 * targetLatency, 0.2, true, 110},
		"a saturated path":            {2 * targetLatency, 1, true, 95},
		"very slow pushes":            {2 * maxLatency, 0, true, 95},
	} {
		w := &Window{minBytes: 95, limitBytes: 100, heldBytes: 200}
		if test.hasWaiter {
			startWaiter(t, w, 2, nil)
		}
		w.Release(startTime, 20, test.latency, test.load)
		if w.limitBytes != test.expectedLimit {
			t.Errorf("%s: the limit is %d; expected %d", name, w.limitBytes, test.expectedLimit)
		}
		if actual, expected := w.IsCongested(startTime), test.expectedLimit < 100; actual != expected || w.IsCongested(startTime.Add(congestionLifetime)) {
			t.Errorf("%s: IsCongested is %v; expected %v, and false after %s", name, actual, expected, congestionLifetime)
		}
	}
}

func TestBurstIsDelayedAtOnceAndRefusedLater(t *testing.T) {
	const baseline, step = 4 << 20, 10 * time.Millisecond
	for multiple, expected := range map[int64][2]time.Duration{1: {}, 10: {140 * time.Millisecond, 2580 * time.Millisecond}} {
		var account Account
		var actual [2]time.Duration
		for elapsed := step; elapsed < time.Minute; elapsed += step {
			account.Advance(startTime.Add(elapsed), baseline)
			account.Offer(multiple * baseline / 100)
			account.Charge(multiple * baseline / 100)
			burst := account.GetBurst()
			for index, isSet := range []bool{burst.IsActive, burst.IsAboveBaseline} {
				if isSet && actual[index] == 0 {
					actual[index] = elapsed
				}
			}
		}
		if actual != expected {
			t.Errorf("at %d times the baseline, delays and refusals may start after %v; expected %v", multiple, actual, expected)
		}
	}
}
