package tenant

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

const ringKey = "ring/ring.json.gz"

func writeConfigFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "config.yaml")
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// replaceConfigFile returns once every store has applied the consequences.
func replaceConfigFile(t *testing.T, store *Store, content string) {
	requireNoError(t, os.WriteFile(store.config.FilePath, []byte(content), 0o600))
	time.Sleep(2 * PropagationTime)
}

// checkRetentions compares both the retention that deletes and the one that hides, by tenant.
func checkRetentions(t *testing.T, expected map[string]string, stores ...*Store) {
	t.Helper()
	for _, store := range stores {
		actual := map[string]string{}
		for tenant := range expected {
			retention, err := store.ReadRetention(t.Context(), tenant)
			requireNoError(t, err)
			checkEqual(t, retention, store.GetLimits(tenant).Retention)
			actual[tenant] = Duration(retention).String()
		}
		checkEqual(t, expected, actual)
	}
}

func requireError(t *testing.T, err error, expectedCode status.Code, expectedText string) {
	t.Helper()
	if err == nil || status.GetCode(err) != expectedCode || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("expected status %d with %q, actual error %v", expectedCode, expectedText, err)
	}
}

func TestOnlyAConfirmedCommandShortensARetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := buckettest.NewMemory()
		first := startStore(t, objects, "")
		configured := startStore(t, objects, writeConfigFile(t, "limits: {retention: 1y}\ntenants: {acme: {retention: 90d}, audit: {retention: 2y}}"))
		last := startStore(t, objects, "")
		expected := map[string]string{"acme": "90d", "audit": "2y", "other": "1y"}
		checkRetentions(t, expected, first, configured, last)
		for _, content := range []string{"", "# comment", "limits: {retention: 1d}\ntenants: {acme: {retention: 1h}, other: {retention: 1h}}"} {
			replaceConfigFile(t, configured, content)
			checkRetentions(t, expected, first, configured, last)
		}
		checkEqual(t, 4.0, testutil.ToFloat64(configured.unappliedRetentions))
		setRetention := func(Overrides) (Overrides, error) { return Overrides{Retention: Duration(60 * 24 * time.Hour)}, nil }
		requireError(t, last.UpdateOverrides(t.Context(), "audit", false, setRetention), status.Conflict, "from 2y to 60d")
		requireError(t, configured.ApplyRetentions(t.Context(), false), status.Conflict, `"audit" from 2y to 1d`)
		checkRetentions(t, expected, first, configured, last)

		requireNoError(t, configured.ApplyRetentions(t.Context(), true))
		time.Sleep(time.Minute)
		checkRetentions(t, map[string]string{"acme": "1h", "audit": "1d", "other": "1h"}, first, configured, last)
	})
}

func TestFileSetsTheRetentionOnlyOfATenantWithoutData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := startStore(t, buckettest.NewMemory(), writeConfigFile(t, "limits: {retention: 10d}"))
		runStore(t, newTestStore(t, store.bucket, store.config.FilePath), new(followerCluster))
		replaceConfigFile(t, store, "")
		replaceConfigFile(t, store, "limits: {retention: 10d}\ntenants: {acme: {retention: 1h}, new: {retention: 1h}}")
		checkRetentions(t, map[string]string{"acme": "10d", "new": "1h"}, store)
	})
}

// hookedCluster has no visible data, and calls beforeResult in HasData.
type hookedCluster struct {
	fakeCluster
	beforeResult func()
}

func (c *hookedCluster) HasData(context.Context, string) (bool, error) {
	c.beforeResult()
	return false, nil
}

func TestFileDoesNotShortenTheRetentionOfHiddenLines(t *testing.T) {
	var streamRetention StreamRetention
	requireNoError(t, streamRetention.setRules([]retentionRule{{Selector: `{a="1"}`, Period: minStreamPeriod}}))
	for name, testCase := range map[string]struct {
		overrides              Overrides
		hasRequest, isCanceled bool
		expected               string
	}{
		"delete request":            {hasRequest: true, expected: "30d"},
		"canceled during the query": {hasRequest: true, isCanceled: true, expected: "30d"},
		"stream retention":          {overrides: Overrides{StreamRetention: streamRetention}, expected: "30d"},
		"unrelated override":        {overrides: Overrides{MaxLineBytes: 7}, expected: "1w"},
	} {
		t.Run(name, func(t *testing.T) {
			store := newTestStore(t, buckettest.NewMemory(), "")
			requireNoError(t, store.Start(t.Context(), AuthToken))
			requireNoError(t, store.UpdateOverrides(t.Context(), "new", true, func(Overrides) (Overrides, error) { return testCase.overrides, nil }))
			var id string
			if testCase.hasRequest {
				id = addRequest(t, store, "new", `{a="1"}`)
			}
			requireNoError(t, store.recordNewTenants(t.Context(), &hookedCluster{beforeResult: func() {
				if testCase.isCanceled {
					requireNoError(t, store.CancelDeleteRequest(t.Context(), "new", id, requestTime, false))
				}
			}}, retentionTable{"new": 7 * day}))
			checkEqual(t, testCase.expected, store.content.Load().getRetention("new").String())
		})
	}
}

