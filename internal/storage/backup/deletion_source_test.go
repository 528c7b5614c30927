package backup

import (
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/tenant"
)

func TestDeletionSourceMustRecordEachCancellation(t *testing.T) {
	t.Parallel()
	cluster, backups, ctx := startCluster(t), startBucket(t), t.Context()
	addRequest := func(objects bucket.Bucket, query string) string {
		store, err := tenant.NewStore(tenant.Config{Bucket: objects})
		requireErrorIs(t, err, nil)
		id, err := store.AddDeleteRequest(ctx, "acme", model.Deletion{Query: query, TimeRange: model.TimeRange{Max: 1}}, time.Now())
		requireErrorIs(t, err, nil)
		return id
	}
	requireErrorIs(t, cluster.createBackup(backups.Client), nil)
	requestID := addRequest(cluster, `{app="a"}`)
	requireErrorIs(t, cluster.createBackup(backups.Client), nil)
	inventory, err := readInventory(ctx, backups, 2)
	requireErrorIs(t, err, nil)
	checkSource := func(source bucket.Bucket, isTrusted bool) error {
		_, err := readLaterDeletions(ctx, source, Newest, inventoryReader{backups, inventory}, isTrusted)
		return err
	}

	branch, descendant := backups.openPath("logs/branch"), backups.openPath("logs/descendant")
	requireErrorIs(t, backups.restoreBackup(branch, RestoreOptions{BackupNumber: 1, UndoesDeletions: true}), nil)
	requireErrorIs(t, tenant.NewRegistry(branch).CancelDeleteRequest(ctx, "acme", addRequest(branch, `{app="b"}`), time.Now(), false), nil)
	requireErrorContains(t, checkSource(branch, false), requestID)
	requireErrorIs(t, checkSource(branch, true), nil)

	requireErrorIs(t, backups.restoreBackup(descendant, RestoreOptions{BackupNumber: 2}), nil)
	requireErrorIs(t, tenant.NewRegistry(descendant).CancelDeleteRequest(ctx, "acme", requestID, time.Now(), false), nil)
	requireErrorIs(t, checkSource(descendant, false), nil)
}

func TestRequestThatARepairHasLostIsNotTakenAsCanceled(t *testing.T) {
	t.Parallel()
	cluster, backups, ctx := startCluster(t), startBucket(t), t.Context()
	addRequest := func() string {
		store, err := tenant.NewStore(tenant.Config{Bucket: cluster})
		requireErrorIs(t, err, nil)
		id, err := store.AddDeleteRequest(ctx, "acme", model.Deletion{Query: `{app="a"}`, TimeRange: model.TimeRange{Max: 1}}, time.Now())
		requireErrorIs(t, err, nil)
		return id
	}
	lostID := addRequest()
	requireErrorIs(t, cluster.createBackup(backups.Client), nil)
	requireErrorIs(t, cluster.List(ctx, "settings/page-", func(info bucket.ObjectInfo) error { return cluster.Delete(ctx, info.Key) }), nil)
	source := tenant.NewRegistry(cluster)
	requireErrorIs(t, source.RepairSettings(ctx, true), nil)
	requireErrorIs(t, source.CancelDeleteRequest(ctx, "acme", addRequest(), time.Now(), false), nil)
	restoreState := func(path string, isTrusted bool) (tenant.State, error) {
		target := backups.openPath(path)
		if err := backups.restoreBackup(target, RestoreOptions{DeletionSource: cluster, IsDeletionSourceTrusted: isTrusted}); err != nil {
			return "", err
		}
		restored := tenant.NewRegistry(target)
		err := restored.Refresh(ctx)
		return restored.GetLifecycle("acme").State, err
	}
	_, err := restoreState("logs/forced", false)
	requireErrorContains(t, err, lostID)
	state, err := restoreState("logs/forced", true)
	requireErrorIs(t, err, nil)
	require.Equal(t, tenant.StateSuspended, state)

	// The deletion of the tenant replaces the request.
	requireErrorIs(t, source.DeleteTenant(ctx, "acme", time.Now(), true), nil)
	state, err = restoreState("logs/deleted", false)
	requireErrorIs(t, err, nil)
	require.Equal(t, tenant.StateDeleted, state)
}

func TestDeletionSourceMustHaveEachExtensionOfARequest(t *testing.T) {
	t.Parallel()
	cluster, backups, ctx, start := startCluster(t), startBucket(t), t.Context(), time.Now()
	store, err := tenant.NewStore(tenant.Config{Bucket: cluster})
	requireErrorIs(t, err, nil)
	for _, now := range []time.Time{start, start.Add(time.Second)} {
		_, err := store.AddDeleteRequest(ctx, "acme", model.Deletion{Query: `{app="a"}`, TimeRange: model.TimeRange{Max: now.UnixNano()}}, now)
		requireErrorIs(t, err, nil)
		requireErrorIs(t, cluster.createBackup(backups.Client), nil)
	}
	branch := backups.openPath("logs/branch")
	requireErrorIs(t, backups.restoreBackup(branch, RestoreOptions{BackupNumber: 1, UndoesDeletions: true}), nil)
	_, _, err = tenant.NewRegistry(branch).CreateToken(ctx, "other", []tenant.Scope{tenant.ScopeRead}, "")
	requireErrorIs(t, err, nil)
	for _, isTrusted := range []bool{false, true} {
		options := RestoreOptions{BackupNumber: 2, DeletionSource: branch, IsDeletionSourceTrusted: isTrusted}
		requireErrorContains(t, backups.restoreBackup(backups.openPath("logs/restored"), options), "ends earlier")
	}
}

