package membership

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPeerIsBlockedWhileItsProbesFailRepeatedly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failures ProbeFailures
		for index, step := range []struct {
			isReached         bool
			delay             time.Duration
			expectedIsBlocked bool
		}{
			{false, 0, false}, {false, probeFailureLifetime, true}, {true, 0, false},
			{false, 0, false}, {false, probeFailureLifetime + 1, false}, {false, 0, false},
		} {
			failures.RecordProbe("a", step.isReached)
			time.Sleep(step.delay)
			if actual := failures.IsBlocked("a"); actual != step.expectedIsBlocked || failures.IsBlocked("b") {
				t.Errorf("step %d: IsBlocked is %t for a, expected %t, and only for a", index, actual, step.expectedIsBlocked)
			}
		}
	})
}
