package plan

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/wait"
)

// quotaObjectCount is the number of objects in the quota of the smallest node.
const quotaObjectCount = memorytest.MinLimitBytes / 4 / listedObjectBytes

// listingQuery is a query that waits for the memory of its objects, and then holds it until finish.
type listingQuery struct {
	isGranted bool
	finish    func()
}

// runQuotaTest calls check with a function that starts a listingQuery, and returns when that is granted or blocked.
func runQuotaTest(t *testing.T, check func(t *testing.T, startQuery func(tenant string, objectCount int64) *listingQuery)) {
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	synctest.Test(t, func(t *testing.T) {
		coordinator := NewCoordinator(Config{Memory: manager})
		check(t, func(tenant string, objectCount int64) *listingQuery {
			ctx, cancel := context.WithCancel(t.Context())
			started := &listingQuery{finish: func() { cancel(); synctest.Wait() }}
			t.Cleanup(started.finish)
			go func() {
				query := &Query{coordinator: coordinator, tenant: tenant}
				defer query.releaseListing()
				started.isGranted = query.reserveObjects(ctx, objectCount) == nil
				<-ctx.Done()
			}()
			synctest.Wait()
			return started
		})
	})
}

func TestListsOfOtherTenantsDoNotDelayAnOrdinaryList(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, startQuery func(string, int64) *listingQuery) {
		startQuery("busy", quotaObjectCount)
		for _, tenant := range []string{"first", "second"} {
			startQuery(tenant, quotaObjectCount)
			if !startQuery(tenant, quotaObjectCount/2).isGranted {
				t.Errorf("%s: a list of half the quota waits for other tenants", tenant)
			}
			if startQuery(tenant, quotaObjectCount/4).isGranted {
				t.Errorf("%s: a list was granted beyond the quota and the tenant's allowance", tenant)
			}
		}
	})
}

func TestOverlappingSmallListsDoNotStarveALargeOne(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, startQuery func(string, int64) *listingQuery) {
		first := startQuery("small", quotaObjectCount/8)
		large := startQuery("large", quotaObjectCount)
		second := startQuery("small", quotaObjectCount/8)
		first.finish()
		if !large.isGranted || !second.isGranted {
			t.Errorf("expected both lists to be granted, actual %t for the large one and %t for the small one", large.isGranted, second.isGranted)
		}
	})
}

func TestTenantsAlternateInTheListQuota(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, startQuery func(string, int64) *listingQuery) {
		var queries []*listingQuery
		for _, tenant := range []string{"busy", "busy", "busy", "busy", "other"} {
			queries = append(queries, startQuery(tenant, quotaObjectCount))
		}
		// The first waiter gives up.
		queries[1].finish()
		for _, index := range []int{0, 2, 4, 3} {
			if !queries[index].isGranted {
				t.Fatalf("query %d waits in its turn", index)
			}
			queries[index].finish()
		}
	})
}

func TestListsOfManyTenantsAreWithinTheMemoryLimit(t *testing.T) {
	grantedCount := 0
	runQuotaTest(t, func(_ *testing.T, startQuery func(string, int64) *listingQuery) {
		for index := range 16 {
			if startQuery(fmt.Sprint("tenant", index), quotaObjectCount/2).isGranted {
				grantedCount++
			}
		}
	})
	if expected := 3; grantedCount != expected {
		t.Errorf("expected %d lists of half the quota to be granted, actual %d", expected, grantedCount)
	}
}

func TestReleasedAllowanceIsGrantedToAWaitingTenant(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, startQuery func(string, int64) *listingQuery) {
		startQuery("busy", quotaObjectCount)
		first := startQuery("first", quotaObjectCount/2)
		startQuery("second", quotaObjectCount/2)
		third := startQuery("third", quotaObjectCount/2)
		first.finish()
		if !third.isGranted {
			t.Error("a list waits although an allowance is free")
		}
	})
}

func TestWaitingListPreemptsOnlyALargerTenant(t *testing.T) {
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	synctest.Test(t, func(t *testing.T) {
		const runTime = 10 * time.Second
		coordinator := NewCoordinator(Config{Memory: manager})
		var queries sync.WaitGroup
		for index, test := range []struct {
			objectCount          int64
			expectedAttemptCount int
			maxDuration          time.Duration
		}{
			{quotaObjectCount, 2, 3 * runTime}, {quotaObjectCount / 2, 1, runTime}, {quotaObjectCount / 2, 1, runTime},
			{quotaObjectCount / 2, 1, runTime + time.Second},
		} {
			queries.Go(func() {
				start, attemptCount := time.Now(), 0
				request := Request{Tenant: fmt.Sprint("tenant", index), ResultClass: memory.Aggregate}
				_, err := coordinator.Run(t.Context(), request, func(ctx context.Context, query *Query) error {
					attemptCount++
					if err := query.reserveObjects(ctx, test.objectCount); err != nil {
						return err
					}
					wait.Sleep(ctx, runTime)
					return ctx.Err()
				})
				if err != nil || attemptCount != test.expectedAttemptCount || time.Since(start) > test.maxDuration {
					t.Errorf("query %d ended with %v after %d attempts and %s; expected %+v", index, err, attemptCount, time.Since(start), test)
				}
			})
			synctest.Wait()
		}
		queries.Wait()
	})
}

func TestLargestQueryFinishesWhileSmallerTenantsFillTheListQuota(t *testing.T) {
	for _, smallTenantCount := range []int{3, 8} {
		manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
		synctest.Test(t, func(t *testing.T) {
			coordinator := NewCoordinator(Config{Memory: manager})
			runQuery := func(tenant string, objectCount int64, runTime time.Duration) error {
				_, err := coordinator.Run(t.Context(), Request{Tenant: tenant, ResultClass: memory.Aggregate}, func(ctx context.Context, query *Query) error {
					if err := query.reserveObjects(ctx, objectCount); err != nil {
						return err
					}
					wait.Sleep(ctx, runTime)
					return ctx.Err()
				})
				return err
			}
			for index := range smallTenantCount {
				go func() {
					for t.Context().Err() == nil {
						_ = runQuery(fmt.Sprint("small", index), quotaObjectCount/2, 5*time.Second)
					}
				}()
				time.Sleep(100 * time.Millisecond)
			}
			if err := runQuery("large", quotaObjectCount, 10*time.Second); err != nil {
				t.Errorf("beside %d tenants: %v", smallTenantCount, err)
			}
		})
	}
}

func TestOneTenantLeavesAnAllowanceForOthers(t *testing.T) {
	runQuotaTest(t, func(t *testing.T, startQuery func(string, int64) *listingQuery) {
		first := startQuery("other", quotaObjectCount)
		for range 32 {
			startQuery("busy", quotaObjectCount/8)
		}
		first.finish()
		if !startQuery("other", quotaObjectCount/2).isGranted {
			t.Error("a list of half the quota waits for one other tenant")
		}
	})
}
