package admission

import (
	"context"
	"math/rand/v2"
	"time"

	"ringlog/internal/status"
	"ringlog/internal/wait"
)

// RunWithinLimit calls execute, unless maxCount calls for tenant are running in the cluster. Unlike Admit, it always asks the
// owner first, and waits for the release, so that a client's next query does not count its previous one. The refusal of an owner
// that is slow cancels the context of execute.
func (c *Controller) RunWithinLimit(ctx context.Context, tenant string, maxCount int, execute func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	admitted, released := make(chan struct{}), make(chan struct{})
	defer func() {
		cancel(nil)
		wait.SleepInterruptibly(context.Background(), maxDecisionWait, released)
	}()
	go func() {
		defer close(released)
		update := leaseUpdate{Window: windowKey{Tenant: tenant, Class: classLimited}, ID: rand.Uint64(), CoordinatorID: c.id, MaxCount: maxCount}
		refusal := c.notifyOwner(update)
		if refusal == nil {
			close(admitted)
			refusal = c.renewLease(ctx, update, time.Now())
		}
		cancel(refusal)
	}()
	wait.SleepInterruptibly(ctx, maxDecisionWait, admitted)
	err := ctx.Err()
	if err == nil {
		err = execute(ctx)
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// applyLimitedUpdate is applyUpdate for a window of classLimited.
func (w *window) applyLimitedUpdate(update leaseUpdate, now time.Time) error {
	switch {
	case update.Event == eventRelease:
		delete(w.leases, update.ID)
	case update.Event == eventAcquire && len(w.leases) >= update.MaxCount:
		return status.Errorf(status.RateLimited, "tenant %s has %d running queries, and its max_concurrent_queries is %d; retry later",
			update.Window.Tenant, len(w.leases), update.MaxCount)
	default:
		w.leases[update.ID] = lease{renewalTime: now}
	}
	return nil
}
