package compactor

import (
	"context"
	"errors"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
)

func TestFenceDeletesTheCopiesOfAnInterruptedRebuild(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		rootKey := catalog.ManifestKey(damagedTenant)
		f.publishRecords(f.newRecord(push{damagedTenant, 3, 100, 4 * day}))
		f.expireWithoutFence(damagedTenant, day+day/2)
		f.bucket.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
			if operation == bucket.OperationPutIf && key == rootKey {
				return errors.New("injected failure")
			}
			return apply()
		})
		if f.flusher.Rebuild(t.Context(), rootKey) == nil {
			t.Fatal("Rebuild succeeded without writing the root")
		}
		f.bucket.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error { return apply() })
		time.Sleep(time.Second)
		f.fenceAndCollect(damagedTenant)
		requireNoError(t, f.flusher.Rebuild(t.Context(), rootKey))
		f.requireEntries(1)
	})
}

func TestUnreadableManifestStopsNoWorkForOtherTenants(t *testing.T) {
	for _, fault := range []string{"later format", "listed but not found"} {
		t.Run(fault, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.publishRecords(f.newRecord(push{damagedTenant, 3, 100, day}), f.newRecord(push{"tenant-1", 3, 100, day}))
				rootKey, laterFormat := catalog.ManifestKey(damagedTenant), envelope.Format{Magic: "RLC", Version: 99}.Wrap(nil)
				unreadable := map[string][]byte{rootKey: laterFormat, "versions/" + rootKey: laterFormat}
				f.putObjects(unreadable)
				faulty := buckettest.FaultyReads{Bucket: f.bucket, InjectFault: func(key string, _ []byte) error {
					if fault == "listed but not found" && unreadable[key] != nil {
						return bucket.ErrNotFound
					}
					return nil
				}}
				store := catalog.NewStore(catalog.Config{Bucket: bucket.VerifyReads(faulty)})
				node := f.newCompactorWithConfig(Config{Store: store})
				if err := errors.Join(node.DeletePublishedLevel0(t.Context(), 0), node.fenceAndCollect(t.Context(), "tenant-1")); err != nil {
					t.Errorf("the fence of another tenant failed: %v", err)
				}
				if len(f.listKeys("level0/")) == 0 {
					t.Error("the fence has deleted a level-0 object that may have a deferred section")
				}
				if latest, err := store.FindLatestTimestamp(t.Context(), nil); err != nil || latest < time.Now().UnixNano() {
					t.Errorf("FindLatestTimestamp returned %d and %v, expected at least the current time", latest, err)
				}
			})
		})
	}
}

func TestMarkerIsReplacedOnlyAfterAConfirmationOfItsDamage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		rootKey := catalog.ManifestKey(damagedTenant)
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 2)))
		f.corruptObject(rootKey, 5)
		f.corruptObject("versions/"+rootKey, 5)
		_ = f.newCompactor().Publish(t.Context(), f.flushTenants(1, 2)) // It stores the deferred section, and cannot record it.
		for _, confirmationError := range []error{errors.New("another node reads no damage"), nil} {
			hasReplaced, err := f.flusher.ReplaceCorruptMarkers(t.Context(), func(context.Context, string) error { return confirmationError })
			requireNoError(t, err)
			isDamaged, err := f.flusher.store.NeedsMarkerReplacement(t.Context(), damagedTenant)
			requireNoError(t, err)
			if hasReplaced != (confirmationError == nil) || isDamaged == hasReplaced {
				t.Fatalf("after the confirmation error %v, hasReplaced is %t and isDamaged is %t", confirmationError, hasReplaced, isDamaged)
			}
		}
	})
}

func TestCorruptRootAndMarkerDelayOnlyTheirTenantInARecovery(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		rootKey := catalog.ManifestKey(damagedTenant)
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 2)))
		restoreRoot := f.corruptObject(rootKey, 5)
		f.corruptObject("versions/"+rootKey, 5)
		f.flushTenants(1, 2)
		requireNoError(t, f.flusher.RecoverLevel0(t.Context()))
		restoreRoot()
		_, err := f.newCompactor().store.ReadManifest(t.Context(), damagedTenant)
		requireErrorNaming(t, err, rootKey)
		requireNoError(t, f.flusher.Rebuild(t.Context(), rootKey))
		f.requireEntries(1)
	})
}
