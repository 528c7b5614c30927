package plan

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/quorum"
)

func TestQueryWithALargeResultListsABacklog(t *testing.T) {
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	synctest.Test(t, func(t *testing.T) {
		coordinator := NewCoordinator(Config{Memory: manager, Lister: backlogLister{20_000}})
		_, err := coordinator.Run(t.Context(), Request{Tenant: "acme", ResultClass: memory.LogResult}, func(ctx context.Context, query *Query) error {
			if err := query.ReserveResult(query.GetMaxResultBytes()); err != nil {
				return err
			}
			_, err := query.ListUnpublished(ctx, model.AllTime, quorum.Cursor{})
			return err
		})
		if err != nil {
			t.Error(err)
		}
		if quota := coordinator.listQuota; quota.sharedBytes != 0 || len(quota.tenantBytes) != 0 {
			t.Error("the query has not released its quota")
		}
	})
}

func TestQueryWaitsForItsObjectsWithoutAnUnreservedListOfRecords(t *testing.T) {
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	synctest.Test(t, func(t *testing.T) {
		coordinator := NewCoordinator(Config{Memory: manager, Lister: backlogLister{100_000}})
		// Another query holds memory.Listing, and another one half of the quota.
		first := &Query{coordinator: coordinator, tenant: "acme"}
		defer first.releaseListing()
		if _, err := first.ListUnpublished(t.Context(), model.AllTime, nil); err != nil {
			t.Fatal(err)
		}
		grant := coordinator.listQuota.tryAcquireBytes("acme", getListQuotaBytes(manager)/2)
		var hasList atomic.Bool
		result := make(chan error)
		go func() {
			_, err := coordinator.Run(t.Context(), Request{Tenant: "acme", ResultClass: memory.Aggregate}, func(ctx context.Context, query *Query) error {
				if _, err := query.ListUnpublished(ctx, model.AllTime, nil); err != nil {
					return err
				}
				hasList.Store(true)
				defer hasList.Store(false)
				return query.reserveObjects(ctx, quotaObjectCount/4)
			})
			result <- err
		}()
		synctest.Wait()
		if len(coordinator.listQuota.waiters) != 1 || hasList.Load() {
			t.Errorf("expected 1 waiter without a list, actual %d and hasList %t", len(coordinator.listQuota.waiters), hasList.Load())
		}
		coordinator.listQuota.releaseGrant(grant)
		if err := <-result; err != nil || len(coordinator.listQuota.tenantBytes) != 0 {
			t.Errorf("expected success and a free quota, actual the error %v and the holders %v", err, coordinator.listQuota.tenantBytes)
		}
	})
}
