package catalog

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/wait"
)

// slowHolder delays each read of a copy by a second.
type slowHolder struct{ *burst }

func (h slowHolder) ReadCopy(ctx context.Context, tenant, key string, accept func([]byte) error) error {
	if !wait.Sleep(ctx, time.Second) {
		return ctx.Err()
	}
	return h.burst.ReadCopy(ctx, tenant, key, accept)
}

func TestSlowCopyOfAPageIsAwaitedOnlyWithoutTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBurst(t, 1<<30)
		for range 20 {
			b.commitSlices()
		}
		for _, isBucketDown := range []bool{false, true} {
			reader := b.newCatalog(1 << 30)
			reader.peers = slowHolder{b}
			manifest := require.Value(reader.GetRecentManifest(t.Context(), testTenant, Requirement{MinVersion: b.version}, nil))
			if isBucketDown {
				b.bucket.SetHook(func(context.Context, bucket.Operation, string, func() error) error {
					return errors.New("the bucket is down")
				})
			}
			start := time.Now()
			require.Equal(t, 20*burstObjects, len(require.Value(manifest.ListObjects(t.Context(), model.AllTime))))
			require.Equal(t, isBucketDown, time.Since(start) >= time.Second)
		}
	})
}
