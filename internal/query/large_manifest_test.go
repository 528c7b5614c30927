package query_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/wire"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

// A metric or label query lists all objects of its time range at once.
func TestListedObjectsAreWithinTheMemoryBudget(t *testing.T) {
	slowtest.SkipIfShort(t)
	const maxObjectCount = smallLimitBytes / 4 >> 10
	c := newSmallCluster(t)
	transaction := mustSucceed(catalog.NewStore(catalog.Config{Bucket: c.store}).Begin(t.Context(), testTenant))
	objects := make([]catalog.Object, maxObjectCount+1)
	for index := range objects {
		timestamp := testStart + int64(index)
		objects[index] = transaction.NewObject()
		objects[index].Section = model.Section{Tenant: testTenant, TimeRange: model.TimeRange{Min: timestamp, Max: timestamp}}
	}
	mustSucceed(transaction.Commit(t.Context(), catalog.Change{Add: objects}))
	c.publishedThrough = testRange.Max
	// listObjects calls whileListed in a query that holds the first count objects.
	listObjects := func(ctx context.Context, count int, whileListed func()) error {
		request := plan.Request{Tenant: testTenant, ResultClass: memory.Aggregate}
		_, err := c.queriers[0].Coordinator.Run(ctx, request, func(ctx context.Context, running *plan.Query) error {
			tracker, err := running.TrackSources(ctx, wire.Cell{TimeRange: model.TimeRange{Min: testStart, Max: testStart + int64(count) - 1}})
			if err != nil {
				return err
			}
			if actual := len(tracker.GetSnapshot().Sections); actual != count {
				t.Errorf("expected %d objects, actual %d", count, actual)
			}
			whileListed()
			return nil
		})
		return err
	}
	err := listObjects(t.Context(), len(objects), func() {})
	if err == nil || status.GetCode(err) != status.InvalidArgument || !strings.Contains(err.Error(), "memory limit") {
		t.Errorf("expected a refusal that names the limit, actual %v", err)
	}
	const largeCount = maxObjectCount * 3 / 4
	for range 2 {
		err := listObjects(t.Context(), largeCount, func() {
			if err := listObjects(t.Context(), 100, func() {}); err != nil {
				t.Errorf("a small query failed beside a large one: %v", err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			defer cancel()
			if err := listObjects(ctx, largeCount, func() {}); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("expected a second large query to wait, actual %v", err)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