func TestNothingExpiresAfterAnUpgradeUntilEveryNodeHasStarted(t *testing.T) {
	for name, objects := range map[string]*buckettest.Memory{"with settings": loadGoldenBucket(t, "v1"), "without": buckettest.NewMemory()} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				requireNoError(t, objects.Put(t.Context(), ringKey, nil))
				cluster := new(fakeCluster)
				cluster.isNodeMissing.Store(true)
				first := runStore(t, newTestStore(t, objects, ""), cluster)
				time.Sleep(time.Hour)
				checkRetentions(t, map[string]string{"other": unlimitedRetention.String()}, first)
				runStore(t, newTestStore(t, objects, writeConfigFile(t, "limits: {retention: 1y}")), cluster)
				cluster.isNodeMissing.Store(false)
				time.Sleep(PropagationTime)
				checkRetentions(t, map[string]string{"other": "1y"}, first)
			})
		})
	}
}

func TestReadRetentionFailsRatherThanUseAnOldValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := buckettest.NewMemory()
		store := startStore(t, objects, writeConfigFile(t, "{}"))
		for _, failing := range []bucket.Operation{bucket.OperationGet, bucket.OperationPutIf} {
			objects.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
				if operation == failing {
					return errors.New("outage")
				}
				return apply()
			})
			_, err := store.ReadRetention(t.Context(), "acme")
			requireError(t, err, status.Unavailable, "outage")
			replaceConfigFile(t, store, "limits: {retention: 1y}")
		}
		objects.SetHook(nil)
		checkRetentions(t, map[string]string{"acme": "1y"}, store)
	})
}

func TestConcurrentStartsCommitOnceOnAThrottlingStore(t *testing.T) {
	slowtest.SkipIfShort(t)
	for nodeCount, tenantCount := range map[int]int{1000: 30, 5: 30_000} {
		synctest.Test(t, func(t *testing.T) {
			file := &File{Tenants: Sections{}}
			for index := range tenantCount {
				file.Tenants[ID(fmt.Sprint("tenant-", index))] = Overrides{Retention: Duration(index+1) * Duration(time.Hour)}
			}
			objects := buckettest.NewMemory()
			throttle := buckettest.ThrottleWrites(time.Now)
			objects.SetHook(func(ctx context.Context, operation bucket.Operation, key string, apply func() error) error {
				time.Sleep(20 * time.Millisecond)
				return throttle(ctx, operation, key, apply)
			})
			start := time.Now()
			var group sync.WaitGroup
			for range nodeCount {
				store := newTestStore(t, objects, "")
				store.file.Store(file)
				group.Go(func() {
					checkEqual(t, nil, store.Start(t.Context(), AuthToken))
					checkEqual(t, uint64(1), store.content.Load().root.Version)
					checkEqual(t, 8*time.Hour, store.GetLimits("tenant-7").Retention)
				})
			}
			group.Wait()
			checkEqual(t, 2, len(readObjects(t, objects, "settings/")))
			if elapsed := time.Since(start); elapsed > PropagationTime {
				t.Errorf("%d nodes started in %s of simulated time; expected at most %s", nodeCount, elapsed, PropagationTime)
			}
		})
	}
}

func TestChangeThatShortensARetentionAfterASuspensionNeedsConfirmation(t *testing.T) {
	for reason, nextOverrides := range map[suspension]Overrides{suspendedByUpgrade: {}, suspendedByRepair: {Retention: Duration(24 * time.Hour)}} {
		store := newTestStore(t, buckettest.NewMemory(), "")
		requireNoError(t, store.Start(t.Context(), AuthToken))
		requireNoError(t, setOverrides(t, store.Registry, "acme", Overrides{Retention: Duration(365 * 24 * time.Hour)}))
		requireNoError(t, store.update(t.Context(), func(t *transaction) error {
			t.root.Value.Suspension = reason
			return nil
		}))
		err := store.UpdateOverrides(t.Context(), "acme", false, func(Overrides) (Overrides, error) { return nextOverrides, nil })
		requireError(t, err, status.Conflict, `"acme" from 1y to `)
	}
}

// followerCluster is the view of a node that is not the owner of the settings.
type followerCluster struct{ fakeCluster }

func (*followerCluster) IsSettingsOwner() bool { return false }

func TestNewTenantGetsTheLongestRetentionOfAnyFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := buckettest.NewMemory()
		owner := startStore(t, objects, writeConfigFile(t, "{}"))
		follower := runStore(t, newTestStore(t, objects, writeConfigFile(t, "{}")), new(followerCluster))
		replaceConfigFile(t, follower, "tenants: {new: {retention: 14d}}")
		replaceConfigFile(t, owner, "tenants: {new: {retention: 14s}}")
		checkRetentions(t, map[string]string{"new": "2w"}, owner, follower)
	})
}

func TestFileOfOneNodeDoesNotSetTheRetentionOfANewTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := startStore(t, buckettest.NewMemory(), writeConfigFile(t, "{}"))
		replaceConfigFile(t, store, "tenants: {new: {retention: 14s}}")
		replaceConfigFile(t, store, "tenants: {new: {retention: 15s}}")
		checkRetentions(t, map[string]string{"new": "30d"}, store)
		checkEqual(t, 1.0, testutil.ToFloat64(store.unappliedRetentions))
	})
}

func TestApplyRetentionsUsesTheFileOnDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := writeConfigFile(t, "limits: {retention: 60d}")
		store := startStore(t, buckettest.NewMemory(), path)
		for content, expectedError := range map[string]string{"limits: {retention: [}": path, "": "is empty"} {
			requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
			requireError(t, store.ApplyRetentions(t.Context(), true), status.Conflict, expectedError)
		}
		requireNoError(t, os.WriteFile(path, []byte("limits: {retention: 7d}"), 0o600))
		requireNoError(t, store.ApplyRetentions(t.Context(), true))
		time.Sleep(time.Minute)
		checkRetentions(t, map[string]string{"acme": "1w"}, store)
	})
}
