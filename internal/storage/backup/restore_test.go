package backup

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"ringlog/internal/bench/objstore/objstoretest"
	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/catalog"
	"ringlog/internal/storage/verify"
	"ringlog/internal/tenant"
)

// servedBucket is a bucket with a location, which an identity needs.
type servedBucket struct {
	*bucket.Client
	t                         *testing.T
	endpoint, credentialsFile string
	// remainingWrites is the number of further writes that the store accepts.
	remainingWrites atomic.Int64
	// beforeWrite, if set, is called with the path of each write.
	beforeWrite atomic.Pointer[func(path string)]
}

func startBucket(t *testing.T) *servedBucket {
	return startBucketWithCredentials(t, filepath.Join(t.TempDir(), "credentials"))
}

func startBucketWithCredentials(t *testing.T, credentialsFile string) *servedBucket {
	if testing.Short() {
		t.Skip("each write to the object store is synced")
	}
	b := &servedBucket{t: t, credentialsFile: credentialsFile}
	b.remainingWrites.Store(math.MaxInt64)
	handler := objstoretest.NewHandler(t, b.credentialsFile)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			if b.remainingWrites.Add(-1) < 0 {
				writer.Header().Set("Content-Type", "application/xml")
				writer.WriteHeader(http.StatusForbidden)
				fmt.Fprint(writer, "<Error><Code>AccessDenied</Code></Error>")
				return
			}
			if beforeWrite := b.beforeWrite.Load(); beforeWrite != nil {
				(*beforeWrite)(request.URL.Path)
			}
		}
		handler.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	b.endpoint = server.URL
	b.Client = b.openPath("logs")
	return b
}

func (b *servedBucket) openPath(path string) *bucket.Client {
	client, err := bucket.Open(bucket.Config{URL: bucket.FormatURL(path, b.endpoint), CredentialsFile: b.credentialsFile})
	requireErrorIs(b.t, err, nil)
	return client
}

// loadIdentity performs the step by which each node accepts or refuses the bucket.
func (b *servedBucket) loadIdentity() error {
	_, err := identity.Load(b.t.Context(), b.Client, "")
	return err
}

func (b *servedBucket) requireNoNodeStarts() {
	b.t.Helper()
	requireErrorIs(b.t, b.loadIdentity(), document.ErrDamaged)
	requireErrorIs(b.t, identity.CheckNotMoved(b.t.Context(), b.Client), document.ErrDamaged)
}

func (b *servedBucket) requireUnconfirmedTokens(expected bool) {
	b.t.Helper()
	if root := readObjects(b.t, b)["settings/root.json"]; strings.Contains(root, "tokens_unconfirmed") != expected {
		b.t.Errorf("expected unconfirmed tokens: %t, actual settings %s", expected, root)
	}
}

// interruptAtEachWrite repeats command until it succeeds. Each run fails after as few writes as allow progress.
func (b *servedBucket) interruptAtEachWrite(command func() error) {
	b.t.Helper()
	for writeCount, objectCount := int64(1), 0; writeCount < 50; writeCount++ {
		b.remainingWrites.Store(writeCount)
		err := command()
		if b.remainingWrites.Store(math.MaxInt64); err == nil {
			return
		}
		if count := b.countDistinctObjects(); count > objectCount {
			writeCount, objectCount = 0, count
		}
		if objectCount > 0 {
			b.requireNoNodeStarts()
		}
	}
	b.t.Fatalf("the repetitions make no progress; without a fault, the command returns %v", command())
}

// countDistinctObjects counts the attempts to write one version of a settings page once. Each has a random suffix. It reads no object,
// since a DELETE that the interrupted command has canceled may still apply.
func (b *servedBucket) countDistinctObjects() int {
	names := map[string]bool{}
	requireErrorIs(b.t, b.List(b.t.Context(), "", func(info bucket.ObjectInfo) error {
		if strings.HasPrefix(info.Key, "settings/page-") {
			info.Key = info.Key[:strings.LastIndex(info.Key, "-")]
		}
		names[info.Key] = true
		return nil
	}), nil)
	return len(names)
}

