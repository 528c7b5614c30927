package backup

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	_ "ringlog/internal/bucket/azure"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/tenant"
)

const secretQuery = `{app="a"} |= "hunter2"`

func (c servedCluster) addRequest(tenantID, query string) (requestID string) {
	store := require.Value(tenant.NewStore(tenant.Config{Bucket: c}))
	deletion := model.Deletion{Query: query, TimeRange: model.TimeRange{Max: 1}}
	return require.Value(store.AddDeleteRequest(c.t.Context(), tenantID, deletion, time.Now()))
}

// deleteSecret adds a request of tenant acme, and processes it.
func (c servedCluster) deleteSecret() {
	ctx := c.t.Context()
	c.addRequest("acme", secretQuery)
	store, err := tenant.NewStore(tenant.Config{Bucket: c})
	require.NoError(c.t, err)
	started, err := store.StartErasure(ctx, time.Now().Add(48*time.Hour))
	require.NoError(c.t, err)
	require.NoError(c.t, store.FinishErasure(ctx, started))
}

func readLifecycle(t *testing.T, store bucket.Bucket) tenant.Lifecycle {
	registry := tenant.NewRegistry(store)
	require.NoError(t, registry.Refresh(t.Context()))
	return registry.GetLifecycle("acme")
}

// sweepAt reports whether an object of the cluster still has the secret after a sweep at now.
func (c servedCluster) sweepAt(now time.Time) (hasSecret bool) {
	registry := tenant.NewRegistry(c)
	require.NoError(c.t, registry.Refresh(c.t.Context()))
	require.NoError(c.t, registry.EraseQueries(c.t.Context(), "acme", registry.GetLifecycle("acme"), now))
	for _, data := range readObjects(c.t, c) {
		hasSecret = hasSecret || strings.Contains(data, "hunter2")
	}
	return hasSecret
}

func startCurrentCluster(t *testing.T) servedCluster {
	cluster := startCluster(t)
	current := ringtest.Modify(t, ringtest.NewRing(t, ringtest.NewNodes(3)), func(state *ring.State) {
		state.ClusterVersion = tenant.QueryErasureFeature.Version
	})
	data, err := current.Encode()
	require.NoError(t, err)
	require.NoError(t, cluster.Put(t.Context(), ring.Key, data))
	return cluster
}

func TestRestoreAppliesTheLatestAvailableDeletionsByDefault(t *testing.T) {
	t.Parallel()
	cluster, backups := startCurrentCluster(t), startBucket(t)
	countRequests := func(options RestoreOptions) int {
		target := startBucketWithCredentials(t, cluster.credentialsFile).Client
		options.BackupNumber = 1
		require.NoError(t, backups.restoreBackup(target, options))
		return len(readLifecycle(t, target).ListIrrevocableDeletions())
	}
	require.NoError(t, cluster.createBackup(backups.Client))
	cluster.deleteSecret()
	require.Equal(t, 1, countRequests(RestoreOptions{}))
	require.Equal(t, 0, countRequests(RestoreOptions{UndoesDeletions: true}))

	// The original is lost, and the newest backup is corrupt.
	require.NoError(t, cluster.createBackup(backups.Client))
	require.NoError(t, backups.Put(t.Context(), formatInventoryKey(3), []byte("corrupt")))
	for key := range readObjects(t, cluster) {
		require.NoError(t, cluster.Delete(t.Context(), key))
	}
	require.Equal(t, 1, countRequests(RestoreOptions{}))
}

func TestRestoreDoesNotDropTheDeletionsOfAnOriginalThatAnswers(t *testing.T) {
	t.Parallel()
	for expectedError, changeOriginal := range map[string]func(cluster servedCluster, requestID string){
		"has moved to": func(cluster servedCluster, _ string) {
			binding := require.Value(identity.ReadStatus(t.Context(), cluster)).Binding
			require.NoError(t, identity.MarkMoved(t.Context(), cluster, binding, bucket.Location{Path: "moved"}))
		},
		// The later cancellations of one tenant evict the record of the first.
		"no record of its cancellation": func(cluster servedCluster, requestID string) {
			for index := range 130 {
				registry := tenant.NewRegistry(cluster)
				require.NoError(t, registry.CancelDeleteRequest(t.Context(), "other", requestID, time.Now(), false))
				requestID = cluster.addRequest("other", fmt.Sprintf(`{app="a%d"}`, index))
			}
		},
	} {
		cluster, backups := startCurrentCluster(t), startBucket(t)
		cluster.addRequest("acme", `{app="before"}`)
		requestID := cluster.addRequest("other", `{app="a"}`)
		require.NoError(t, cluster.createBackup(backups.Client))
		cluster.addRequest("acme", secretQuery)
		changeOriginal(cluster, requestID)

		target := startBucketWithCredentials(t, cluster.credentialsFile).Client
		requireErrorContains(t, backups.restoreBackup(target, RestoreOptions{}), expectedError)
		require.NoError(t, backups.restoreBackup(target, RestoreOptions{IsDeletionSourceTrusted: true}))
		require.Equal(t, 2, len(readLifecycle(t, target).DeleteRequests))
	}
}

func TestRestoreIntoAnotherKindOfStoreNeedsASourceOfDeletions(t *testing.T) {
	t.Parallel()
	cluster, backups := startCurrentCluster(t), startBucket(t)
	require.NoError(t, cluster.createBackup(backups.Client))
	restored := inventoryReader{backups, require.Value(readInventory(t.Context(), backups, Newest))}
	keyPath := filepath.Join(t.TempDir(), "account-key")
	require.NoError(t, os.WriteFile(keyPath, []byte("a2V5"), 0o600))
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	target := require.Value(bucket.Open(bucket.Config{URL: "azblob://logs?endpoint=" + server.URL, CredentialsFile: keyPath}))
	_, err := findLaterDeletions(t.Context(), restored, target, false, newReporter(t))
	requireErrorContains(t, err, "--deletions-from")
	_, err = findLaterDeletions(t.Context(), restored, target, true, newReporter(t))
	require.NoError(t, err)
}

func TestQueryOfAProcessedRequestStaysOnlyWhileABackupNeedsIt(t *testing.T) {
	t.Parallel()
	cluster, backups, ctx, later := startCurrentCluster(t), startBucket(t), t.Context(), time.Now().Add(25*time.Hour)
	require.NoError(t, cluster.createBackup(backups.Client))
	cluster.deleteSecret()
	require.Equal(t, true, cluster.sweepAt(time.Now()))
	require.Equal(t, true, cluster.sweepAt(later))

	// As after a prune and the next backup.
	location, err := backups.ReadLocation(ctx)
	require.NoError(t, err)
	require.NoError(t, tenant.NewRegistry(cluster).RecordBackups(ctx, hashLocation(location), time.Now().Add(time.Hour)))
	require.Equal(t, true, cluster.sweepAt(time.Now().Add(23*time.Hour)))
	require.Equal(t, false, cluster.sweepAt(later))
	lifecycle := readLifecycle(t, cluster)
	require.Equal(t, []int{1, 0}, []int{len(lifecycle.DeleteRequests), len(lifecycle.ListIrrevocableDeletionsWithTimes())})

	// A backup of which the cluster has no record serves none of the deleted lines either.
	target := startBucketWithCredentials(t, cluster.credentialsFile).Client
	require.NoError(t, backups.restoreBackup(target, RestoreOptions{}))
	require.Equal(t, tenant.StateSuspended, readLifecycle(t, target).State)
}
