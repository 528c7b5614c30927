package compactor

import (
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

func (f *fixture) newCompactorWithShortListings(directoryCount int) *Compactor {
	short := buckettest.ShortListings{Bucket: f.bucket, DirectoryCount: directoryCount}
	return f.newCompactorWithConfig(Config{Store: catalog.NewStore(catalog.Config{Bucket: short})})
}

func TestShortListingsHideNoLevel0ObjectFromAnErasure(t *testing.T) {
	for directoryCount := range 3 {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			for partition := range model.PartitionID(3) {
				object := f.flushRecords(partition+1, f.newRecord(push{damagedTenant, 1, 5, time.Minute}))
				requireNoError(t, f.flusher.Publish(t.Context(), []model.Level0Object{object}))
			}
			deletions := map[string]model.Deletions{damagedTenant: {{Query: model.AllStreamsQuery, TimeRange: model.AllTime}}}
			eraser := f.newCompactorWithShortListings(directoryCount)
			failures, err := eraser.EraseLevel0(t.Context(), deletions, eraser.PublishAndDeleteLevel0)
			if keys := f.listKeys("level0/"); err != nil || len(failures)+len(keys) > 0 {
				t.Errorf("EraseLevel0 returned %v and %v, and left %v; expected no error and no object", failures, err, keys)
			}
		})
	}
}

func TestShortListingsMakeNoDeferredSectionMissing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.corruptDocument("manifests/")
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		missing, err := f.newCompactorWithShortListings(0).store.ListMissingSections(t.Context(), damagedTenant)
		if keys := missing.ListKeys(); err != nil || len(keys) > 0 {
			t.Errorf("ListMissingSections returned %v and %v, expected none", keys, err)
		}
	})
}
