package catalog

import (
	"context"
	"sync/atomic"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/require"
)

func TestFirstCommitSendsThreeListings(t *testing.T) {
	memory := buckettest.NewMemory()
	var listingCount atomic.Int64
	memory.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
		if operation == bucket.OperationList {
			listingCount.Add(1)
		}
		return apply()
	})
	replaceObjects(t, newTestStore(bucket.VerifyReads(memory), smallPageLimits))
	if actual := listingCount.Load(); actual != 3 {
		t.Errorf("the first commit sent %d listings, expected those of the marker, the objects and the deferred sections", actual)
	}
}

func TestFalseAbsenceOfARootIsNeitherDamageNorANewTenant(t *testing.T) {
	for _, evidence := range []string{"marker", "object"} {
		healthy := newStoreWithManifest(t)
		if evidence == "object" {
			require.NoError(t, healthy.ensureTenantObject(t.Context(), testTenant))
			require.NoError(t, healthy.bucket.Delete(t.Context(), testMarkerKey))
		}
		var readCount atomic.Int64
		faulty := buckettest.FaultyReads{Bucket: healthy.bucket, InjectFault: func(key string, _ []byte) error {
			if key == testRootKey && readCount.Add(1) <= 3 {
				return bucket.ErrNotFound
			}
			return nil
		}}
		manifest, err := newTestStore(bucket.VerifyReads(faulty), smallPageLimits).ReadManifest(t.Context(), testTenant)
		if err != nil || manifest.Version() == 0 {
			t.Errorf("%s: ReadManifest returned %v and %v, expected the stored root", evidence, manifest, err)
		}
	}
}
