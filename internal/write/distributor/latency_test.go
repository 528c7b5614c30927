package distributor

import (
	"testing"
	"time"
)

func TestTimeoutFollowsTheLatencyAtAnySampleRate(t *testing.T) {
	const minimum, slowLatency = 35 * time.Millisecond, 2 * time.Second
	for _, interval := range []time.Duration{10 * time.Millisecond, time.Second, 10 * time.Second} {
		var estimator latencyEstimator
		now := time.Unix(1000, 0)
		checkEqual(t, minimum, estimator.getTimeout(now, minimum, 0))
		observeForOneMinute := func(latency time.Duration) time.Duration {
			for range time.Minute / interval {
				estimator.observe(now, latency, 0)
				now = now.Add(interval)
			}
			return estimator.getTimeout(now, minimum, 0)
		}
		if timeout := observeForOneMinute(slowLatency); timeout < 3*slowLatency/2 || timeout > 5*slowLatency/2 {
			t.Errorf("with a sample every %s, the timeout is %s; expected about twice %s", interval, timeout, slowLatency)
		}
		checkEqual(t, minimum, estimator.getTimeout(now.Add(estimateLifetime), minimum, 0))
		checkEqual(t, minimum, observeForOneMinute(time.Millisecond))
	}
}
