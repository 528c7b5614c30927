package membership

import (
	"testing"
	"time"

	"ringlog/internal/ring"
)

func TestTimeWatcherKeepsTheOldTimeInTheLeaseUntilAStepIsRecorded(t *testing.T) {
	oldTime, newTime := time.Unix(5000, 0), time.Unix(1000, 0)
	for name, observeOldTime := range map[string]func(*timeWatcher){
		"running": func(watcher *timeWatcher) {
			watcher.observeLease(ring.Lease{})
			watcher.observeTime(oldTime, 6)
		},
		"stopped": func(watcher *timeWatcher) { watcher.observeLease(ring.Lease{Time: oldTime.UnixMicro()}) },
	} {
		var watcher timeWatcher
		requireLeaseTime := func(expected time.Time) {
			t.Helper()
			if actual := time.UnixMicro(watcher.stampLease(ring.Lease{}).Time); !actual.Equal(expected) {
				t.Errorf("%s: expected the time %s in the lease, actual %s", name, expected, actual)
			}
		}
		observeOldTime(&watcher)
		requireLeaseTime(oldTime)
		watcher.observeTime(newTime, 7)
		expected := ring.TimeCorrection{Version: 8, From: oldTime.UnixMicro(), To: newTime.UnixMicro()}
		if watcher.unrecorded == nil || *watcher.unrecorded != expected {
			t.Fatalf("%s: expected %+v, actual %+v", name, expected, watcher.unrecorded)
		}
		requireLeaseTime(oldTime)
		watcher.markRecorded(watcher.unrecorded)
		requireLeaseTime(newTime)
		watcher.observeLease(ring.Lease{Time: oldTime.UnixMicro()})
		if watcher.observeTime(newTime.Add(-time.Second), 8); watcher.unrecorded != nil {
			t.Errorf("%s: an old lease and a step of a second gave the correction %+v", name, watcher.unrecorded)
		}
	}
}
