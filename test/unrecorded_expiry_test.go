package test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/localcluster"
)

// Each case stores the expired objects again, as a paused writer would, and a rebuild lists them.
func TestLateCopyStaysHiddenAfterDamageOfItsManifest(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	store := cluster.openBucket(t)
	rebuildManifest := func(t *testing.T, tenant string) {
		cluster.runAdmin(t, "rebuild", "manifests/"+tenant, "--confirm").requireExit(0)
	}
	for tenant, testCase := range map[string]struct {
		isCorrupt, isRebuilt bool
		deletedPrefixes      []string
	}{
		"rebuilt":             {isRebuilt: true},
		"corrupt-and-rebuilt": {isCorrupt: true, isRebuilt: true},
		"corrupt":             {isCorrupt: true},
		"missing":             {deletedPrefixes: []string{"manifests/"}},
		"missing-with-marker": {deletedPrefixes: []string{"manifests/", "versions/manifests/"}},
	} {
		t.Run(tenant, func(t *testing.T) {
			client, oldTime := cluster.getClient(t, 0, tenant), baseTime.Add(-10*24*time.Hour)
			requireLines := func(expected ...string) {
				t.Helper()
				requireEqual(t, expected, slices.Sorted(slices.Values(client.queryLines(`{app="a"}`, "since=20d"))))
			}
			imported := newStream(labels{"app": "a"}, oldTime, "imported")
			client.push(imported)
			client.push(newStream(labels{"app": "a"}, oldTime, "expired"), newStream(labels{"app": "a"}, time.Now().Add(-47*time.Hour), "retained"))
			cluster.runAdmin(t, "compact").requireExit(0)
			restoreObjects := saveTenantObjects(t, store, tenant)
			cluster.runAdmin(t, "tenant", "set", tenant, "retention=2d", "--confirm").requireExit(0)
			cluster.compact(t, 0)
			if testCase.isCorrupt {
				requireNoError(t, store.Put(t.Context(), "manifests/"+tenant, []byte("corrupt")))
			}
			for _, prefix := range testCase.deletedPrefixes {
				requireNoError(t, store.Delete(t.Context(), prefix+tenant))
			}
			if testCase.isRebuilt {
				rebuildManifest(t, tenant)
			}
			cluster.runAdmin(t, "tenant", "unset", tenant, "retention").requireExit(0)
			restoreObjects()
			rebuildManifest(t, tenant)
			manifest, err := catalog.NewStore(catalog.Config{Bucket: store}).ReadManifest(t.Context(), tenant)
			requireNoError(t, err)
			requireEqual(t, true, manifest.GetTimeRange().Contains(oldTime.UnixNano()))
			requireLines("retained")
			cluster.runAdmin(t, "tenant", "set", tenant, "retention=40d").requireExit(0)
			cluster.runAdmin(t, "compact").requireExit(0)
			requireLines("retained")
		})
	}
}

func TestLateCopyStaysHiddenAfterARepairOfTheSettings(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	store, client := cluster.openBucket(t), cluster.getClient(t, 0, "acme")
	expired := newStream(labels{"app": "a"}, baseTime.Add(-10*24*time.Hour), "expired")
	client.push(expired, newStream(labels{"app": "a"}, baseTime, "retained"))
	cluster.runAdmin(t, "compact").requireExit(0)
	restoreObjects := saveTenantObjects(t, store, "acme")
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=2d", "--confirm").requireExit(0)
	cluster.compact(t, 0)
	for _, key := range listKeys(t, store, "settings/page-") {
		requireNoError(t, store.Delete(t.Context(), key))
	}
	cluster.runAdmin(t, "repair-settings", "--confirm", "--bucket", cluster.BucketURL, "--bucket-credentials-file", cluster.CredentialsFile).requireExit(0)
	cluster.runAdmin(t, "tenant", "apply-retention", "--confirm").requireExit(0)
	restoreObjects()
	cluster.runAdmin(t, "rebuild", "manifests/acme", "--confirm").requireExit(0)
	requireEqual(t, []string{"retained"}, client.queryLines(`{app="a"}`, "since=20d"))
	client.sendJSONPush(encodeJSONPush(expired)).requireStatus(http.StatusBadRequest)
}

// saveTenantObjects returns a function that stores the current objects of tenant again.
func saveTenantObjects(t *testing.T, store bucket.Bucket, tenant string) (restoreObjects func()) {
	objects := map[string][]byte{}
	for _, key := range listKeys(t, store, "tenants/"+tenant+"/") {
		data, _, err := store.Get(t.Context(), key, "")
		requireNoError(t, err)
		objects[key] = data
	}
	return func() {
		for key, data := range objects {
			requireNoError(t, store.Put(t.Context(), key, data))
		}
	}
}
