package compactor

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/storage/repair"
)

func TestAbandonmentNamesAllLinesOfAPack(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var objects []model.Level0Object
		for range 3 {
			objects = append(objects, f.flushRecords(1, f.newRecord(push{"small", 1, 5, time.Minute})))
		}
		pack := f.packObjects(f.newCompactorWithConfig(Config{PackedTenantBytes: 16 << 10}), objects, nil)[0]
		key := catalog.Level0Key(pack.Partition, pack.ID)
		requireContent := func(expected string) {
			t.Helper()
			damaged, err := repair.FindDamagedObject(t.Context(), f.flusher.store, key, nil)
			requireNoError(t, err)
			if !strings.Contains(damaged.Content, expected) {
				t.Errorf("the announced loss is %q, expected %q in it", damaged.Content, expected)
			}
		}
		f.corruptObject(key, pack.Sections[0].Offset+10)
		requireContent(`15 of tenant "small"`)
		requireNoError(t, f.bucket.Delete(t.Context(), key))
		requireContent("hours of flushes")
	})
}

func TestDeferredSectionWithAnIntactSourceIsNotAbandoned(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.corruptDocument("manifests/")
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		key := f.listKeys("level0/deferred/")[0]
		f.corruptObject(key, 20)
		if _, err := repair.FindDamagedObject(t.Context(), f.flusher.store, key, nil); status.GetCode(err) != status.Conflict {
			t.Errorf("FindDamagedObject returned %v, expected a conflict", err)
		}
	})
}

func TestRebuildCopiesNoCorruptResponse(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		object := f.listObjects(damagedTenant)[0]
		content, _, err := f.bucket.Get(t.Context(), object.Key(), "")
		requireNoError(t, errors.Join(err, f.bucket.Delete(t.Context(), catalog.ManifestKey(damagedTenant))))
		faulty := buckettest.FaultyReads{Bucket: f.bucket, InjectFault: func(_ string, data []byte) error {
			if bytes.Equal(data, content) {
				data[object.Section.Offset+10] ^= 1
			}
			return nil
		}}
		rebuilder := f.newCompactorWithConfig(Config{Store: catalog.NewStore(catalog.Config{Bucket: faulty})})
		if err := rebuilder.RebuildManifest(t.Context(), damagedTenant); !errors.Is(err, block.ErrCorrupt) {
			t.Errorf("RebuildManifest returned %v, expected %v", err, block.ErrCorrupt)
		}
		requireNoError(t, f.newCompactor().Rebuild(t.Context(), catalog.ManifestKey(damagedTenant)))
		f.requireEntries(1)
	})
}

func TestAbandonmentInvalidatesTheCachedManifests(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		key, marks := f.listDataKeys()[0], catalog.Marks{"ring": 1}
		requireNoError(t, f.bucket.Delete(t.Context(), key))
		writer := catalog.NewStore(catalog.Config{Bucket: f.bucket, RaiseMark: func(context.Context) error {
			marks["ring"]++
			return nil
		}})
		damaged, err := repair.FindDamagedObject(t.Context(), writer, key, nil)
		requireNoError(t, err)
		requireNoError(t, damaged.Abandon(t.Context()))
		if marks["ring"] != 2 {
			t.Errorf("the mark is %d, expected 2", marks["ring"])
		}
	})
}
