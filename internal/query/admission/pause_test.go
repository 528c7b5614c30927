package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

const pauseDuration = 35 * time.Second

func TestPauseCountsAsOneRenewal(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), renewalInterval/2)
	defer cancel()
	var updates []leaseUpdate
	controller := NewController()
	controller.sendUpdate = func(_ context.Context, update leaseUpdate) error {
		updates = append(updates, update)
		return nil
	}
	err := controller.renewLease(ctx, leaseUpdate{Window: windowKey{Tenant: "a", Class: classHeavy}}, time.Now().Add(-pauseDuration))
	if err != nil || len(updates) > 2 || updates[len(updates)-1].IsLate {
		t.Errorf("expected at most one renewal and a release in time after a pause of 35 s, actual %+v and error %v", updates, err)
	}
}

func TestPauseMakesNoSearchLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController()
		sendUpdate, resumeTime := controller.sendUpdate, time.Now().Add(pauseDuration)
		controller.sendUpdate = func(ctx context.Context, update leaseUpdate) error {
			defer func() { time.Sleep(time.Until(resumeTime)) }()
			return sendUpdate(ctx, update)
		}
		for range 2 * graceQueryCount {
			if _, err := controller.Admit(t.Context(), "busy"); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(pauseDuration + time.Millisecond)
		if isRefused(t, controller, "busy") {
			t.Error("expected the admission of a search just after the pause")
		}
		time.Sleep(renewalInterval)
		if !isRefused(t, controller, "busy") {
			t.Error("expected a refusal once the searches have run for 1 s after the pause")
		}
	})
}
