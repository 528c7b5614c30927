package distributor

import (
	"testing"
	"time"
)

func TestTenantStaysLargeForAMinuteAfterItsRateFalls(t *testing.T) {
	var state tenantState
	now := time.Unix(1, 0)
	for _, step := range []struct {
		delay     time.Duration
		byteCount int64
		expected  bool
	}{
		{0, largeTenantRate / 2, false}, {5 * time.Second, largeTenantRate / 2, false}, {0, largeTenantRate, true},
		{50 * time.Second, 1, true}, {20 * time.Second, 1, false},
	} {
		now = now.Add(step.delay)
		state.limiter.Advance(now, largeTenantRate)
		state.limiter.Charge(step.byteCount)
		if actual := state.classifySize(now); actual != step.expected {
			t.Errorf("after %+v: isLarge is %t", step, actual)
		}
	}
}
