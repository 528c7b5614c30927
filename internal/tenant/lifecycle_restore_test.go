package tenant

import (
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/require"
	"ringlog/internal/status"
)

func readRegistry(t *testing.T, objects bucket.Bucket) *Registry {
	t.Helper()
	registry := NewRegistry(objects)
	requireNoError(t, registry.Refresh(t.Context()))
	return registry
}

func copySettings(t *testing.T, objects *buckettest.Memory) *buckettest.Memory {
	t.Helper()
	copied := buckettest.NewMemory()
	restoreObjects(t, copied, "settings/", readObjects(t, objects, "settings/"))
	return copied
}

func readLaterSettings(t *testing.T, backup, later bucket.Bucket) *LaterSettings {
	t.Helper()
	settings, err := NewLaterSettings(readRegistry(t, backup), readRegistry(t, later), time.Time{}, true, false)
	requireNoError(t, err)
	return settings
}

func TestOlderOrUnrelatedSettingsAreNotReapplied(t *testing.T) {
	objects, otherObjects := buckettest.NewMemory(), buckettest.NewMemory()
	original := newTestStore(t, objects, "")
	withoutToken := readRegistry(t, objects)
	createToken(t, original.Registry)
	older := readRegistry(t, objects)
	addRequest(t, original, "acme", `{a="1"}`)
	unrelated := NewRegistry(otherObjects)
	for unrelated.GetVersion() <= original.GetVersion() {
		createToken(t, unrelated)
	}
	check := func(backup, later *Registry, isSameCluster, isDescendant bool) error {
		_, err := NewLaterSettings(backup, later, time.Time{}, isSameCluster, isDescendant)
		return err
	}
	require.ErrorContains(t, check(original.Registry, older, true, false), "older than the backup")
	require.ErrorContains(t, check(original.Registry, older, false, true), "older than the backup")
	require.ErrorContains(t, check(original.Registry, unrelated, false, true), "another cluster")
	require.ErrorContains(t, check(withoutToken, unrelated, false, false), "another cluster")
	requireNoError(t, check(older, original.Registry, false, false))
	requireNoError(t, check(withoutToken, original.Registry, false, true))
}

func TestRestoredSettingsGetLaterRevocations(t *testing.T) {
	objects := buckettest.NewMemory()
	original := newTestStore(t, objects, "")
	revokedID, revokedCredential := createToken(t, original.Registry)
	_, validCredential := createToken(t, original.Registry)
	copied := copySettings(t, objects)
	requireNoError(t, original.RevokeToken(t.Context(), revokedID))

	restored := newTestStore(t, copied, "")
	requireNoError(t, restored.ReapplyDeletions(t.Context(), readLaterSettings(t, copied, objects)))
	_, err := restored.VerifyToken(t.Context(), revokedCredential)
	requireError(t, err, status.Unauthenticated, "revoked")
	_, err = restored.VerifyToken(t.Context(), validCredential)
	requireNoError(t, err)
}

func TestRestoreRestartsALongCancelPeriodWithoutAddingTheAgeOfTheBackup(t *testing.T) {
	const period = 7 * defaultCancelPeriod
	store, restoreTime := newTestStore(t, buckettest.NewMemory(), ""), requestTime.AddDate(1, 0, 0)
	requireNoError(t, store.applyFile([]byte("limits: {delete_request_cancel_period: 7d}")))
	addRequest(t, store, "acme", `{a="1"}`)
	for range 2 {
		requireNoError(t, store.RestartDeleteRequests(t.Context(), restoreTime))
		checkEqual(t, restoreTime.Add(period), store.GetLifecycle("acme").DeleteRequests[0].CancelableUntil)
	}
}

func TestRestoreOverlooksNoForgottenDeletion(t *testing.T) {
	const age = 40 * 24 * time.Hour
	objects, ctx := buckettest.NewMemory(), t.Context()
	original := newTestStore(t, objects, "")
	for _, tenant := range []string{"before", "after"} {
		requireNoError(t, original.UpdateOverrides(ctx, tenant, true, func(Overrides) (Overrides, error) { return ParseAssignments([]string{"retention=30d"}) }))
	}
	cancelableID := addRequest(t, original, "before", `{a="1"}`)
	copied := copySettings(t, objects)
	requireNoError(t, original.CancelDeleteRequest(ctx, "before", addRequest(t, original, "before", `{a="2"}`), requestTime, false))
	addRequest(t, original, "after", `{a="1"}`)
	requireNoError(t, original.DeleteTenant(ctx, "reused", requestTime, true))
	requireNoError(t, original.FinishErasure(ctx, startErasure(t, original, 2*defaultCancelPeriod)))
	requireNoError(t, original.ResumeTenant(ctx, "reused", requestTime))
	for _, tenant := range []string{"before", "after", "reused"} {
		requireNoError(t, original.RemoveExpiredRequests(ctx, tenant, requestTime.Add(age)))
	}

	later, restored := readLaterSettings(t, copied, objects), NewRegistry(copied)
	for tenant, expected := range map[string]bool{"before": false, "after": true, "reused": false, "other": false} {
		if actual := later.MayLackRequest(tenant, age); actual != expected {
			t.Errorf("MayLackRequest(%q) is %t, expected %t", tenant, actual, expected)
		}
	}
	requireNoError(t, restored.ReapplyDeletions(ctx, later))
	checkEqual(t, 0, restored.GetLifecycle("before").findRequest(cancelableID))
	checkEqual(t, StateDeleted, restored.GetLifecycle("reused").State)
}

