package bucket_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
)

func TestListingOfAllShardsTakesOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shards []bucket.Bucket
		for range 8 {
			shard := buckettest.NewMemory()
			shard.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
				time.Sleep(time.Second)
				return apply()
			})
			shards = append(shards, shard)
		}
		start := time.Now()
		err := bucket.NewSharded(shards...).List(t.Context(), "", func(bucket.ObjectInfo) error { return nil })
		if elapsed := time.Since(start); err != nil || elapsed != time.Second {
			t.Errorf("the listing took %s of virtual time with the error %v, expected 1s", elapsed, err)
		}
	})
}
