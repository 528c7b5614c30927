package tenant

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// addOpenEndedRequest adds a request whose end is its own time, which is delay after requestTime.
func addOpenEndedRequest(t *testing.T, store *Store, delay time.Duration) string {
	t.Helper()
	now := requestTime.Add(delay)
	id, err := store.AddDeleteRequest(t.Context(), "acme", model.Deletion{Query: `{a="1"}`, TimeRange: model.TimeRange{Max: now.UnixNano()}}, now)
	requireNoError(t, err)
	return id
}

func TestRepeatedRequestWithoutEndIsOneRequest(t *testing.T) {
	store := newTestStore(t, buckettest.NewMemory(), "")
	id := addOpenEndedRequest(t, store, 0)
	// The second repetition is accepted by a node whose clock is behind.
	for _, delay := range []time.Duration{time.Hour, -time.Second} {
		checkEqual(t, id, addOpenEndedRequest(t, store, delay))
		checkEqual(t, requestTime.Add(time.Hour).UnixNano(), store.GetDeletions("acme", getRequestTime).GetTimeRange().Max)
	}
	checkEqual(t, 0, len(startErasure(t, store, defaultCancelPeriod+time.Hour).Tenants))
	requireNoError(t, store.CancelDeleteRequest(t.Context(), "acme", id, requestTime.Add(defaultCancelPeriod+time.Hour), false))
	checkEqual(t, 0, len(store.GetDeletions("acme", getRequestTime)))
}

func TestRepetitionsDelayTheRemovalByAtMostOneCancelPeriod(t *testing.T) {
	store := newTestStore(t, buckettest.NewMemory(), "")
	requireNoError(t, setAcmeRetention(store, 30*24*time.Hour))
	id := addOpenEndedRequest(t, store, 0)
	checkEqual(t, id, addOpenEndedRequest(t, store, defaultCancelPeriod))
	laterID := addOpenEndedRequest(t, store, defaultCancelPeriod+time.Hour)
	checkEqual(t, false, laterID == id)
	checkEqual(t, laterID, addOpenEndedRequest(t, store, defaultCancelPeriod+2*time.Hour))
	started := startErasure(t, store, 2*defaultCancelPeriod+time.Second)
	checkEqual(t, requestTime.Add(defaultCancelPeriod).UnixNano(), started.Tenants["acme"].ListIrrevocableDeletions().GetTimeRange().Max)

	// The request outlasts the retention of the entries that its repetition has added.
	requireNoError(t, store.FinishErasure(t.Context(), started))
	requireNoError(t, store.RemoveExpiredRequests(t.Context(), "acme", requestTime.AddDate(0, 0, 32)))
	checkEqual(t, id, store.GetLifecycle("acme").DeleteRequests[0].ID)
}

func TestCanceledRequestIsRecognizedAfterTheEvictionOfOtherChanges(t *testing.T) {
	store := newTestStore(t, buckettest.NewMemory(), "")
	id := addOpenEndedRequest(t, store, 0)
	requireNoError(t, store.CancelDeleteRequest(t.Context(), "acme", id, requestTime, false))
	requireNoError(t, store.update(t.Context(), func(t *transaction) error {
		for index := range maxRecordedChanges + 1 {
			t.recordChange("acme", strconv.Itoa(index))
		}
		return nil
	}))
	checkEqual(t, true, store.content.Load().hasRecordedChange("acme", canceledSettingPrefix+id))
	now := requestTime.Add(time.Hour)
	isRepetition := func(tenant, query string, start int64, end time.Time) bool {
		request := newDeleteRequest(model.Deletion{Query: query, TimeRange: model.TimeRange{Min: start, Max: end.UnixNano()}}, now, 0)
		return store.content.Load().checkNotRecentlyCanceled(WithoutClientVersion(t.Context()), tenant, request) != nil
	}
	checkEqual(t, []bool{true, true, false, false, false, false}, []bool{
		isRepetition("acme", `{a="1"}`, 0, now), isRepetition("acme", `{a="1"}`, 0, requestTime), isRepetition("acme", `{a="1"}`, 0, now.Add(-time.Minute)),
		isRepetition("acme", `{a="1"}`, 1, now), isRepetition("acme", `{a="2"}`, 0, now), isRepetition("other", `{a="1"}`, 0, now),
	})
}

func TestDelayedRequestDoesNotApplyToTheNextOwner(t *testing.T) {
	store, ctx := newTestStore(t, buckettest.NewMemory(), ""), t.Context()
	addRequest(t, store, "acme", `{a="1"}`)
	addRequestWithVersion := func(version uint64) error {
		_, err := store.AddDeleteRequest(WithBaseVersion(ctx, version), "acme", model.Deletion{Query: `{a="2"}`, TimeRange: model.TimeRange{Max: 1}}, requestTime)
		return err
	}
	arrivalVersion := store.GetVersion()
	requireNoError(t, store.DeleteTenant(ctx, "acme", requestTime, true))
	requireNoError(t, store.FinishErasure(ctx, startErasure(t, store, 0)))
	requireNoError(t, store.ResumeTenant(ctx, "acme", requestTime))
	requireError(t, addRequestWithVersion(arrivalVersion), status.PreconditionFailed, stateSetting)
	requireNoError(t, addRequestWithVersion(store.GetVersion()))
}

func TestRequestWithTheVersionOfItsArrivalUndoesNoLaterCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newTestStore(t, buckettest.NewMemory(), "")
		addRequest := func(arrival time.Time) error {
			deletion := model.Deletion{Query: `{a="1"}`, TimeRange: model.TimeRange{Max: 1}}
			_, err := store.AddDeleteRequest(WithBaseVersion(t.Context(), store.GetVersionAt(arrival)), "acme", deletion, requestTime)
			return err
		}
		id, earlyArrival := addOpenEndedRequest(t, store, 0), time.Now()
		time.Sleep(time.Second)
		requireNoError(t, store.CancelDeleteRequest(t.Context(), "acme", id, requestTime, false))
		requireError(t, addRequest(earlyArrival), status.PreconditionFailed, cancellationSetting)
		for index := range maxRecordedChanges + maxVersionLoads {
			requireNoError(t, store.update(t.Context(), func(t *transaction) error {
				t.recordChange("acme", strconv.Itoa(index))
				return nil
			}))
		}
		requireError(t, addRequest(earlyArrival), status.PreconditionFailed, cancellationSetting)
		requireNoError(t, addRequest(time.Now()))
	})
}

func TestProcessedRequestIsKeptWithTheLongestRetention(t *testing.T) {
	store := newTestStore(t, buckettest.NewMemory(), "")
	requireNoError(t, setAcmeRetention(store, 2562047*time.Hour))
	addOpenEndedRequest(t, store, 0)
	requireNoError(t, store.FinishErasure(t.Context(), startErasure(t, store, defaultCancelPeriod+time.Hour)))
	for _, now := range []time.Time{requestTime.Add(-time.Hour), requestTime.AddDate(1, 0, 0)} {
		requireNoError(t, store.RemoveExpiredRequests(t.Context(), "acme", now))
		checkEqual(t, 1, len(store.GetLifecycle("acme").DeleteRequests))
	}
}
