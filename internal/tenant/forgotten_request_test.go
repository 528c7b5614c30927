package tenant

import (
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
)

func TestDeleteRequestOutlastsATemporaryShorterRetention(t *testing.T) {
	const day = 24 * time.Hour
	for name, setRetention := range map[string]func(*Store, time.Duration) error{
		"override": setAcmeRetention,
		"file": func(store *Store, retention time.Duration) error {
			requireNoError(t, store.applyFile([]byte("limits: {retention: "+Duration(retention).String()+"}")))
			return store.ApplyRetentions(t.Context(), true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, now := newTestStore(t, buckettest.NewMemory(), ""), requestTime.Add(10*day)
			requireNoError(t, setRetention(store, 30*day))
			addOpenEndedRequest(t, store, 0)
			requireNoError(t, store.FinishErasure(t.Context(), startErasure(t, store, 2*defaultCancelPeriod)))
			for _, retention := range []time.Duration{7 * day, day, 30 * day} {
				requireNoError(t, setRetention(store, retention))
				requireNoError(t, store.RemoveExpiredRequests(t.Context(), "acme", now))
			}
			checkEqual(t, 1, len(store.GetRejectingDeletions("acme", now)))
			requireNoError(t, store.RemoveExpiredRequests(t.Context(), "acme", requestTime.Add(32*day)))
			checkEqual(t, 0, len(store.GetRejectingDeletions("acme", now)))
		})
	}
}

func TestPlaceholderRetentionOfACopyDoesNotExtendADeleteRequest(t *testing.T) {
	store := newTestStore(t, buckettest.NewMemory(), "")
	_, err := store.SuspendUnrecordedRetentions(t.Context())
	requireNoError(t, err)
	addOpenEndedRequest(t, store, 0)
	requireNoError(t, store.FinishErasure(t.Context(), startErasure(t, store, 2*defaultCancelPeriod)))
	requireNoError(t, store.ApplyRetentions(t.Context(), true))
	requireNoError(t, store.RemoveExpiredRequests(t.Context(), "acme", requestTime.AddDate(0, 0, 32)))
	checkEqual(t, 0, len(store.GetLifecycle("acme").DeleteRequests))
}
