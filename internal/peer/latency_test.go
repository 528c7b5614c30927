package peer

import (
	"testing"
	"time"
)

func TestTimeoutFollowsTheLatencyAtAnySampleRate(t *testing.T) {
	const minimum, slowLatency = 35 * time.Millisecond, 2 * time.Second
	for _, interval := range []time.Duration{10 * time.Millisecond, time.Second, 10 * time.Second} {
		var estimator Latency
		now := time.Unix(1000, 0)
		checkEqual(t, minimum, estimator.GetHedgeDelay(now, minimum))
		observeForOneMinute := func(latency time.Duration) time.Duration {
			for range time.Minute / interval {
				estimator.AddSample(now, latency)
				now = now.Add(interval)
			}
			return estimator.GetHedgeDelay(now, minimum)
		}
		if timeout := observeForOneMinute(slowLatency); timeout < 3*slowLatency/2 || timeout > 5*slowLatency/2 {
			t.Errorf("with a sample every %s, the timeout is %s; expected about twice %s", interval, timeout, slowLatency)
		}
		checkEqual(t, minimum, estimator.GetHedgeDelay(now.Add(estimateLifetime), minimum))
		checkEqual(t, minimum, observeForOneMinute(time.Millisecond))
	}
}

func checkEqual(t *testing.T, expected, actual time.Duration) {
	t.Helper()
	if actual != expected {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
}
