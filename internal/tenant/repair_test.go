package tenant

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

const longRetention = 90 * 24 * time.Hour

// createSettings returns a started store whose tenant acme has longRetention.
func createSettings(t *testing.T, mode AuthMode) (*Store, *buckettest.Memory) {
	objects := buckettest.NewMemory()
	store := newTestStore(t, objects, "")
	requireNoError(t, store.Start(t.Context(), mode))
	requireNoError(t, setOverrides(t, store.Registry, "acme", Overrides{Retention: Duration(longRetention)}))
	return store, objects
}

func TestEveryFlippedBitOfTheSettingsIsDetected(t *testing.T) {
	_, objects := createSettings(t, AuthToken)
	for key, content := range readObjects(t, objects, "settings/") {
		for bit := range 8 * len(content) {
			corrupt := bytes.Clone(content)
			corrupt[bit/8] ^= 1 << (bit % 8)
			requireNoError(t, objects.Put(t.Context(), key, corrupt))
			requireError(t, NewRegistry(objects).Verify(t.Context()), status.Unavailable, key)
		}
		requireNoError(t, objects.Put(t.Context(), key, content))
	}
}

func TestRepairReplacesACorruptObject(t *testing.T) {
	for _, prefix := range []string{rootKey, pagePrefix} {
		for _, hasRunningNode := range []bool{true, false} {
			running, objects := createSettings(t, AuthToken)
			for key, content := range readObjects(t, objects, prefix) {
				requireNoError(t, objects.Put(t.Context(), key, content[:len(content)/2]))
			}
			repairing, expected := running.Registry, longRetention
			if !hasRunningNode {
				repairing, expected = NewRegistry(objects), time.Duration(unlimitedRetention)
			}
			requireNoError(t, repairing.RepairSettings(t.Context(), !hasRunningNode))
			actual, err := newTestStore(t, objects, "").ReadRetention(t.Context(), "acme")
			requireNoError(t, err)
			checkEqual(t, expected, actual)
		}
	}
}

func TestRepairTrustsTheHeaderOnlyIfTheNewestRootDoes(t *testing.T) {
	for name, testCase := range map[string]struct {
		prefix     string
		isRestored bool
		expected   AuthMode
	}{
		"deleted root":   {rootKey, false, AuthToken},
		"older settings": {"settings/", true, AuthToken},
		"deleted pages":  {pagePrefix, false, AuthHeader},
	} {
		t.Run(name, func(t *testing.T) {
			store, objects := createSettings(t, AuthHeader)
			var backup map[string][]byte
			if testCase.isRestored {
				backup = readObjects(t, objects, "")
				requireNoError(t, store.SetAuthMode(t.Context(), AuthToken, true))
			}
			restoreObjects(t, objects, testCase.prefix, backup)
			requireNoError(t, NewRegistry(objects).RepairSettings(t.Context(), true))
			auth, err := NewRegistry(objects).ReadAuthStatus(t.Context())
			requireNoError(t, err)
			checkEqual(t, testCase.expected, auth.Mode)
		})
	}
}

func TestRepeatedRepairStillWritesTheCopyOfTheNode(t *testing.T) {
	running, objects := createSettings(t, AuthToken)
	requireNoError(t, objects.Delete(t.Context(), getPageKey(running.Registry, getPageIndex("acme"))))
	objects.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
		if operation == bucket.OperationPutIf {
			return errors.New("outage")
		}
		return apply()
	})
	requireError(t, running.RepairSettings(t.Context(), false), status.Unavailable, "outage")
	objects.SetHook(nil)
	requireNoError(t, running.RepairSettings(t.Context(), false))
	actual, err := newTestStore(t, objects, "").ReadRetention(t.Context(), "acme")
	requireNoError(t, err)
	checkEqual(t, longRetention, actual)
}

func TestRepairAcceptsDamageThatOnlyAWaitingNodeKnows(t *testing.T) {
	store, objects := createSettings(t, AuthToken)
	versionPath, backup := filepath.Join(t.TempDir(), "version"), readObjects(t, objects, "")
	requireNoError(t, store.UseVersionFile(versionPath, "cluster"))
	createToken(t, store.Registry)
	requireNoError(t, store.versionFile.advance(store.content.Load().root.Version))
	restoreObjects(t, objects, "", backup)

	waiting := newTestStore(t, objects, "")
	requireNoError(t, waiting.UseVersionFile(versionPath, "cluster"))
	requireError(t, waiting.Load(t.Context()), status.Unavailable, rootKey)
	requireNoError(t, NewRegistry(objects).RepairSettings(t.Context(), true))
	requireNoError(t, waiting.Load(t.Context()))
}

// A backup copies the marker, the root, and finally the pages.
func TestCopyWithPagesOfLaterVersionsIsCompleted(t *testing.T) {
	for _, hasPagesOfRoot := range []bool{true, false} {
		original, objects := createSettings(t, AuthHeader)
		_, credential := createToken(t, original.Registry)
		copied := readObjects(t, objects, "")
		if !hasPagesOfRoot {
			maps.DeleteFunc(copied, func(key string, _ []byte) bool { return strings.HasPrefix(key, pagePrefix) })
		}
		for baseline := range Quantity(3) {
			requireNoError(t, setOverrides(t, original.Registry, "acme", Overrides{Retention: Duration(longRetention), BaselineBytesPerSecond: 1 + baseline}))
		}
		maps.Copy(copied, readObjects(t, objects, pagePrefix))
		restoreObjects(t, objects, "", copied)

		requireNoError(t, NewRegistry(objects).CompleteCopy(t.Context()))
		restored := newTestStore(t, objects, "")
		requireNoError(t, restored.Start(t.Context(), AuthToken))
		checkEqual(t, AuthHeader, restored.GetAuthMode())
		checkRetentions(t, map[string]string{"acme": "90d", "other": "30d"}, restored)
		_, err := restored.VerifyToken(t.Context(), credential)
		requireNoError(t, err)
	}
}

