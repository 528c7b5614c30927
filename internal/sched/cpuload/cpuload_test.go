package cpuload

import (
	"testing"
	"time"
)

func TestLoadIsPositiveAndAtMostOneWhileTheProcessSpins(t *testing.T) {
	var meter Meter
	for start := time.Now(); time.Since(start) < 4*minSampleInterval; {
		meter.GetLoad()
	}
	if actual := meter.GetLoad(); !(actual > 0 && actual <= 1) {
		t.Errorf("the load is %v; expected a value above 0 and at most 1", actual)
	}
}
