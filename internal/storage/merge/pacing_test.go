package merge

import (
	"testing"
	"time"
)

func TestPublicationPausesOnlyBesideWritesOnABusyNode(t *testing.T) {
	start := time.Unix(1000, 0)
	pacer := PublishPacer{deadline: start.Add(maxPacedDuration)}
	for _, step := range []struct {
		name       string
		elapsed    time.Duration
		writeCount int64
		load       float64
		expected   bool
	}{
		{"before any write", 0, 0, 1, false},
		{"after a write", time.Second, 1, 1, true},
		{"between writes", time.Second + writeIdleTimeout/2, 1, 1, true},
		{"after the writes end", time.Second + writeIdleTimeout, 1, 1, false},
		{"with idle CPU", time.Minute, 2, maxUnpacedLoad, false},
		{"at the deadline", maxPacedDuration, 3, 1, false},
	} {
		if actual := pacer.shouldPause(start.Add(step.elapsed), step.writeCount, step.load); actual != step.expected {
			t.Errorf("%s: shouldPause is %v; expected %v", step.name, actual, step.expected)
		}
	}
	if new(PublishPacer).shouldPause(start, 1, 1) {
		t.Error("the zero value pauses")
	}
}

func TestPublicationIsPacedNoLongerThanThePrecedingPause(t *testing.T) {
	start := time.Unix(10_000, 0)
	for pause, expected := range map[time.Duration]time.Duration{0: 0, time.Minute: time.Minute, time.Hour: maxPacedDuration} {
		if actual := NewPublishPacer(start, start.Add(-pause)).deadline.Sub(start); actual != expected {
			t.Errorf("after a pause of %s, the pacing lasts %s; expected %s", pause, actual, expected)
		}
	}
}
