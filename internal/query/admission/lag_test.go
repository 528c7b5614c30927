package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// countAdmitted starts queryCount searches that run until the test ends, and returns how many are not refused.
func countAdmitted(t *testing.T, controller *Controller, tenant string, queryCount int, rangeLength time.Duration, costBytes int64) (count int) {
	var contexts []context.Context
	for range queryCount {
		ctx, _ := controller.Admit(t.Context(), tenant)
		if PredictCost(ctx, rangeLength, "", "") == nil {
			AddCost(ctx, costBytes)
		}
		contexts = append(contexts, ctx)
	}
	time.Sleep(2 * leaseDelay)
	for _, ctx := range contexts {
		if ctx.Err() == nil {
			count++
		}
	}
	return count
}

func TestLaggingTenantGetsFewScansBesideALateOne(t *testing.T) {
	for _, test := range []struct {
		lagAge        time.Duration
		hasLateScan   bool
		expectedCount int
	}{{0, true, minLimit - 1}, {0, false, 20}, {lagTimeout + renewalInterval, true, 20}} {
		synctest.Test(t, func(t *testing.T) {
			controller := NewController()
			if test.hasLateScan {
				countAdmitted(t, controller, "busy", 1, time.Hour, 2*maxCheapBytes)
				time.Sleep(renewalInterval)
			}
			controller.ReportLag("busy")
			time.Sleep(test.lagAge)
			if count := countAdmitted(t, controller, "busy", 20, time.Hour, 2*maxCheapBytes); count != test.expectedCount {
				t.Errorf("%+v: %d of 20 scans were admitted", test, count)
			}
			if count := countAdmitted(t, controller, "other", 20, time.Hour, 2*maxCheapBytes); count != 20 {
				t.Errorf("%+v: %d of another tenant's 20 scans were admitted", test, count)
			}
		})
	}
}

func TestLateQueriesOfLongRangesRefuseNoSearchForNewLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController()
		for countAdmitted(t, controller, "busy", 4, time.Hour, 0) > 0 {
		}
		if count := countAdmitted(t, controller, "busy", 4, time.Second, 0); count != 4 {
			t.Errorf("%d of 4 searches of 1s were admitted", count)
		}
	})
}
