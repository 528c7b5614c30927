package compactor

import (
	"testing"
	"time"

	"ringlog/internal/catalog"
)

// damageDeferredObject defers one flush, deletes its level-0 object, and deletes or truncates the deferred one. It returns both
// keys, and the level-0 object.
func (f *fixture) damageDeferredObject(damage string) (level0Key, deferredKey string, backup []byte) {
	t, ctx, rootKey := f.t, f.t.Context(), catalog.ManifestKey(damagedTenant)
	requireNoError(t, f.flusher.Publish(ctx, f.flushTenants(1, 1)))
	root := f.readObject(rootKey)
	requireNoError(t, f.bucket.Delete(ctx, rootKey))
	objects := f.flushTenants(1, 1)
	level0Key, deferredKey = catalog.Level0Key(1, objects[0].ID), catalog.DeferredKey(damagedTenant, 1, objects[0].ID)
	backup = f.readObject(level0Key)
	requireNoError(t, f.flusher.Publish(ctx, objects))
	requireNoError(t, f.newCompactor().DeletePublishedLevel0(ctx, 0))
	if deferred := f.readObject(deferredKey); damage == "truncated" {
		requireNoError(t, f.bucket.Put(ctx, deferredKey, deferred[:len(deferred)/2]))
	} else {
		requireNoError(t, f.bucket.Delete(ctx, deferredKey))
	}
	requireNoError(t, f.bucket.Put(ctx, rootKey, root))
	f.requireQueryable(damagedTenant, false)
	return level0Key, deferredKey, backup
}

func TestRestoredLevel0ObjectRepairsAMissingOrTruncatedDeferredObject(t *testing.T) {
	for _, damage := range []string{"missing", "truncated"} {
		for _, target := range []string{"level0", "deferred"} {
			t.Run(damage+" "+target, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					key, deferredKey, backup := f.damageDeferredObject(damage)
					if target == "deferred" {
						key = deferredKey
					}
					requireNoError(t, f.bucket.Put(t.Context(), key, backup))
					requireNoError(t, f.newCompactor().DeletePublishedLevel0(t.Context(), 0))
					f.runInBackground(time.Minute, f.newCompactor())
					f.requireQueryable(damagedTenant, true)
					f.requireEntries(1)
					requireNoError(t, f.newCompactor().CompactAll(t.Context(), 0))
					if keys := f.listKeys("level0/1/"); len(keys) > 0 {
						t.Errorf("%v are still stored", keys)
					}
				})
			})
		}
	}
}

func TestRebuildAbandonsNoDeferredSectionThatALevel0ObjectHas(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key, _, backup := f.damageDeferredObject("missing")
		requireNoError(t, f.bucket.Put(t.Context(), key, backup))
		requireNoError(t, f.newCompactor().Rebuild(t.Context(), catalog.ManifestKey(damagedTenant)))
		f.requireQueryable(damagedTenant, true)
		f.requireEntries(1)
	})
}
