package query_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"weak"

	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/wire"
	"ringlog/internal/quorum"
)

// newOversizedTenant returns a cluster whose tenant has more objects than a query may list. They were created long ago, have
// the stream {service_name="old"} and the timestamps after testStart + 100, and cannot be read.
func newOversizedTenant(t *testing.T) *testCluster {
	return newTenantWithObjects(t, smallLimitBytes/4>>10+1)
}

func newTenantWithObjects(t *testing.T, objectCount int) *testCluster {
	c := newSmallCluster(t)
	transaction := mustSucceed(catalog.NewStore(catalog.Config{Bucket: c.store}).Begin(t.Context(), testTenant))
	objects, key := make([]catalog.Object, objectCount), []byte(newKey("service_name", "old"))
	for index := range objects {
		timestamp := testStart + 101 + int64(index)
		objects[index] = transaction.NewObject()
		objects[index].Section = model.Section{Tenant: testTenant, TimeRange: model.TimeRange{Min: timestamp, Max: timestamp}}
		objects[index].CreatedAt, objects[index].MinKey, objects[index].MaxKey = 1, key, key
	}
	mustSucceed(transaction.Commit(t.Context(), catalog.Change{Add: objects}))
	c.publishedThrough = testRange.Max
	return c
}

func TestOversizedTenantIsRefusedOnlyForTheObjectsThatAQueryNeeds(t *testing.T) {
	c := newOversizedTenant(t)
	arrival, key := time.Now().UnixMicro(), newKey("service_name", "old")
	entries := []model.Entry{
		{Timestamp: testStart + 1, Line: []byte("first"), Arrival: arrival}, {Timestamp: testRange.Max, Line: []byte("last"), Arrival: arrival},
	}
	c.pushRuns(0, model.Run{Key: key, Entries: entries})
	service, request := c.queriers[0].Logs, newLogRequest(`{service_name="old"}`, logs.Forward, 100)

	t.Run("replay of a tail", func(t *testing.T) {
		count := 0
		reader := service.NewArrivalReader(request, logs.ArrivalFilter{First: arrival})
		err := reader.ReadPage(t.Context(), 1<<20, func(page *logs.ArrivalPage) error {
			count = len(page.Entries)
			return nil
		})
		if err != nil || count != 2 {
			t.Errorf("expected 2 entries, actual %d and the error %v", count, err)
		}
	})
	t.Run("first copies for a tail", func(t *testing.T) {
		found, err := service.FindFirstCopies(t.Context(), request, []logs.StoredEntry{{Key: key, Entry: &entries[0]}, {Key: key, Entry: &entries[1]}})
		if err != nil || len(found) != 2 {
			t.Errorf("expected 2 entries, actual %d and the error %v", len(found), err)
		}
	})
	t.Run("selector of another service", func(t *testing.T) {
		scope := wire.NewCell(newLogRequest(`{service_name="web"}`, logs.Forward, 1).Query.Log.Selector(), testRange)
		description := plan.Request{Tenant: testTenant, ResultClass: memory.Aggregate}
		if _, err := c.queriers[0].Coordinator.Run(t.Context(), description, func(ctx context.Context, running *plan.Query) error {
			_, err := running.TrackSources(ctx, scope)
			return err
		}); err != nil {
			t.Error(err)
		}
	})
}

func TestSelectorWithoutObjectsDoesNotWaitForTheListQuota(t *testing.T) {
	// Two lists of all objects fit in the quota, and a third does not.
	c := newTenantWithObjects(t, smallLimitBytes/4>>10*3/8)
	runWithSources := func(ctx context.Context, selector string, run func() error) error {
		scope := wire.NewCell(newLogRequest(selector, logs.Forward, 1).Query.Log.Selector(), testRange)
		description := plan.Request{Tenant: testTenant, ResultClass: memory.Aggregate}
		_, err := c.queriers[0].Coordinator.Run(ctx, description, func(ctx context.Context, running *plan.Query) error {
			if _, err := running.TrackSources(ctx, scope); err != nil {
				return err
			}
			return run()
		})
		return err
	}
	// The large queries end only after the small one, so a wait for the quota would last until the query timeout.
	runSmallQuery := func() error { return runWithSources(t.Context(), `{service_name="web"}`, func() error { return nil }) }
	const largeSelector = `{service_name="old"}`
	if err := runWithSources(t.Context(), largeSelector, func() error { return runWithSources(t.Context(), largeSelector, runSmallQuery) }); err != nil {
		t.Fatal(err)
	}
}

// retentionLister counts, before each listing, the earlier lists of records that are still reachable.
type retentionLister struct {
	plan.Lister
	lists             []weak.Pointer[quorum.ListedRecord]
	maxReachableCount int
}

func (l *retentionLister) List(
	ctx context.Context, tenant string, timeRange model.TimeRange, maxRecords int, cursor quorum.Cursor,
) (quorum.Listing, error) {
	runtime.GC()
	l.lists = slices.DeleteFunc(l.lists, func(list weak.Pointer[quorum.ListedRecord]) bool { return list.Value() == nil })
	l.maxReachableCount = max(l.maxReachableCount, len(l.lists))
	listing, err := l.Lister.List(ctx, tenant, timeRange, maxRecords, cursor)
	listing.Records = slices.Clone(listing.Records)
	l.lists = append(l.lists, weak.Make(&listing.Records[0]))
	return listing, err
}

func TestFinishedRangeFunctionReleasesItsSources(t *testing.T) {
	const functionCount = 16
	lister := &retentionLister{}
	c := newTestCluster(t, 3, disableHedges, func(config *query.Config) { lister.Lister, config.Lister = config.Lister, lister })
	c.pushNumberedLines(partitionCount, 1)
	var functions []string
	for index := range functionCount {
		functions = append(functions, fmt.Sprintf(`sum(count_over_time({app="web"}[%dh]))`, index+1))
	}
	mustSucceed(c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(strings.Join(functions, " + "))))
	// A goroutine that has not exited yet may still refer to a list.
	if lister.maxReachableCount > functionCount*3/4 {
		t.Errorf("a query of %d range functions kept the sources of %d", functionCount, lister.maxReachableCount)
	}
}
