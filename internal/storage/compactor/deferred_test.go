package compactor

import (
	"errors"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

const damagedTenant = "tenant-0"

// publishBesideDamage publishes the objects of three tenants and of a large one, and deletes those objects.
func (f *fixture) publishBesideDamage() {
	f.t.Helper()
	objects := f.flushTenants(20, 3)
	largeID := model.ID{Writer: f.writer, Sequence: model.LargeTenantSequence + f.sequence}
	large, err := f.flusher.Flush(f.t.Context(), 1, largeID, groupRecords([]record{f.newRecord(push{damagedTenant, 5, 40, 30 * day})}))
	requireNoError(f.t, err)
	publisher := f.newCompactor()
	requireNoError(f.t, publisher.Publish(f.t.Context(), append(objects, large)))
	requireNoError(f.t, publisher.PublishAll(f.t.Context()))
	requireNoError(f.t, publisher.DeletePublishedLevel0(f.t.Context(), 0))
	if keys := f.listKeys("level0/1/"); len(keys) > 0 {
		f.t.Fatalf("%v are not published", keys)
	}
}

func (f *fixture) requireQueryable(tenant string, expected bool) {
	f.t.Helper()
	if _, err := f.newCompactor().store.GetManifest(f.t.Context(), tenant, nil); (err == nil) != expected {
		f.t.Fatalf("GetManifest of %s returned %v; expected success: %v", tenant, err, expected)
	}
}

func TestDamagedManifestDelaysNoLevel0ObjectAndLosesNoSection(t *testing.T) {
	for _, prefix := range []string{"manifests/", "versions/manifests/", "page"} {
		for _, repair := range []string{"rebuild", "restore"} {
			if repair == "restore" && strings.HasPrefix(prefix, "versions/") {
				continue // The only repair of a marker is a rebuild.
			}
			t.Run(prefix+" "+repair, func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					f.publishRecords(f.newRecord(push{damagedTenant, 5, 40, 30 * day}))
					var restores []func()
					for _, key := range f.listKeys("") {
						if key == prefix+damagedTenant || strings.HasSuffix(key, "."+prefix) {
							restores = append(restores, f.corruptObject(key, 5))
						}
					}
					f.publishBesideDamage()
					f.requireQueryable(damagedTenant, false)
					f.requireQueryable("tenant-1", true)
					if repair == "rebuild" {
						requireNoError(t, f.newCompactor().Rebuild(t.Context(), catalog.ManifestKey(damagedTenant)))
					} else {
						for _, restore := range restores {
							restore()
						}
						f.requireQueryable(damagedTenant, false)
						f.runInBackground(time.Minute, f.newCompactor())
					}
					f.requireQueryable(damagedTenant, true)
					f.requireEntries(1)
					requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
					f.requireFinalForm()
				})
			})
		}
	}
}

func TestSectionThatIsDeferredAfterARebuildIsNotOmitted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key := catalog.ManifestKey(damagedTenant)
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		requireNoError(t, f.bucket.Delete(t.Context(), key))
		objects := f.flushTenants(1, 1)
		f.interceptOnce(bucket.OperationPut, "level0/deferred/", func(apply func() error) error {
			requireNoError(t, f.newCompactor().Rebuild(t.Context(), key))
			return apply()
		})
		requireNoError(t, f.flusher.Publish(t.Context(), objects))
		if _, err := f.flusher.store.GetManifest(t.Context(), damagedTenant, nil); !errors.Is(err, document.ErrDamaged) {
			t.Fatalf("GetManifest returned %v, expected ErrDamaged", err)
		}
		f.runInBackground(time.Minute, f.newCompactor())
		f.requireQueryable(damagedTenant, true)
		f.requireEntries(1)
	})
}
