package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/status"
)

func TestConcurrencyLimitCountsTheQueriesOfAllNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner, remote := NewController(), NewController()
		remote.sendUpdate = func(ctx context.Context, update leaseUpdate) error {
			// An acquisition would overtake the release before it.
			time.Sleep(time.Duration(1+10*update.Event) * time.Millisecond)
			return owner.sendUpdate(ctx, update)
		}
		checkQuery := func(controller *Controller, tenant string, duration time.Duration, isAdmitted bool) {
			hasRun := false
			err := controller.RunWithinLimit(t.Context(), tenant, 2, func(context.Context) error {
				hasRun = true
				time.Sleep(duration)
				return nil
			})
			if hasRun != isAdmitted || (err == nil) != isAdmitted || err != nil && status.GetCode(err) != status.RateLimited {
				t.Errorf("tenant %s: expected admission %t, actual %t and %v", tenant, isAdmitted, hasRun, err)
			}
		}
		var group sync.WaitGroup
		group.Go(func() { checkQuery(owner, "acme", time.Hour, true) })
		group.Go(func() { checkQuery(remote, "acme", time.Minute, true) })
		time.Sleep(10 * leaseTimeout)
		checkQuery(owner, "acme", 0, false)
		checkQuery(remote, "acme", 0, false)
		checkQuery(remote, "other", 0, true)
		time.Sleep(time.Minute)
		for _, controller := range []*Controller{remote, owner, remote, remote} {
			checkQuery(controller, "acme", 0, true)
		}
		group.Wait()
	})
}