// servedCluster is the bucket of a cluster with some entries and a token.
type servedCluster struct {
	*servedBucket
	lines   *testSource
	tokenID string
}

func startCluster(t *testing.T) servedCluster {
	c := servedCluster{servedBucket: startBucket(t)}
	requireErrorIs(t, c.loadIdentity(), nil)
	token, _, err := tenant.NewRegistry(c).CreateToken(t.Context(), "acme", []tenant.Scope{tenant.ScopeRead}, "")
	requireErrorIs(t, err, nil)
	c.lines, c.tokenID = newTestSource(t, c), token.ID
	c.lines.publishEntries("acme", "other")
	return c
}

func (c servedCluster) createBackup(destination *bucket.Client) error {
	publishLines := func(ctx context.Context, _ string) error { return c.lines.PublishFlushed(ctx, nil) }
	_, err := Create(c.t.Context(), c.Client, destination, publishLines, newReporter(c.t))
	return err
}

func (b *servedBucket) restoreBackup(target *bucket.Client, options RestoreOptions) error {
	_, _, err := Restore(b.t.Context(), b.Client, target, options, newReporter(b.t))
	return err
}

func TestInterruptedRestoreStartsNoNodeAndKeepsItsBackup(t *testing.T) {
	t.Parallel()
	cluster, backups, target := startCluster(t), startBucket(t), startBucket(t)
	cluster.lines.flushEntry("unpublished")
	requireErrorIs(t, cluster.createBackup(backups.Client), nil)
	expectedCount, hasSecondBackup := cluster.lines.entryCount, false
	target.interruptAtEachWrite(func() error {
		if len(readObjects(t, target)) > 0 && !hasSecondBackup {
			hasSecondBackup = true
			backups.remainingWrites.Store(math.MaxInt64)
			cluster.lines.replaceObjects()
			requireErrorIs(t, cluster.createBackup(backups.Client), nil)
			requireErrorContains(t, backups.restoreBackup(target.Client, RestoreOptions{BackupNumber: 2}), "unfinished restore of backup 1")
		}
		backups.remainingWrites.Store(0)
		return backups.restoreBackup(target.Client, RestoreOptions{})
	})
	requireErrorIs(t, target.loadIdentity(), nil)
	requireEntryCount(t, target, expectedCount)
	target.requireUnconfirmedTokens(true)

	restored := readObjects(t, target)
	requireErrorIs(t, backups.restoreBackup(target.Client, RestoreOptions{BackupNumber: 1}), nil)
	requireErrorContains(t, backups.restoreBackup(target.Client, RestoreOptions{BackupNumber: 2}), "not empty")
	requireObjects(t, target, restored)
}

func TestNoNodeStartsOnABackup(t *testing.T) {
	t.Parallel()
	cluster, backups, ctx := startCluster(t), startBucket(t), t.Context()
	requireErrorIs(t, cluster.createBackup(backups.Client), nil)
	expected := readObjects(t, backups)
	_, salvageErr := Salvage(ctx, backups.Client, true, newReporter(t))
	for _, err := range []error{backups.loadIdentity(), identity.Rebind(ctx, backups.Client, "ID"), identity.CheckNotMoved(ctx, backups.Client), salvageErr} {
		requireErrorContains(t, err, "it holds backups")
	}
	requireObjects(t, backups, expected)
	requireErrorIs(t, backups.Delete(ctx, "cluster/id.json"), nil)
	requireErrorIs(t, backups.loadIdentity(), document.ErrDamaged)
}

