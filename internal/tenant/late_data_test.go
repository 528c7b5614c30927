package tenant

import (
	"testing"

	"ringlog/internal/bucket/buckettest"
)

func TestRunningPassDoesNotFinishARequestThatIsDueAgain(t *testing.T) {
	store, ctx := newTestStore(t, buckettest.NewMemory(), ""), t.Context()
	addOpenEndedRequest(t, store, 0)
	requireNoError(t, store.FinishErasure(ctx, startErasure(t, store, 2*defaultCancelPeriod)))
	addOpenEndedRequest(t, store, 2*defaultCancelPeriod)
	started := startErasure(t, store, 4*defaultCancelPeriod)
	requireNoError(t, store.RepeatErasure(ctx, "acme"))
	requireNoError(t, store.FinishErasure(ctx, started))
	checkEqual(t, 1, store.CountDueRequests(requestTime)["acme"])
}
