package admission

import (
	"context"
	"testing"
	"time"
)

func TestPauseCountsAsOneRenewal(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), renewalInterval/2)
	defer cancel()
	var updates []leaseUpdate
	controller := NewController()
	controller.sendUpdate = func(_ context.Context, update leaseUpdate) error {
		updates = append(updates, update)
		return nil
	}
	err := controller.renewLease(ctx, leaseUpdate{Window: windowKey{Tenant: "a", IsHeavy: true}}, time.Now().Add(-35*time.Second))
	if err != nil || len(updates) > 2 || updates[len(updates)-1].IsLate {
		t.Errorf("expected at most one renewal and a release in time after a pause of 35 s, actual %+v and error %v", updates, err)
	}
}
