package admission

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyExcessPushesAreRefusedEarlyInALastingOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 2500 * time.Millisecond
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
		requireWait(true, timeout/5)
		requireWait(false, timeout)
		requireWait(true, timeout)
	})
}
