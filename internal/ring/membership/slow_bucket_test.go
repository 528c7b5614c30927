package membership_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/ring/membership"
)

func TestFirstRefreshOutlastsASlowBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		store.SetHook(func(ctx context.Context, _ bucket.Operation, _ string, apply func() error) error {
			if time.Sleep(3 * time.Second); ctx.Err() != nil {
				return ctx.Err()
			}
			return apply()
		})
		if err := membership.New(membership.Config{Bucket: bucket.VerifyReads(store)}).Refresh(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
