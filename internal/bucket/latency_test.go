package bucket_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
)

// A backoff of the S3 library would add 100 ms at the median.
func TestMissingObjectTakesNoLongerThanAStoredOne(t *testing.T) {
	t.Parallel()
	client := startStores(t, 1).openBucket(t)
	requireError(t, client.Put(t.Context(), "stored", []byte("x")), nil)
	measureGet := func(key string, expected error) time.Duration {
		start := time.Now()
		_, _, err := client.Get(t.Context(), key, "")
		requireError(t, err, expected)
		return time.Since(start)
	}
	differences := make([]time.Duration, 41)
	for index := range differences {
		differences[index] = measureGet("missing", bucket.ErrNotFound) - measureGet("stored", nil)
	}
	slices.Sort(differences)
	if median := differences[len(differences)/2]; median > 50*time.Millisecond {
		t.Errorf("a missing object takes %v longer at the median, expected no delay", median)
	}
}

func TestShardsAreListedInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := buckettest.NewMemory()
		shard.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
			time.Sleep(time.Second)
			return apply()
		})
		start := time.Now()
		requireError(t, bucket.NewSharded(shard, shard, shard).List(t.Context(), "", func(bucket.ObjectInfo) error { return nil }), nil)
		if actual := time.Since(start); actual != time.Second {
			t.Errorf("the listing took %v, expected one round trip of 1s", actual)
		}
	})
}