func TestCopyWithoutAnyVersionOfAPageIsRefused(t *testing.T) {
	_, objects := createSettings(t, AuthToken)
	requireNoError(t, objects.Delete(t.Context(), slices.Min(slices.Collect(maps.Keys(readObjects(t, objects, pagePrefix))))))
	requireError(t, NewRegistry(objects).CompleteCopy(t.Context()), status.Unavailable, "repair-settings")
}

func TestFlippedBitInAVersionFileOrMarkerDamagesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	store, objects := createSettings(t, AuthHeader)
	versionPath := filepath.Join(t.TempDir(), "version")
	requireNoError(t, store.UseVersionFile(versionPath, "cluster"))
	requireNoError(t, store.versionFile.advance(store.content.Load().root.Version))
	file, err := os.ReadFile(versionPath)
	requireNoError(t, err)
	marker := readObjects(t, objects, versionMarkerKey)[versionMarkerKey]
	flipBit := func(content []byte, bit int) []byte {
		corrupt := bytes.Clone(content)
		corrupt[bit/8%len(content)] ^= 1 << (bit % 8)
		return corrupt
	}
	for bit := range 8 * max(len(file), len(marker)) {
		requireNoError(t, os.WriteFile(versionPath, flipBit(file, bit), 0o600))
		requireNoError(t, objects.Put(t.Context(), versionMarkerKey, flipBit(marker, bit)))
		restarted := newTestStore(t, objects, "")
		requireNoError(t, restarted.UseVersionFile(versionPath, "cluster"))
		requireNoError(t, restarted.Load(t.Context()))
		requireNoError(t, restarted.Start(t.Context(), AuthHeader))
	}
}

func TestVersionFileWithoutAChecksumStopsOnlyItsNode(t *testing.T) {
	_, objects := createSettings(t, AuthHeader)
	waiting := newTestStore(t, objects, "")
	requireNoError(t, waiting.UseVersionFile(writeConfigFile(t, `{"format":2,"version":6,"cluster_id":"cluster"}`), "cluster"))
	requireError(t, waiting.Load(t.Context()), status.Unavailable, rootKey)
	requireNoError(t, NewRegistry(objects).Verify(t.Context()))
}

func TestCompletedCopyIgnoresAPageThatItsRootHasDropped(t *testing.T) {
	original, objects := createSettings(t, AuthToken)
	stalePages := readObjects(t, objects, pagePrefix)
	requireNoError(t, original.UpdateOverrides(t.Context(), "acme", true, func(Overrides) (Overrides, error) { return Overrides{}, nil }))
	requireNoError(t, original.update(t.Context(), func(t *transaction) error {
		t.rewritePages()
		return nil
	}))
	requireNoError(t, setOverrides(t, original.Registry, "other", Overrides{MaxLineBytes: 1}))
	copied := readObjects(t, objects, "")
	maps.DeleteFunc(copied, func(key string, _ []byte) bool { return strings.HasPrefix(key, pagePrefix) })
	requireNoError(t, setOverrides(t, original.Registry, "other", Overrides{MaxLineBytes: 2}))
	maps.Copy(copied, stalePages)
	maps.Copy(copied, readObjects(t, objects, pagePrefix))
	restoreObjects(t, objects, "", copied)

	requireNoError(t, NewRegistry(objects).CompleteCopy(t.Context()))
	checkRetentions(t, map[string]string{"acme": "30d"}, newTestStore(t, objects, ""))
}

func TestCopyWithoutRecordedRetentionsExpiresNothingUntilTheyAreApplied(t *testing.T) {
	for _, objects := range []*buckettest.Memory{buckettest.NewMemory(), loadGoldenBucket(t, "v1")} {
		synctest.Test(t, func(t *testing.T) {
			requireNoError(t, objects.Put(t.Context(), ringKey, nil))
			for range 2 {
				isSuspended, err := NewRegistry(objects).SuspendUnrecordedRetentions(t.Context())
				requireNoError(t, err)
				checkEqual(t, true, isSuspended)
			}
			restored := startStore(t, objects, "")
			time.Sleep(time.Minute)
			checkRetentions(t, map[string]string{"other": "199y"}, restored)
			requireError(t, restored.ApplyRetentions(t.Context(), false), status.Conflict, "--confirm")
			requireNoError(t, restored.ApplyRetentions(t.Context(), true))
			checkRetentions(t, map[string]string{"other": "30d"}, restored)

			isSuspended, err := NewRegistry(objects).SuspendUnrecordedRetentions(t.Context())
			requireNoError(t, err)
			checkEqual(t, false, isSuspended)
		})
	}
}

func TestUnconfirmedRepairAdvisesTheOtherNodesFirst(t *testing.T) {
	objects := buckettest.NewMemory()
	outdated, current := NewRegistry(objects), NewRegistry(objects)
	requireNoError(t, setOverrides(t, outdated, "acme", Overrides{MaxLineBytes: 1}))
	requireNoError(t, setOverrides(t, current, "acme", Overrides{MaxLineBytes: 2}))
	requireNoError(t, objects.Delete(t.Context(), rootKey))
	requireError(t, outdated.RepairSettings(t.Context(), false), status.Conflict, "through each node")
	requireNoError(t, current.RepairSettings(t.Context(), false))
}
