package admission

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALaggingTenantOfASaturatedClusterIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var backpressure Backpressure
		lags := map[string]time.Duration{"current": minLag, "behind": (minLag + maxLag) / 2, "far behind": time.Hour}
		for _, step := range []struct {
			name       string
			duration   time.Duration
			isFailing  bool
			saturation float64
			expected   float64
		}{
			{"spare capacity", time.Minute, false, 0.8, 0},
			{"a brief peak", minSaturatedTime / 2, false, 1, 0},
			{"lasting saturation", minSaturatedTime, false, 1, maxRefusedFraction},
			{"the effect of the refusals", time.Second, false, 0.8, maxRefusedFraction},
			{"a bucket outage", time.Second, true, 1, 0},
			{"its catch-up", catchUpTime / 2, false, 1, 0},
			{"saturation after that", catchUpTime, false, 1, maxRefusedFraction},
			{"the end of the overload", time.Second, false, 0.5, 0},
		} {
			for range step.duration / time.Second {
				time.Sleep(time.Second)
				backpressure.Update(lags, step.isFailing, step.saturation)
			}
			for tenant, expected := range map[string]float64{"small": 0, "current": 0, "behind": step.expected / 2, "far behind": step.expected} {
				if actual := backpressure.GetRefusedFraction(tenant); math.Abs(actual-expected) > 1e-9 {
					t.Errorf("%s: tenant %q: expected a refused fraction of %v, actual %v", step.name, tenant, expected, actual)
				}
			}
		}
	})
}
