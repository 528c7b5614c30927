package compactor

import (
	"fmt"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
)

func TestRestoredLevel0ObjectRepairsAMissingOrTruncatedDeferredObject(t *testing.T) {
	for _, damage := range []string{"missing", "truncated"} {
		t.Run(damage, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				ctx, rootKey := t.Context(), catalog.ManifestKey(damagedTenant)
				requireNoError(t, f.flusher.Publish(ctx, f.flushTenants(1, 1)))
				root := f.readObject(rootKey)
				requireNoError(t, f.bucket.Delete(ctx, rootKey))
				objects := f.flushTenants(1, 1)
				level0Key, deferredKey := catalog.Level0Key(1, objects[0].ID), catalog.DeferredKey(damagedTenant, 1, objects[0].ID)
				backup := f.readObject(level0Key)
				requireNoError(t, f.flusher.Publish(ctx, objects))
				requireNoError(t, f.newCompactor().DeletePublishedLevel0(ctx, 0))
				if deferred := f.readObject(deferredKey); damage == "truncated" {
					requireNoError(t, f.bucket.Put(ctx, deferredKey, deferred[:len(deferred)/2]))
				} else {
					requireNoError(t, f.bucket.Delete(ctx, deferredKey))
				}
				requireNoError(t, f.bucket.Put(ctx, rootKey, root))
				f.requireQueryable(damagedTenant, false)
				restoreAndPublish := func(key string) {
					requireNoError(t, f.bucket.Put(ctx, key, backup))
					requireNoError(t, f.newCompactor().DeletePublishedLevel0(ctx, 0))
					f.runInBackground(time.Minute, f.newCompactor())
				}

				restoreAndPublish(level0Key)
				knownbug.Expect(t, "A restored level-0 object may not repair its deferred key", func() error {
					if _, err := f.newCompactor().store.GetManifest(ctx, damagedTenant, nil); err != nil {
						return fmt.Errorf("%d objects are stored at %s, and queries fail: %w", len(f.listKeys(level0Key)), level0Key, err)
					}
					return nil
				})

				restoreAndPublish(deferredKey)
				f.requireQueryable(damagedTenant, true)
				f.requireEntries(1)
			})
		})
	}
}