func TestDeletionSourceDoesNotReviveARequestWithoutARecordOfItsCancellation(t *testing.T) {
	t.Parallel()
	cluster, backups, ctx, now := startCluster(t), startBucket(t), t.Context(), time.Now()
	addRequest := func(objects bucket.Bucket, tenantID string, created time.Time) string {
		store := require.Value(tenant.NewStore(tenant.Config{Bucket: objects}))
		return require.Value(store.AddDeleteRequest(ctx, tenantID, model.Deletion{Query: `{app="a"}`, TimeRange: model.TimeRange{Max: 1}}, created))
	}
	canceledID := addRequest(cluster, "acme", now)
	requireErrorIs(t, cluster.createBackup(backups.Client), nil)
	original := tenant.NewRegistry(cluster)
	requireErrorIs(t, original.CancelDeleteRequest(ctx, "acme", canceledID, now, false), nil)
	// The repair loses the record of the cancellation.
	requireErrorIs(t, cluster.List(ctx, "settings/page-", func(info bucket.ObjectInfo) error { return cluster.Delete(ctx, info.Key) }), nil)
	original = tenant.NewRegistry(cluster)
	requireErrorIs(t, original.RepairSettings(ctx, true), nil)
	requireErrorIs(t, cluster.createBackup(backups.Client), nil)

	branch := backups.openPath("logs/branch")
	requireErrorIs(t, backups.restoreBackup(branch, RestoreOptions{BackupNumber: 1, UndoesDeletions: true}), nil)
	laterID := addRequest(branch, "other", now.Add(time.Hour))
	target, options := backups.openPath("logs/restored"), RestoreOptions{DeletionSource: branch}
	requireErrorContains(t, backups.restoreBackup(target, options), canceledID)

	options.IsDeletionSourceTrusted = true
	requireErrorIs(t, backups.restoreBackup(target, options), nil)
	restored := tenant.NewRegistry(target)
	requireErrorIs(t, restored.Refresh(ctx), nil)
	require.Equal(t, tenant.StateSuspended, restored.GetLifecycle("acme").State)
	require.Equal(t, 0, len(restored.GetLifecycle("acme").DeleteRequests))
	require.Equal(t, laterID, restored.GetLifecycle("other").DeleteRequests[0].ID)
}

func TestOriginalClusterSuppliesARequestThatItHasCommittedAfterTheBackup(t *testing.T) {
	t.Parallel()
	cluster, backups, ctx, created := startCluster(t), startBucket(t), t.Context(), time.Now().Add(-time.Minute)
	requireErrorIs(t, cluster.createBackup(backups.Client), nil)
	store := require.Value(tenant.NewStore(tenant.Config{Bucket: cluster}))
	id := require.Value(store.AddDeleteRequest(ctx, "acme", model.Deletion{Query: `{app="a"}`, TimeRange: model.TimeRange{Max: 1}}, created))
	target := backups.openPath("logs/restored")
	requireErrorIs(t, backups.restoreBackup(target, RestoreOptions{DeletionSource: cluster}), nil)
	restored := tenant.NewRegistry(target)
	requireErrorIs(t, restored.Refresh(ctx), nil)
	require.Equal(t, id, restored.GetLifecycle("acme").DeleteRequests[0].ID)
}

func TestFormerBucketOfAMoveIsNoDeletionSource(t *testing.T) {
	t.Parallel()
	cluster, backups, ctx := startCluster(t), startBucket(t), t.Context()
	requireErrorIs(t, cluster.createBackup(backups.Client), nil)
	stored, err := identity.ReadStatus(ctx, cluster)
	requireErrorIs(t, err, nil)
	requireErrorIs(t, identity.MarkMoved(ctx, cluster, stored.Binding, bucket.Location{Path: "moved"}), nil)
	target, options := backups.openPath("logs/restored"), RestoreOptions{DeletionSource: cluster}
	requireErrorContains(t, backups.restoreBackup(target, options), "has moved to")
	options.IsDeletionSourceTrusted = true
	requireErrorIs(t, backups.restoreBackup(target, options), nil)
}

func TestExtendedAuditObjectProvesDescent(t *testing.T) {
	earlier := Inventory{Objects: []Entry{{Key: "audit/2027-01-01/A", SHA256: "short"}}}
	for key, expected := range map[string]bool{"audit/2027-01-01/A": true, "audit/2027-01-01/B": false} {
		if actual := hasSharedObject(earlier, Inventory{Objects: []Entry{{Key: key, SHA256: "extended"}}}); actual != expected {
			t.Errorf("hasSharedObject is %t for the key %s; expected %t", actual, key, expected)
		}
	}
}
