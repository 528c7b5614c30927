package compactor

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
)

func TestIdlePassReadsOneObjectOfEachTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tenantCount, ledgerReadCount = 20, 4
		// One listing is of the tenants. Each of two passes over level 0 lists that, the ledgers, the markers, and the partition.
		const listingCount = 1 + 2*4
		f, ctx := newFixture(t), t.Context()
		time.Sleep(time.Hour)
		owner := f.newCompactorWithConfig(Config{
			GetCachedRetention: func(string) time.Duration { return 24 * time.Hour },
			ReadRetention:      func(context.Context, string) (time.Duration, error) { return 0, errInjected },
		})
		requireNoError(t, owner.Maintain(ctx))
		time.Sleep(DefaultCompactionInterval)
		requireNoError(t, f.flusher.Publish(ctx, f.flushTenants(2, tenantCount)))
		counter := f.countRequests(0)
		requireNoError(t, owner.Maintain(ctx))
		requireRequests(t, counter, map[bucket.Operation]int{bucket.OperationGet: tenantCount + ledgerReadCount, bucket.OperationList: listingCount})

		// The publisher never empties its deletion queue, as after a crash.
		time.Sleep(DefaultCompactionInterval)
		requireNoError(t, owner.Maintain(ctx))
		time.Sleep(DefaultDeletionDelay)
		requireNoError(t, owner.DeleteDueObjects(ctx))
		if report := f.verifyBucket(); report.UnreferencedCount != 0 {
			t.Errorf("%d published level-0 objects remain, expected 0", report.UnreferencedCount)
		}
	})
}

func TestCachedRetentionExpiresNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var storedRetention atomic.Int64
		owner := f.newCompactorWithConfig(Config{
			GetCachedRetention: func(string) time.Duration { return time.Hour },
			ReadRetention: func(context.Context, string) (time.Duration, error) {
				return time.Duration(storedRetention.Load()), nil
			},
		})
		f.publishRecords(f.newRecord(push{"a", 2, 2, time.Minute}))
		time.Sleep(2 * time.Hour)
		requireNoError(t, owner.Maintain(t.Context()))
		f.requireEntries(1)

		storedRetention.Store(int64(time.Hour))
		requireNoError(t, owner.Maintain(t.Context()))
		if objects := f.listObjects("a"); len(objects) != 0 {
			t.Errorf("%d objects remain after their retention, expected 0", len(objects))
		}
	})
}
