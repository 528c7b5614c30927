package wal

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyLastingSlownessRaisesTheMinSyncTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log Log
		for count := 1; count <= syncSampleCount; count++ {
			log.syncTimes.addSample(time.Now().Add(-time.Second))
			if actual, expected := log.GetMinSyncTime(), time.Duration(count/syncSampleCount)*time.Second; actual != expected {
				t.Errorf("after %d slow syncs: expected %s, actual %s", count, expected, actual)
			}
		}
		if time.Sleep(2 * syncSampleLifetime); log.GetMinSyncTime() != 0 {
			t.Error("an idle log still reports slow syncs")
		}
	})
}
