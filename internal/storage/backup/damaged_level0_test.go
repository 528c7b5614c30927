package backup

import (
	"context"
	"slices"
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/repair"
)

func TestDamagedLevel0ObjectLeavesABackupOfTheOtherTenants(t *testing.T) {
	t.Parallel()
	cluster, backups, target, ctx := startCluster(t), startBucket(t), startBucket(t), t.Context()
	createBackup := func() error {
		_, err := Create(ctx, cluster.Client, backups.Client, func(ctx context.Context, _ string) error {
			return cluster.lines.PublishFlushed(ctx, nil)
		}, newReporter(t))
		return err
	}
	requireErrorIs(t, createBackup(), nil)
	key := catalog.Level0Key(1, cluster.lines.flushEntry("acme").ID)
	requireErrorIs(t, cluster.Put(ctx, key, []byte(readObjects(t, cluster)[key][:4])), nil)
	cluster.lines.flushEntry("other")
	for range 2 {
		err := createBackup()
		requireErrorIs(t, err, compactor.ErrPublicationDamaged)
		requireErrorContains(t, err, key)
		requireErrorContains(t, err, "is incomplete")
	}
	plan, err := PlanPrune(ctx, backups, 1)
	requireErrorIs(t, err, nil)
	if expected := []uint64{1, 3}; !slices.Equal(plan.KeptNumbers, expected) {
		t.Fatalf("the plan keeps the backups %v, expected %v", plan.KeptNumbers, expected)
	}
	_, err = Verify(ctx, backups, Newest, newReporter(t))
	requireErrorContains(t, err, "unpublished")
	requireErrorContains(t, backups.restoreBackup(target.Client, RestoreOptions{}), "unpublished")
	requireErrorIs(t, backups.restoreBackup(target.Client, RestoreOptions{AllowsDamage: true}), nil)
	// Every query fails until RecoverLevel0 has succeeded.
	restored, placeholderKey := newTestSource(t, target), catalog.Level0Key(1, model.ID{Sequence: 1})
	requireErrorContains(t, restored.RecoverLevel0(ctx), placeholderKey)
	placeholder, err := repair.FindDamagedObject(ctx, restored.store, placeholderKey, nil)
	requireErrorIs(t, err, nil)
	requireErrorIs(t, placeholder.Abandon(ctx), nil)
	requireErrorIs(t, restored.RecoverLevel0(ctx), nil)
	requireErrorIs(t, newTestSource(t, target).CompactAll(ctx, 0), nil)
	requireEntryCount(t, target, 3)
}
