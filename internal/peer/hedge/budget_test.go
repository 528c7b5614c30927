package hedge

import "testing"

func TestBudgetAllowsATenthOfSlowRequests(t *testing.T) {
	var budget Budget
	hedgeCount := 0
	for range 10_000 {
		if budget.AddRequest(); budget.TrySpend() {
			hedgeCount++
		}
	}
	if expected := 10_000/requestsPerHedge + maxSavedHedges; hedgeCount != expected {
		t.Errorf("%d of 10,000 slow requests were hedged, expected %d", hedgeCount, expected)
	}
}
