package tenant

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/status"
)

func readObjects(t *testing.T, objects bucket.Bucket, prefix string) map[string][]byte {
	contents := map[string][]byte{}
	requireNoError(t, objects.List(t.Context(), prefix, func(object bucket.ObjectInfo) (err error) {
		contents[object.Key], _, err = objects.Get(t.Context(), object.Key, "")
		return err
	}))
	return contents
}

// restoreObjects makes the objects under prefix equal to those of backup.
func restoreObjects(t *testing.T, objects bucket.Bucket, prefix string, backup map[string][]byte) {
	for key := range readObjects(t, objects, prefix) {
		requireNoError(t, objects.Delete(t.Context(), key))
	}
	for key, content := range backup {
		if strings.HasPrefix(key, prefix) {
			requireNoError(t, objects.Put(t.Context(), key, content))
		}
	}
}

func createToken(t *testing.T, registry *Registry) (id, credential string) {
	token, credential, err := registry.CreateToken(t.Context(), "acme", []Scope{ScopeRead}, "")
	requireNoError(t, err)
	return token.ID, credential
}

func TestInterruptedChangeIsEqualOnAllNodesAndInTheList(t *testing.T) {
	outcomes := map[bool]int{}
	for requestLimit := range int64(12) {
		synctest.Test(t, func(t *testing.T) {
			objects := buckettest.NewMemory()
			running := startStore(t, objects, "")
			id, credential := createToken(t, running.Registry)
			time.Sleep(time.Second)
			var requestCount atomic.Int64
			objects.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
				if requestCount.Add(1) > requestLimit {
					return errors.New("interrupted")
				}
				return apply()
			})
			revocationErr := NewRegistry(objects).RevokeToken(t.Context(), id)
			objects.SetHook(nil)
			restarted := startStore(t, objects, "")
			time.Sleep(PropagationTime)
			for _, store := range []*Store{running, restarted} {
				_, verificationErr := store.VerifyToken(t.Context(), credential)
				tokens, err := store.ListTokens(t.Context(), "")
				requireNoError(t, err)
				checkEqual(t, revocationErr == nil, verificationErr != nil)
				checkEqual(t, revocationErr == nil, !tokens[0].Revoked.IsZero())
			}
			outcomes[revocationErr == nil]++
			// The next commit deletes whatever the interrupted one left.
			requireNoError(t, running.SetAuthMode(t.Context(), AuthHeader, true))
			checkEqual(t, 2, len(readObjects(t, objects, pagePrefix)))
		})
	}
	checkEqual(t, 2, len(outcomes))
}

func TestReaderSurvivesTheDeletionOfAReplacedPage(t *testing.T) {
	objects := buckettest.NewMemory()
	writer := NewRegistry(objects)
	id, _ := createToken(t, writer)
	objects.SetHook(func(ctx context.Context, _ bucket.Operation, key string, apply func() error) error {
		if key == getPageKey(writer, getPageIndex(id)) {
			objects.SetHook(buckettest.RepeatRequests(nil))
			checkEqual(t, nil, writer.RevokeToken(ctx, id))
		}
		return apply()
	})
	tokens, err := NewRegistry(objects).ListTokens(t.Context(), "")
	requireNoError(t, err)
	checkEqual(t, false, tokens[0].Revoked.IsZero())
}

func TestMissingOrOlderSettingsAreRefusedUntilRepaired(t *testing.T) {
	for name, testCase := range map[string]struct {
		prefix     string
		isRestored bool
		// isOnlyOnDisk is set if no other object shows the damage.
		isOnlyOnDisk bool
	}{
		"deleted root":     {prefix: rootKey},
		"deleted pages":    {prefix: pagePrefix},
		"deleted settings": {prefix: "settings/"},
		"deleted bucket":   {isOnlyOnDisk: true},
		"older root":       {prefix: rootKey, isRestored: true},
		"older pages":      {prefix: pagePrefix, isRestored: true},
		"older settings":   {prefix: "settings/", isRestored: true},
		"older bucket":     {isRestored: true, isOnlyOnDisk: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				objects, versionPath := buckettest.NewMemory(), filepath.Join(t.TempDir(), "version")
				running := newTestStore(t, objects, "")
				requireNoError(t, running.UseVersionFile(versionPath, "cluster"))
				runStore(t, running, new(fakeCluster))
				id, credential := createToken(t, running.Registry)
				var backup map[string][]byte
				if testCase.isRestored {
					backup = readObjects(t, objects, "")
				}
				requireNoError(t, running.RevokeToken(t.Context(), id))
				requireNoError(t, setOverrides(t, running.Registry, "acme", Overrides{Retention: Duration(365 * 24 * time.Hour)}))
				time.Sleep(time.Second)
				synctest.Wait()
				restoreObjects(t, objects, testCase.prefix, backup)

				restarted := newTestStore(t, objects, "")
				if testCase.isOnlyOnDisk {
					requireNoError(t, restarted.UseVersionFile(versionPath, "cluster"))
				}
				damaged := readObjects(t, objects, "settings/")
				requireError(t, restarted.Start(t.Context(), AuthHeader), status.Unavailable, "object settings/")
				requireError(t, running.Verify(t.Context()), status.Unavailable, "object settings/")
				// By now, the running node shows the damage to one with an empty disk.
				time.Sleep(PropagationTime)
				requireError(t, newTestStore(t, objects, "").Start(t.Context(), AuthHeader), status.Unavailable, "object settings/")
				checkEqual(t, damaged, readObjects(t, objects, "settings/"))
				checkEqual(t, 365*24*time.Hour, running.GetLimits("acme").Retention)

				requireNoError(t, running.RepairSettings(t.Context(), false))
				requireNoError(t, restarted.Start(t.Context(), AuthHeader))
				checkEqual(t, AuthToken, restarted.GetAuthMode())
				checkRetentions(t, map[string]string{"acme": "1y", "other": "30d"}, running, restarted)
				_, err := restarted.VerifyToken(t.Context(), credential)
				requireError(t, err, status.Unauthenticated, "revoked")
			})
		})
	}
}

func TestRepairWithoutANodeKeepsThePagesAndSuspendsTheRetention(t *testing.T) {
	for _, directory := range []string{"v1", "v2", "v3"} {
		synctest.Test(t, func(t *testing.T) {
			objects := loadGoldenBucket(t, directory)
			requireError(t, NewRegistry(objects).RepairSettings(t.Context(), true), status.Conflict, "intact")
			requireNoError(t, objects.Delete(t.Context(), rootKey))
			requireError(t, NewRegistry(objects).RepairSettings(t.Context(), false), status.Conflict, "--confirm")
			requireNoError(t, NewRegistry(objects).RepairSettings(t.Context(), true))
			store := startStore(t, objects, "")
			time.Sleep(time.Minute)
			checkEqual(t, 4096, store.GetLimits("acme").MaxLineBytes)
			checkRetentions(t, map[string]string{"acme": unlimitedRetention.String(), "other": unlimitedRetention.String()}, store)
			requireNoError(t, store.ApplyRetentions(t.Context(), true))
			checkRetentions(t, map[string]string{"acme": "1d12h", "other": "30d"}, store)
		})
	}
}
