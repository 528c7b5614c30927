package catalog

import (
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

func TestCorruptListingHidesNoDeferredSectionFromItsCover(t *testing.T) {
	memory, key := buckettest.NewMemory(), DeferredKey(testTenant, 1, model.ID{Sequence: 1})
	faulty := &buckettest.FaultyListings{
		Bucket: memory, Prefix: formatDeferredPrefix(testTenant), InjectFault: func(info *bucket.ObjectInfo) { info.Key += "?" },
	}
	manifest := require.Value(NewStore(Config{Bucket: bucket.VerifyReads(memory)}).ReadManifest(t.Context(), testTenant))
	require.NoError(t, memory.Put(t.Context(), key, []byte("section")))
	manifest.store.bucket = bucket.VerifyReads(faulty)
	var actual []string
	require.NoError(t, manifest.CoverDeferrals(t.Context(), func(stored []Level0Info) (bool, error) {
		for _, info := range stored {
			actual = append(actual, info.Key)
		}
		return true, nil
	}))
	require.Equal(t, []string{key}, actual)
}
