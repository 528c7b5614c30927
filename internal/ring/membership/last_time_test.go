package membership

import (
	"testing"
	"time"

	"ringlog/internal/ring"
)

func TestStepAcrossARestartIsFoundWithoutTheLease(t *testing.T) {
	config, oldTime, newTime := Config{DataDirectory: t.TempDir()}, time.Unix(5000, 0), time.Unix(1000, 0)
	expected := ring.TimeCorrection{Version: 8, From: oldTime.UnixMicro(), To: newTime.UnixMicro()}
	// The third process starts after the time has passed oldTime again, and the bucket was unreachable throughout.
	for index, now := range []time.Time{oldTime, newTime, oldTime.Add(time.Hour)} {
		service := New(config)
		service.timeWatcher.observeTime(now, 7)
		if actual := service.GetUnrecordedTimeCorrection(); index > 0 && (actual == nil || *actual != expected) {
			t.Errorf("start %d: expected %+v, actual %+v", index, expected, actual)
		}
		if err := service.writeLastTime(); err != nil {
			t.Fatal(err)
		}
	}
}