func TestCommandsWriteToNoBucketInUse(t *testing.T) {
	t.Parallel()
	cluster, other, backups := startCluster(t), startCluster(t), startBucket(t)
	requireErrorIs(t, cluster.createBackup(backups.Client), nil)
	for _, store := range []bucket.Bucket{cluster, other, backups} {
		defer requireObjects(t, store, readObjects(t, store))
	}
	requireErrorContains(t, cluster.createBackup(cluster.Client), "overlaps")
	requireErrorContains(t, cluster.createBackup(cluster.openPath("logs/tenants/acme")), "overlaps")
	requireErrorContains(t, cluster.createBackup(other.Client), "is the bucket of cluster")
	requireErrorContains(t, other.createBackup(backups.Client), "holds the backups of cluster")
	requireErrorContains(t, backups.restoreBackup(cluster.Client, RestoreOptions{}), "not empty")
	requireErrorContains(t, backups.restoreBackup(backups.openPath("logs/objects/1"), RestoreOptions{}), "overlaps")
}

func TestRestoreOmitsNoDamagedObjectSilently(t *testing.T) {
	t.Parallel()
	cluster, backups, target, ctx := startCluster(t), startBucket(t), startBucket(t), t.Context()
	requireErrorIs(t, cluster.createBackup(backups.Client), nil)
	inventory, err := readInventory(ctx, backups, Newest)
	requireErrorIs(t, err, nil)
	dataObject, root := inventory.Objects[0], inventory.Objects[1]

	flipBit(t, backups, dataObject.getStoredKey(), 0)
	flipBit(t, backups, root.getStoredKey(), 0)
	_, err = Verify(ctx, backups, Newest, newReporter(t))
	requireErrorContains(t, err, "2 missing or corrupt objects")
	requireErrorContains(t, backups.restoreBackup(target.Client, RestoreOptions{AllowsDamage: true}), root.getStoredKey())
	flipBit(t, backups, root.getStoredKey(), 0)
	requireErrorContains(t, backups.restoreBackup(target.Client, RestoreOptions{}), dataObject.getStoredKey())
	requireErrorIs(t, backups.Delete(ctx, dataObject.getStoredKey()), nil)
	requireErrorContains(t, backups.restoreBackup(target.Client, RestoreOptions{}), dataObject.getStoredKey())
	target.requireNoNodeStarts()

	requireErrorIs(t, backups.restoreBackup(target.Client, RestoreOptions{AllowsDamage: true}), nil)
	report, err := verify.Run(ctx, catalog.NewStore(catalog.Config{Bucket: target}), verify.Options{})
	if err != nil || report.ProblemCount != 1 || report.DistinctEntries != 1 {
		t.Errorf("expected one missing object and one entry, actual report %+v with error %v", report, err)
	}
}

func TestLaterBackupRepairsAnEarlierOne(t *testing.T) {
	t.Parallel()
	cluster, backups, target, ctx := startCluster(t), startBucket(t), startBucket(t), t.Context()
	requireErrorIs(t, cluster.createBackup(backups.Client), nil)
	expectedCount := cluster.lines.entryCount
	inventory, err := readInventory(ctx, backups, 1)
	requireErrorIs(t, err, nil)
	requireErrorIs(t, backups.Delete(ctx, inventory.Objects[0].getStoredKey()), nil)
	requireErrorIs(t, cluster.createBackup(backups.Client), nil)
	// Only backup 1 needs the new copy after these steps.
	cluster.lines.replaceObjects()
	requireErrorIs(t, cluster.createBackup(backups.Client), nil)
	requireErrorIs(t, backups.Delete(ctx, formatInventoryKey(2)), nil)

	plan, err := PlanPrune(ctx, backups, 2)
	requireErrorIs(t, err, nil)
	requireErrorIs(t, plan.DeleteObjects(ctx), nil)
	_, err = Verify(ctx, backups, 1, newReporter(t))
	requireErrorIs(t, err, nil)
	_, _, err = Restore(ctx, backups.Client, target.Client, RestoreOptions{BackupNumber: 1}, newReporter(t))
	requireErrorIs(t, err, nil)
	requireEntryCount(t, target, expectedCount)
}
