package tenant

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

var requestTime = time.Date(2027, 1, 9, 0, 0, 0, 0, time.UTC)

func getRequestTime() time.Time { return requestTime }

func addRequest(t *testing.T, store *Store, tenant, query string) string {
	t.Helper()
	id, err := store.AddDeleteRequest(t.Context(), tenant, model.Deletion{Query: query, TimeRange: model.TimeRange{Min: 1, Max: 1<<60 + 1}}, requestTime)
	requireNoError(t, err)
	return id
}

func startErasure(t *testing.T, store *Store, delay time.Duration) Erasure {
	t.Helper()
	started, err := store.StartErasure(t.Context(), requestTime.Add(delay))
	requireNoError(t, err)
	return started
}

func TestRequestIsCanceledOrRemovedButNotBoth(t *testing.T) {
	objects := buckettest.NewMemory()
	first, second := newTestStore(t, objects, ""), newTestStore(t, objects, "")
	canceled, removed := addRequest(t, first, "acme", `{a="1"}`), addRequest(t, first, "acme", `{a="2"}`)
	checkEqual(t, removed, addRequest(t, second, "acme", `{a="2"}`))
	checkEqual(t, 0, len(startErasure(t, second, defaultCancelPeriod).Tenants))

	late := requestTime.Add(2 * defaultCancelPeriod)
	requireError(t, first.CancelDeleteRequest(t.Context(), "other", canceled, late, true), status.NotFound, canceled)
	requireError(t, first.CancelDeleteRequest(t.Context(), "acme", canceled, late, false), status.InvalidArgument, "force=true")
	requireNoError(t, first.CancelDeleteRequest(t.Context(), "acme", canceled, late, true))
	// Each Store acts on a copy that lacks the other's change.
	started := startErasure(t, second, 2*defaultCancelPeriod)
	checkEqual(t, model.Deletions{{Query: `{a="2"}`, TimeRange: model.TimeRange{Min: 1, Max: 1<<60 + 1}}}, started.Tenants["acme"].ListIrrevocableDeletions())
	requireError(t, first.CancelDeleteRequest(t.Context(), "acme", removed, requestTime, true), status.InvalidArgument, "has begun")

	addRequest(t, first, "acme", `{a="3"}`)
	startErasure(t, first, 2*defaultCancelPeriod)
	requireNoError(t, second.FinishErasure(t.Context(), started))
	requests := second.GetLifecycle("acme").DeleteRequests
	checkEqual(t, []bool{true, false}, []bool{requests[0].IsProcessed, requests[1].IsProcessed})
	requireNoError(t, setAcmeRetention(first, 30*24*time.Hour))
	for _, step := range []struct{ days, expectedCount int }{{30, 2}, {32, 1}} {
		requireNoError(t, first.RemoveExpiredRequests(t.Context(), "acme", requestTime.AddDate(0, 0, step.days)))
		requireNoError(t, first.Refresh(t.Context()))
		checkEqual(t, step.expectedCount, len(first.GetDeletions("acme", getRequestTime)))
	}
}

func TestRequestsOfOtherTenantsLeaveAGuaranteedShare(t *testing.T) {
	store := newTestStore(t, buckettest.NewMemory(), "")
	tryRequest := func(tenant string, size int) error {
		_, err := store.AddDeleteRequest(t.Context(), tenant, model.Deletion{Query: strings.Repeat(" ", size-requestOverheadBytes)}, requestTime)
		return err
	}
	requireError(t, tryRequest("acme", maxTenantRequestBytes+1), status.InvalidArgument, "the limits are")
	for index, pageBytes := 0, 0; pageBytes < maxPageRequestBytes; index++ {
		if tenant := fmt.Sprint("t", index); getPageIndex(tenant) == getPageIndex("acme") {
			requireNoError(t, tryRequest(tenant, maxTenantRequestBytes))
			pageBytes += maxTenantRequestBytes
		}
	}
	requireError(t, tryRequest("acme", guaranteedRequestBytes+1), status.RateLimited, "no room")
	requireNoError(t, tryRequest("acme", guaranteedRequestBytes))
}

