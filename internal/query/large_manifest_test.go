package query_test

import (
	"context"
	"fmt"
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/wire"
)

// A metric or label query lists all objects of its time range at once.
func TestListedObjectsAreWithinTheMemoryBudget(t *testing.T) {
	const objectCount, minObjectBytes = 20_000, 256
	c := newSmallCluster(t)
	transaction := mustSucceed(catalog.NewStore(catalog.Config{Bucket: c.store}).Begin(t.Context(), testTenant))
	objects := make([]catalog.Object, objectCount)
	for index := range objects {
		timestamp := testStart + int64(index)
		objects[index] = transaction.NewObject()
		objects[index].Section = model.Section{Tenant: testTenant, TimeRange: model.TimeRange{Min: timestamp, Max: timestamp}}
	}
	mustSucceed(transaction.Commit(t.Context(), catalog.Change{Add: objects}))
	c.publishedThrough = testRange.Max
	q, request := c.queriers[0], plan.Request{Tenant: testTenant, ResultClass: memory.Aggregate}
	knownbug.Expect(t, "Long metric and label queries of a very large tenant exceed the memory limit", func() (excess error) {
		mustSucceed(q.Coordinator.Run(t.Context(), request, func(ctx context.Context, running *plan.Query) error {
			count := len(mustSucceed(running.TrackSources(ctx, wire.Cell{TimeRange: testRange})).GetSnapshot().Sections)
			if reservedBytes, _ := q.config.Memory.GetUsage(memory.Listing); reservedBytes < int64(count)*minObjectBytes {
				excess = fmt.Errorf("the query holds %d objects with a reservation of %d bytes", count, reservedBytes)
			}
			return nil
		}))
		return excess
	})
}
