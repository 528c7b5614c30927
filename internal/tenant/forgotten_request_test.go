package tenant

import (
	"errors"
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/knownbug"
)

func TestDeleteRequestOutlastsATemporaryShorterRetention(t *testing.T) {
	const day = 24 * time.Hour
	store, now := newTestStore(t, buckettest.NewMemory(), ""), requestTime.Add(3*day)
	requireNoError(t, setAcmeRetention(store, 30*day))
	addOpenEndedRequest(t, store, 0)
	requireNoError(t, store.FinishErasure(t.Context(), startErasure(t, store, 2*defaultCancelPeriod)))
	checkEqual(t, 1, len(store.GetRejectingDeletions("acme", now)))
	requireNoError(t, setAcmeRetention(store, day))
	requireNoError(t, store.RemoveExpiredRequests(t.Context(), "acme", now))
	requireNoError(t, setAcmeRetention(store, 30*day))
	knownbug.Expect(t, "A temporary shorter retention forgets delete requests", func() error {
		if len(store.GetRejectingDeletions("acme", now)) == 0 {
			return errors.New("no deletion rejects a resend of the erased entries, which are within the retention")
		}
		return nil
	})
}
