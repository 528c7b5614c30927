package compactor

import (
	"context"
	"strings"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
)

func TestUnblockingADrainRepairsOnlyConfirmedDamage(t *testing.T) {
	for _, damage := range []string{"ledger", "section"} {
		t.Run(damage, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				ctx := t.Context()
				requireNoError(t, f.flusher.Publish(ctx, f.flushTenants(1, 3)))
				objects := f.flushTenants(2, 3)
				key, offset := "ledgers/1", int64(5)
				if damage == "section" {
					key, offset = catalog.Level0Key(1, objects[0].ID), objects[0].Sections[1].Offset+40
				}
				restore := f.corruptObject(key, offset)
				replica := f.newCompactor()
				requireErrorNaming(t, replica.Publish(ctx, objects), key)
				_ = f.newCompactor().UnblockDrain(ctx, 1, refuseConfirmation)
				requireErrorNaming(t, replica.Publish(ctx, objects), key)

				f.bucket.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
					if operation == bucket.OperationPut && strings.HasPrefix(key, "level0/deferred/") && !strings.Contains(key, "/tenant-1/") {
						t.Errorf("the committed section %s was deferred", key)
					}
					return apply()
				})
				requireNoError(t, f.newCompactor().UnblockDrain(ctx, 1, nil))
				requireNoError(t, replica.Publish(ctx, objects))
				f.requireQueryable("tenant-0", true)
				f.requireQueryable("tenant-1", damage == "ledger")
				f.requireQueryable("tenant-2", true)
				if damage == "section" {
					restore()
					requireNoError(t, f.flusher.DeletePublishedLevel0(ctx, 0))
					f.requireQueryable("tenant-1", true)
				}
				f.requireEntries(1)
			})
		})
	}
}

func TestUnblockingADrainLeavesIntactObjectsToTheReplicas(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		object := f.flushTenants(1, 2)[0]
		requireNoError(t, f.flusher.UnblockDrain(t.Context(), 1, nil))
		f.requirePublished(object, false)
	})
}
