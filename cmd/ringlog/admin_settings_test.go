package main

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/slowtest"
)

const settingsRootKey = "settings/root.json"

// startBucketWithSettings serves the golden settings of version, such as "v2", except for omittedKeys.
func startBucketWithSettings(t *testing.T, version string, omittedKeys ...string) servedBucket {
	store := startBucket(t, filepath.Join(t.TempDir(), "credentials"))
	files := os.DirFS("../../internal/tenant/testdata/" + version)
	keys, _ := fs.Glob(files, "*/*") // The pattern is valid.
	for _, key := range keys {
		content, err := fs.ReadFile(files, key)
		require.NoError(t, err)
		if !slices.Contains(omittedKeys, key) {
			require.NoError(t, store.Put(t.Context(), key, content))
		}
	}
	return store
}

func TestSettingsOfARunningEarlierReleaseAreNotConverted(t *testing.T) {
	slowtest.SkipIfShort(t)
	store := startBucketWithSettings(t, "v2")
	expected, _, err := store.Get(t.Context(), settingsRootKey, "")
	require.NoError(t, err)
	startLeaseRenewal(t, store.Client)
	require.NoError(t, store.runAdmin(t, io.Discard, "token", "list"))
	require.ErrorContains(t, store.runAdmin(t, io.Discard, "token", "revoke", "0123456789abcdef"), "earlier release")
	if actual, _, err := store.Get(t.Context(), settingsRootKey, ""); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("object %s has changed, or the read failed: %v", settingsRootKey, err)
	}
}

func TestRepairDoesNotConvertTheSettingsOfARunningEarlierRelease(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, omittedKeys := range [][]string{{settingsRootKey}, {settingsRootKey, "cluster/settings-version.json"}} {
		store := startBucketWithSettings(t, "v2", omittedKeys...)
		startLeaseRenewal(t, store.Client)
		require.ErrorContains(t, store.runAdmin(t, io.Discard, "repair-settings", "--confirm", "--allow-conversion"), "earlier release run")
	}
}

func TestRunningFirstReleaseGetsNoSettingsOfANewerFormat(t *testing.T) {
	slowtest.SkipIfShort(t)
	store := startBucket(t, filepath.Join(t.TempDir(), "credentials"))
	writeUnboundIdentity(t, store.Client, "ID")
	startLeaseRenewal(t, store.Client)
	require.ErrorContains(t, store.runAdmin(t, io.Discard, "token", "create", "--scope", "operator"), "earlier release")

	require.NoError(t, identity.Rebind(t.Context(), store.Client, "ID"))
	require.NoError(t, store.runAdmin(t, io.Discard, "token", "create", "--scope", "operator"))
}

func TestEarlierReleaseIsDetectedDuringATakeoverOfTheController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, command := buckettest.NewMemory(), newAdminCommand()
		command.SetContext(t.Context())
		command.SetErr(io.Discard)
		takeover := time.AfterFunc(controller.LeaseDuration+controller.LeaseCheckInterval, func() {
			if err := store.Put(t.Context(), ring.LeaseKey, []byte("successor")); err != nil {
				t.Error(err)
			}
		})
		defer takeover.Stop()
		require.ErrorContains(t, checkEarlierReleaseStopped(command, store, 2), "earlier release")
	})
}

func TestRepairDoesNotConvertTheSettingsOfAWaitingEarlierRelease(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// Nodes that wait for the repair write nothing, so this is their bucket.
	store := startBucketWithSettings(t, "v2", settingsRootKey)
	require.ErrorContains(t, store.runAdmin(t, io.Discard, "repair-settings", "--confirm"), "--allow-conversion")
	_, _, err := store.Get(t.Context(), settingsRootKey, "")
	require.ErrorIs(t, err, bucket.ErrNotFound)
	require.NoError(t, store.runAdmin(t, io.Discard, "repair-settings", "--confirm", "--allow-conversion"))
}
