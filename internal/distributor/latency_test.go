package distributor

import (
	"testing"
	"time"
)

func TestTimeoutGrowsWithLatencyAndFallsWithoutSamples(t *testing.T) {
	const minimum = 10 * time.Millisecond
	var estimator latencyEstimator
	now := time.Unix(1000, 0)
	checkEqual(t, minimum, estimator.getTimeout(now, minimum, 0))
	estimator.observe(now, 4*time.Second, 0)
	checkEqual(t, 2*time.Second, estimator.getTimeout(now, minimum, 0))
	checkEqual(t, time.Second, estimator.getTimeout(now.Add(latencyHalfLife), minimum, 0))
	checkEqual(t, minimum, estimator.getTimeout(now.Add(time.Minute), minimum, 0))
}
