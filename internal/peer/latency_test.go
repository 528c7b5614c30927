package peer

import (
	"testing"
	"time"
)

func TestHedgeDelayRecoversFromAStallWithFewSamples(t *testing.T) {
	var latency Latency
	now := time.Now()
	for range 100 {
		latency.observe(now, 5*time.Second)
	}
	if actual := latency.getHedgeDelay(now, testHedgeDelay); actual < 5*time.Second {
		t.Errorf("during the stall, the delay is %v; expected over 5s", actual)
	}
	if actual := latency.getHedgeDelay(now.Add(estimateLifetime), testHedgeDelay); actual != testHedgeDelay {
		t.Errorf("without a recent sample, the delay is %v; expected %v", actual, testHedgeDelay)
	}
	for range 6 {
		now = now.Add(10 * time.Second)
		latency.observe(now, 200*time.Millisecond)
	}
	if actual := latency.getHedgeDelay(now, testHedgeDelay); actual < 400*time.Millisecond || actual > 500*time.Millisecond {
		t.Errorf("after six samples of 200ms, the delay is %v; expected 400ms to 500ms", actual)
	}
}