func TestDeletedTenantIsRefusedUntilItIsErasedAndResumed(t *testing.T) {
	store, ctx := newTestStore(t, buckettest.NewMemory(), ""), t.Context()
	_, credential, err := store.CreateToken(ctx, "acme", []Scope{ScopeDelete}, "")
	requireNoError(t, err)
	_, otherCredential, err := store.CreateToken(ctx, "other", []Scope{ScopeRead}, "")
	requireNoError(t, err)
	requireNoError(t, setAcmeRetention(store, time.Hour))
	requireError(t, store.DeleteTenant(ctx, "", requestTime, true), status.InvalidArgument, "")
	requireError(t, store.DeleteTenant(ctx, "acme", requestTime, false), status.Conflict, "--confirm")
	requireNoError(t, store.CheckActive("acme"))

	checkEqual(t, time.Time{}, store.GetOwnershipStart("acme"))
	requireNoError(t, store.DeleteTenant(ctx, "acme", requestTime, true))
	checkEqual(t, requestTime.UTC(), store.GetOwnershipStart("acme"))
	requireNoError(t, store.SuspendTenant(ctx, "acme"))
	requireError(t, store.CheckActive("acme"), status.PermissionDenied, "is deleted")
	_, err = store.VerifyToken(ctx, credential)
	requireError(t, err, status.Unauthenticated, "revoked")
	_, err = store.VerifyToken(ctx, otherCredential)
	requireNoError(t, err)
	checkEqual(t, Overrides{}, store.GetOverrides("acme"))
	requireError(t, store.ResumeTenant(ctx, "acme", requestTime), status.Conflict, "still being removed")

	requireNoError(t, store.FinishErasure(ctx, startErasure(t, store, 0)))
	requireNoError(t, store.RemoveExpiredRequests(ctx, "acme", requestTime.AddDate(1, 0, 0)))
	requireNoError(t, store.ResumeTenant(ctx, "acme", requestTime.Add(time.Minute)))
	requireNoError(t, store.CheckActive("acme"))
	checkEqual(t, requestTime.Add(time.Minute).UTC(), store.GetOwnershipStart("acme"))
	deletions := store.GetDeletions("acme", getRequestTime)
	checkEqual(t, 2, len(deletions))
	checkEqual(t, requestTime.UnixNano(), deletions[0].TimeRange.Max)
	// A clock that is a second ahead gives the previous owner's last push this arrival, and its timestamps may be 10 minutes later.
	lastArrival := requestTime.Add(time.Minute + time.Second)
	checkEqual(t, true, deletions[1].ArrivalEnd > lastArrival.UnixMicro() && deletions[1].TimeRange.Contains(lastArrival.Add(10*time.Minute).UnixNano()))
	checkEqual(t, deletions[1:], store.GetExpiryDeletions("acme"))
}

func TestOwnerCheckFailsOnlyForVersionsBeforeADeletion(t *testing.T) {
	store, ctx := newTestStore(t, buckettest.NewMemory(), ""), t.Context()
	requireNoError(t, store.SuspendTenant(ctx, "other"))
	version := store.GetVersion()
	requireNoError(t, store.ResumeTenant(ctx, "other", requestTime))
	requireNoError(t, store.DeleteTenant(ctx, "acme", requestTime, true))
	requireNoError(t, store.FinishErasure(ctx, startErasure(t, store, 0)))
	requireNoError(t, store.ResumeTenant(ctx, "acme", requestTime))
	requireError(t, store.CheckOwnerUnchanged("acme", version), status.Unavailable, "may have changed")
	requireNoError(t, store.CheckOwnerUnchanged("acme", store.GetVersion()))
	requireNoError(t, store.CheckOwnerUnchanged("other", version))
}

func TestRestoredSettingsReapplyLaterDeletionsAndCancellations(t *testing.T) {
	objects, copied, ctx := buckettest.NewMemory(), buckettest.NewMemory(), t.Context()
	original := newTestStore(t, objects, "")
	processed := addRequest(t, original, "acme", `{a="1"}`)
	requireNoError(t, original.FinishErasure(ctx, startErasure(t, original, 2*defaultCancelPeriod)))
	canceled := addRequest(t, original, "acme", `{a="2"}`)
	restoreObjects(t, copied, "settings/", readObjects(t, objects, "settings/"))
	requireNoError(t, original.CancelDeleteRequest(ctx, "acme", canceled, requestTime, false))
	later := addRequest(t, original, "acme", `{a="3"}`)
	requireNoError(t, original.DeleteTenant(ctx, "other", requestTime, true))

	laterSettings, restored := readLaterSettings(t, copied, objects), newTestStore(t, copied, "")
	requireNoError(t, restored.RestartDeleteRequests(ctx, requestTime.Add(9*defaultCancelPeriod)))
	requests := startErasure(t, restored, 10*defaultCancelPeriod).Tenants["acme"].DeleteRequests
	checkEqual(t, []bool{true, false}, []bool{requests[0].isRunning(), requests[1].IsIrrevocable})

	requireNoError(t, restored.ReapplyDeletions(ctx, laterSettings))
	requests = restored.GetLifecycle("acme").DeleteRequests
	checkEqual(t, []any{2, processed, later, StateDeleted}, []any{len(requests), requests[0].ID, requests[1].ID, restored.GetLifecycle("other").State})
}

