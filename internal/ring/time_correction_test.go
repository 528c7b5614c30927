package ring_test

import (
	"testing"

	"ringlog/internal/ring"
)

func TestTimeCorrectionIsRecordedAgainOnlyForANodeThatUsedItsVersionWithTheOldTime(t *testing.T) {
	state := ring.State{Version: 5}
	for _, step := range []struct {
		observed      ring.TimeCorrection
		expectedCount int
	}{
		{ring.TimeCorrection{Version: 5, From: 500e6, To: 100e6}, 1}, {ring.TimeCorrection{Version: 5, From: 502e6, To: 102e6}, 1},
		{ring.TimeCorrection{Version: 6, From: 502e6, To: 102e6}, 2}, {ring.TimeCorrection{Version: 5, From: 500e6, To: 50e6}, 3},
	} {
		if state.AddTimeCorrection(step.observed); len(state.TimeCorrections) != step.expectedCount {
			t.Fatalf("after %+v, expected %d corrections, actual %+v", step.observed, step.expectedCount, state.TimeCorrections)
		}
		state.Version++
	}
}

func TestTimeCorrectionsThatNoLongerFitAreMerged(t *testing.T) {
	var state ring.State
	for number := range int64(100) {
		state.Version++
		state.AddTimeCorrection(ring.TimeCorrection{Version: state.Version, From: 1000 + number, To: number})
	}
	if expected := (ring.TimeCorrection{Version: 85, From: 1084}); len(state.TimeCorrections) != 16 || state.TimeCorrections[0] != expected {
		t.Errorf("expected 16 corrections from %+v on, actual %+v", expected, state.TimeCorrections)
	}
}
