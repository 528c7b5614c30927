package distributor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ringlog/internal/push"
	"ringlog/internal/status"
)

const (
	// minBurstWindowBytes is the least size of the burst window for each core: a few pushes of 100 kB.
	minBurstWindowBytes = 256 << 10
	// A push of a tenant above its baseline is refused after it has waited burstWaitInterval for a congested window.
	burstWaitInterval = time.Second
)

var errOverloaded = &status.Error{Code: status.RateLimited, RetryAfter: time.Second, Cause: errors.New(
	"the cluster is overloaded: the tenants furthest above their baselines are temporarily limited; nothing of this push was stored")}

// routeInWindow is route, within the burst window if the tenant is bursting.
func (d *Distributor) routeInWindow(ctx context.Context, j *pushJob) (push.Rejection, error) {
	byteCount := j.bodyBytes + pushOverheadBytes
	isHeld, err := d.acquireBurstWindow(ctx, j, byteCount)
	if err != nil {
		return push.Rejection{}, err
	}
	start := time.Now()
	rejection, err := d.route(ctx, j)
	if !isHeld {
		return rejection, err
	}
	if now := time.Now(); err == nil || status.GetCode(err) == status.Unavailable || status.GetCode(err) == status.Canceled {
		transferTime := getTransferTime(j.estimateRawBytes())
		d.burstWindow.Release(now, byteCount, now.Sub(start)-transferTime, max(j.load, d.config.GetLoad()))
	} else {
		d.burstWindow.Cancel(byteCount)
	}
	return rejection, err
}

// acquireBurstWindow waits until the push holds byteCount bytes of the window, or its tenant is not bursting.
func (d *Distributor) acquireBurstWindow(ctx context.Context, j *pushJob, byteCount int64) (isHeld bool, err error) {
	for hasWaited := false; ; hasWaited = true {
		burst := d.getBurst(j.state, time.Now())
		switch {
		case !burst.IsActive:
			return false, nil
		case d.burstWindow.TryAcquire(byteCount):
			return true, nil
		case hasWaited && burst.IsAboveBaseline && d.burstWindow.IsCongested(time.Now()):
			d.countBytes(j.state, outcomeRefused, j.estimateRawBytes())
			return false, errOverloaded
		case ctx.Err() != nil:
			return false, newUnavailableError(fmt.Errorf("wait for the earlier pushes of bursting tenants: %w", ctx.Err()))
		}
		if err := d.checkWaiting(j, d.shedder.GetMaxUsage(time.Now())); err != nil {
			return false, err
		}
		start := time.Now()
		waitCtx, cancel := context.WithTimeout(ctx, burstWaitInterval)
		isHeld = d.burstWindow.Acquire(waitCtx, byteCount, burst.Usage)
		cancel()
		if j.burstWaitTime += time.Since(start); isHeld {
			return true, nil
		}
	}
}
