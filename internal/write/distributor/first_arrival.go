package distributor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/push"
	"ringlog/internal/write/admission"
)

const (
	// arrivalWindowBytes bounds the pushes in Config.ResolveArrival, so that each has a connection to the bucket.
	arrivalWindowBytes   = bucket.MaxConnections * pushOverheadBytes
	arrivalWindowTimeout = time.Second
)

// unresolvedArrivalError means that nothing is stored, since the push has a push.Batch.UntimedHash and no pushJob.firstArrival.
type unresolvedArrivalError struct{ untimedHash uint64 }

func (unresolvedArrivalError) Error() string { return "the first arrival of the push is unresolved" }

// getUntimedHash returns 0 unless err wraps an unresolvedArrivalError.
func getUntimedHash(err error) uint64 {
	unresolved, _ := errors.AsType[unresolvedArrivalError](err)
	return unresolved.untimedHash
}

// routeWithFirstArrival is routeInWindow, but resolves the first arrival of a push that needs it. Meanwhile the push holds only its
// body and a part of arrivalWindow, so a slow bucket delays no push that does not need the bucket (I9).
func (d *Distributor) routeWithFirstArrival(ctx context.Context, j *pushJob, burst admission.Burst) (push.Rejection, error) {
	rejection, err := d.routeInWindow(ctx, j, burst)
	untimedHash := getUntimedHash(err)
	if untimedHash == 0 {
		return rejection, err
	}
	if j.firstArrival, err = d.resolveArrival(ctx, j, burst, untimedHash); err != nil {
		d.countUndecoded(j, outcomeFailed)
		return push.Rejection{}, newUnavailableError(fmt.Errorf("store the time of a push with an Idempotency-Key and entries without a timestamp: %w", err))
	}
	return d.routeInWindow(ctx, j, burst)
}

func (d *Distributor) resolveArrival(ctx context.Context, j *pushJob, burst admission.Burst, untimedHash uint64) (int64, error) {
	request := j.newWindowRequest(burst)
	if !d.arrivalWindow.Acquire(ctx, request, arrivalWindowTimeout) {
		return 0, fmt.Errorf("the bucket has not answered for earlier such pushes within %s", arrivalWindowTimeout)
	}
	defer d.arrivalWindow.Release(request, 0)
	return d.config.ResolveArrival(ctx, j.state.id, untimedHash, j.request.Arrival)
}