func TestRestoredSettingsDeleteATenantWhoseIDWasReused(t *testing.T) {
	objects, copied, ctx := buckettest.NewMemory(), buckettest.NewMemory(), t.Context()
	original := newTestStore(t, objects, "")
	_, credential, err := original.CreateToken(ctx, "acme", []Scope{ScopeRead}, "")
	requireNoError(t, err)
	restoreObjects(t, copied, "settings/", readObjects(t, objects, "settings/"))
	requireNoError(t, original.DeleteTenant(ctx, "acme", requestTime, true))
	requireNoError(t, original.FinishErasure(ctx, startErasure(t, original, 0)))
	requireNoError(t, original.ResumeTenant(ctx, "acme", requestTime))

	laterSettings, restored := readLaterSettings(t, copied, objects), newTestStore(t, copied, "")
	requireNoError(t, restored.ReapplyDeletions(ctx, laterSettings))
	_, err = restored.VerifyToken(ctx, credential)
	requireError(t, err, status.Unauthenticated, "revoked")
	checkEqual(t, StateDeleted, restored.GetLifecycle("acme").State)
	checkEqual(t, model.AllTime, restored.GetLifecycle("acme").ListIrrevocableDeletions().GetTimeRange())
	requireNoError(t, restored.ResumeTenant(ctx, "acme", requestTime.Add(time.Hour)))
	requireNoError(t, restored.ReapplyDeletions(ctx, laterSettings))
	checkEqual(t, original.GetLifecycle("acme"), restored.GetLifecycle("acme"))
}

const testRules = `[{selector: '{env="dev"}', period: 2d}, {selector: '{team="audit"}', priority: 1, period: 90d}, {selector: '{env=~"d.*"}', period: 1d}]`

func TestStreamRetentionNeedsAConfirmation(t *testing.T) {
	store := newTestStore(t, buckettest.NewMemory(), "")
	rules, err := ParseAssignments([]string{"retention_stream=" + testRules})
	requireNoError(t, err)
	for _, next := range []Overrides{rules, {}, rules} {
		replace := func(Overrides) (Overrides, error) { return next, nil }
		requireError(t, store.UpdateOverrides(t.Context(), "acme", false, replace), status.Conflict, "retention_stream")
		requireNoError(t, store.UpdateOverrides(t.Context(), "acme", true, replace))
	}
	retention, err := store.ReadRetention(t.Context(), "acme")
	requireNoError(t, err)
	checkEqual(t, []time.Duration{90 * 24 * time.Hour, 90 * 24 * time.Hour}, []time.Duration{retention, store.GetLimits("acme").Retention})
	var actual []string
	for _, deletion := range store.GetDeletions("acme", getRequestTime) {
		actual = append(actual, fmt.Sprint(deletion.Query, " ", deletion.ExemptSelectors, requestTime.Sub(time.Unix(0, deletion.TimeRange.Max+1))))
	}
	checkEqual(t, []string{
		`{env=~"d.*"} [{team="audit"}] 24h0m0s`, `{env="dev"} [{team="audit"} {env=~"d.*"}] 48h0m0s`,
		`{} [{team="audit"} {env=~"d.*"} {env="dev"}] 720h0m0s`,
	}, actual)
	if err := store.applyFile([]byte("tenants: {acme: {retention_stream: " + testRules + "}}")); err == nil || !strings.Contains(err.Error(), "--confirm") {
		t.Errorf("a file with retention_stream gave the error %v, expected a refusal", err)
	}
}

func FuzzStreamRetention(f *testing.F) {
	for _, text := range []string{testRules, `[{selector: '{}', period: 1h}]`, `[{selector: '{a="b"} |= "c"', period: 1d, other: 1}]`, "[]"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := ParseAssignments([]string{"retention_stream=" + text})
		if err != nil {
			return
		}
		encoded, err := json.Marshal(parsed)
		requireNoError(t, err)
		var stored Overrides
		requireNoError(t, json.Unmarshal(encoded, &stored))
		checkEqual(t, parsed, stored)
		for _, deletion := range (RetentionPolicy{unlimitedRetention, stored.StreamRetention}).ListDeletions(requestTime) {
			if deletion.TimeRange.Max > requestTime.Add(-time.Duration(minStreamPeriod)).UnixNano() {
				t.Fatalf("%+v selects entries of the last day", deletion)
			}
		}
	})
}

func TestRemovalIsRefusedAfterAnotherNodeHasShortenedItsDeletions(t *testing.T) {
	objects, ctx := buckettest.NewMemory(), t.Context()
	purger, other := newTestStore(t, objects, ""), newTestStore(t, objects, "")
	rules, err := ParseAssignments([]string{"retention_stream=" + testRules})
	requireNoError(t, err)
	requireNoError(t, other.UpdateOverrides(ctx, "acme", true, func(Overrides) (Overrides, error) { return rules, nil }))
	addRequest(t, other, "acme", `{cancelable="1"}`)
	requireNoError(t, other.DeleteTenant(ctx, "deleted", requestTime, true))
	requireNoError(t, other.FinishErasure(ctx, startErasure(t, other, 0)))
	for tenant, shorten := range map[string]func() error{
		"acme":    func() error { return setAcmeRetention(other, 1000*time.Hour) },
		"deleted": func() error { return other.ResumeTenant(ctx, "deleted", requestTime) },
	} {
		deletions, checkUnchanged, err := purger.ReadRemovableDeletions(ctx, tenant, requestTime)
		requireNoError(t, err)
		checkEqual(t, map[string]int{"acme": 3, "deleted": 1}[tenant], len(deletions))
		requireNoError(t, checkUnchanged(ctx))
		requireNoError(t, shorten())
		requireError(t, checkUnchanged(ctx), status.Internal, "refusing to drop")
	}
}
