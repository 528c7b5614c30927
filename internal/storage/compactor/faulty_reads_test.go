package compactor

import (
	"context"
	"fmt"
	"path"
	"sync"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/status"
	"ringlog/internal/storage/repair"
	"ringlog/internal/storage/verify"
)

// firstRangeCorrupter flips a bit in the first response for each range.
type firstRangeCorrupter struct {
	bucket.Bucket
	seenRanges sync.Map
}

func (c *firstRangeCorrupter) ReadRange(ctx context.Context, key string, offset int64, dst []byte) error {
	err := c.Bucket.ReadRange(ctx, key, offset, dst)
	if _, isSeen := c.seenRanges.LoadOrStore(fmt.Sprintln(key, offset, len(dst)), true); !isSeen && len(dst) > 0 {
		dst[len(dst)/2] ^= 1
	}
	return err
}

func TestCorruptResponsesAreNeitherReportedNorAbandonedNorCopied(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		newFaultyStore := func() *catalog.Store {
			return catalog.NewStore(catalog.Config{Bucket: bucket.VerifyReads(&firstRangeCorrupter{Bucket: f.bucket})})
		}
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		unpublished := f.flushTenants(1, 1)
		if report, err := verify.Run(t.Context(), newFaultyStore(), verify.Options{}); err != nil || len(report.Problems) > 0 {
			t.Errorf("the verification returned %v and %v, expected no problem", report.Problems, err)
		}
		key := f.listObjects(damagedTenant)[0].Key()
		if _, err := repair.FindDamagedObject(t.Context(), newFaultyStore(), key, nil); status.GetCode(err) != status.Conflict {
			t.Errorf("FindDamagedObject returned %v, expected that %s is intact", err, key)
		}
		rootKey := catalog.ManifestKey(damagedTenant)
		requireNoError(t, f.bucket.Delete(t.Context(), rootKey))
		requireNoError(t, f.newCompactorWithConfig(Config{Store: newFaultyStore()}).Publish(t.Context(), unpublished))
		requireNoError(t, f.newCompactorWithConfig(Config{Store: newFaultyStore()}).RebuildManifest(t.Context(), damagedTenant))
		requireNoError(t, f.newCompactor().PublishDeferred(t.Context()))
		f.requireEntries(1)
	})
}

func TestCorruptListingOmitsNoObjectFromARebuildOrARecovery(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		newFaultyCompactor := func(key string) *Compactor {
			faulty := &buckettest.FaultyListings{
				Bucket: f.bucket, Prefix: path.Dir(key) + "/", InjectFault: func(info *bucket.ObjectInfo) { info.Key += "?" },
			}
			return f.newCompactorWithConfig(Config{Store: catalog.NewStore(catalog.Config{Bucket: bucket.VerifyReads(faulty)})})
		}
		flushed := f.flushTenants(1, 1)[0]
		requireNoError(t, newFaultyCompactor(catalog.Level0Key(1, flushed.ID)).RecoverPartition(t.Context(), 1, nil))
		f.requireEntries(1)
		requireNoError(t, newFaultyCompactor(f.listObjects(damagedTenant)[0].Key()).RebuildManifest(t.Context(), damagedTenant))
		f.requireEntries(1)
	})
}

func TestCorruptListingKeepsTheSourceOfACorruptDeferredSection(t *testing.T) {
	for faultyIndex := range int64(3) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			restoreRoot := f.corruptDocument("manifests/")
			requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
			restoreRoot()
			f.corruptObject(f.listKeys("level0/deferred/")[0], 10)
			faulty := &buckettest.FaultyListings{
				Bucket: f.bucket, Prefix: "level0/deferred/" + damagedTenant + "/", FaultyIndex: faultyIndex,
				InjectFault: func(info *bucket.ObjectInfo) { info.Key += "?" },
			}
			store := catalog.NewStore(catalog.Config{Bucket: bucket.VerifyReads(faulty)})
			requireNoError(t, f.newCompactorWithConfig(Config{Store: store}).DeletePublishedLevel0(t.Context(), 0))
			requireNoError(t, f.newCompactor().PublishDeferred(t.Context()))
			f.requireEntries(1)
		})
	}
}

func TestCorruptMarkerKeepsTheSourceOfAMissingDeferredSection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		restoreRoot := f.corruptDocument("manifests/")
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		restoreRoot()
		requireNoError(t, f.bucket.Delete(t.Context(), f.listKeys("level0/deferred/")[0]))
		restoreMarker := f.corruptObject("versions/manifests/"+damagedTenant, 5)
		requireNoError(t, f.newCompactor().DeletePublishedLevel0(t.Context(), 0))
		restoreMarker()
		requireNoError(t, f.newCompactor().DeletePublishedLevel0(t.Context(), 0))
		f.requireQueryable(damagedTenant, true)
		f.requireEntries(1)
	})
}
