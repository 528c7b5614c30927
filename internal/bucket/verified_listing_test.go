package bucket_test

import (
	"context"
	"fmt"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/require"
)

func listVerifiedSizes(t *testing.T, store bucket.Bucket) (objects []string) {
	t.Helper()
	require.NoError(t, bucket.VerifyReads(store).List(bucket.WithRepeatedReads(t.Context()), "a/", func(info bucket.ObjectInfo) error {
		objects = append(objects, fmt.Sprintf("%s:%d", info.Key, info.Size))
		return nil
	}))
	return objects
}

func TestRepeatedListingHidesOneFaultyResponse(t *testing.T) {
	memory := buckettest.NewMemory()
	for _, key := range []string{"a/1", "a/3"} {
		require.NoError(t, memory.Put(t.Context(), key, []byte("data")))
	}
	for name, injectFault := range map[string]func(*bucket.ObjectInfo){
		"unknown key":    func(info *bucket.ObjectInfo) { info.Key = "a/9" },
		"key of another": func(info *bucket.ObjectInfo) { *info = bucket.ObjectInfo{Key: "a/1", Size: 9} },
		"size":           func(info *bucket.ObjectInfo) { info.Size++ },
	} {
		for faultyIndex := range int64(2) {
			t.Run(fmt.Sprint(name, " ", faultyIndex), func(t *testing.T) {
				faulty := &buckettest.FaultyListings{Bucket: memory, Prefix: "a/", FaultyIndex: faultyIndex, ObjectIndex: 1, InjectFault: injectFault}
				require.Equal(t, []string{"a/1:4", "a/3:4"}, listVerifiedSizes(t, faulty))
			})
		}
	}
}

func TestRepeatedListingEndsBesideAWriter(t *testing.T) {
	memory, listingCount := buckettest.NewMemory(), 0
	require.NoError(t, memory.Put(t.Context(), "a/kept", nil))
	memory.SetHook(func(ctx context.Context, operation bucket.Operation, key string, apply func() error) error {
		if operation == bucket.OperationList && key == "a/" {
			require.NoError(t, memory.Delete(ctx, fmt.Sprint("a/", listingCount)))
			listingCount++
			require.NoError(t, memory.Put(ctx, fmt.Sprint("a/", listingCount), nil))
		}
		return apply()
	})
	require.Equal(t, []string{"a/2:0", "a/kept:0"}, listVerifiedSizes(t, memory))
}
