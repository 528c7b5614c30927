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
	settings, err := NewLaterSettings(readRegistry(t, backup), readRegistry(t, later), true, false)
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
		_, err := NewLaterSettings(backup, later, isSameCluster, isDescendant)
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