func TestShorterRetentionOfTheLaterSettingsMayHideAForgottenRequest(t *testing.T) {
	const day = 24 * time.Hour
	objects := buckettest.NewMemory()
	original := newTestStore(t, objects, "")
	requireNoError(t, setAcmeRetention(original, 365*day))
	copied := copySettings(t, objects)
	requireNoError(t, setAcmeRetention(original, 30*day))
	later := readLaterSettings(t, copied, objects)
	checkEqual(t, []bool{false, true}, []bool{later.MayLackRequest("acme", 30*day), later.MayLackRequest("acme", 32*day)})
}

func TestLaterSettingsMustContinueTheDeletionOfATenant(t *testing.T) {
	objects, ctx := buckettest.NewMemory(), t.Context()
	original := newTestStore(t, objects, "")
	var stages []*buckettest.Memory
	for _, now := range []time.Time{requestTime, requestTime.Add(time.Hour)} {
		requireNoError(t, original.DeleteTenant(ctx, "acme", now, true))
		requireNoError(t, original.FinishErasure(ctx, startErasure(t, original, 0)))
		stages = append(stages, copySettings(t, objects))
		requireNoError(t, original.ResumeTenant(ctx, "acme", now))
		stages = append(stages, copySettings(t, objects))
	}
	for sourceIndex, source := range stages {
		// The version does not show the age of a source that has had other changes.
		branch := NewRegistry(copySettings(t, source))
		for branch.GetVersion() <= original.GetVersion() {
			requireNoError(t, branch.SuspendTenant(ctx, "other"))
		}
		for backupIndex, backup := range stages {
			if _, err := NewLaterSettings(readRegistry(t, backup), branch, time.Time{}, true, false); (err != nil) != (sourceIndex < backupIndex) {
				t.Errorf("the source of stage %d for the backup of stage %d: error %v", sourceIndex, backupIndex, err)
			}
		}
	}
}

func TestRestoreAndRepairKeepTheRecordOfACancellation(t *testing.T) {
	objects, ctx := buckettest.NewMemory(), t.Context()
	original := newTestStore(t, objects, "")
	id := addRequest(t, original, "acme", `{a="1"}`)
	backup := copySettings(t, objects)
	requireNoError(t, original.CancelDeleteRequest(ctx, "acme", id, requestTime, false))
	repaired := copySettings(t, objects)
	requireNoError(t, repaired.Delete(ctx, rootKey))
	requireNoError(t, NewRegistry(repaired).RepairSettings(ctx, true))
	source := repaired
	for range 2 {
		later := readLaterSettings(t, backup, source)
		checkEqual(t, 0, len(later.ListUnexplainedRequests()))
		source = copySettings(t, backup)
		requireNoError(t, NewRegistry(source).ReapplyDeletions(ctx, later))
		checkEqual(t, 0, len(readRegistry(t, source).GetLifecycle("acme").DeleteRequests))
	}
}

func TestLaterSettingsMustLackARequestThatTheBackupHasCanceled(t *testing.T) {
	objects := buckettest.NewMemory()
	original := newTestStore(t, objects, "")
	id := addRequest(t, original, "acme", `{a="1"}`)
	branch := NewRegistry(copySettings(t, objects))
	requireNoError(t, original.CancelDeleteRequest(t.Context(), "acme", id, requestTime, false))
	backup := readRegistry(t, objects)
	for branch.GetVersion() < backup.GetVersion() {
		createToken(t, branch)
	}
	_, err := NewLaterSettings(backup, branch, time.Time{}, false, true)
	require.ErrorContains(t, err, "lacks the cancellation of delete request "+id)

	addRequest(t, original, "acme", `{a="1"}`)
	_, err = NewLaterSettings(backup, original.Registry, time.Time{}, true, false)
	requireNoError(t, err)
}
