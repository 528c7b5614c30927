package plan

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

// backlogLister represents a tenant with recordCount unflushed records.
type backlogLister struct{ recordCount int }

func (l backlogLister) List(_ context.Context, _ string, _ model.TimeRange, maxRecords int, _ quorum.Cursor) (quorum.Listing, error) {
	if maxRecords < l.recordCount {
		return quorum.Listing{}, quorum.TooManyRecordsError{RequiredLimit: l.recordCount}
	}
	return quorum.Listing{}, nil
}

func TestQueriesOverABacklogRunConcurrently(t *testing.T) {
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	// listTwice lists the records for a second query while a first one runs.
	listTwice := func(recordCount int) (err error) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			coordinator := NewCoordinator(Config{Memory: manager, Lister: backlogLister{recordCount},
				Rings: ring.NewStaticProvider(nil)})
			for index := 0; index < 2 && err == nil; index++ {
				query := &Query{coordinator: coordinator, tenant: "acme"}
				defer query.releaseListing()
				if _, err = query.ListUnpublished(ctx, model.AllTime, quorum.Cursor{}); err != nil && index == 0 {
					t.Fatal(err)
				}
			}
		})
		return err
	}
	for _, recordCount := range []int{13_600, 136_000} {
		if err := listTwice(recordCount); err != nil {
			t.Errorf("with %d records: %v", recordCount, err)
		}
	}
}

// countingLister returns recordCount records, and counts its calls.
type countingLister struct{ recordCount, callCount int }

func (l *countingLister) List(ctx context.Context, tenant string, timeRange model.TimeRange, maxRecords int, cursor quorum.Cursor,
) (quorum.Listing, error) {
	l.callCount++
	_, err := backlogLister{l.recordCount}.List(ctx, tenant, timeRange, maxRecords, cursor)
	return quorum.Listing{Records: make([]quorum.ListedRecord, l.recordCount)}, err
}

func TestLargeShardListsABurstOnceAndReservesItsMemory(t *testing.T) {
	lister := &countingLister{}
	largeShard := ringtest.Modify(t, ringtest.NewRing(t, ringtest.NewNodes(9)), func(state *ring.State) {
		state.Placements[0].DefaultShardSize = largeShardPartitionCount
	})
	query := &Query{tenant: "acme", coordinator: NewCoordinator(Config{
		Memory: memorytest.NewManager(t, memorytest.MinLimitBytes), Lister: lister,
		Rings: ring.NewStaticProvider(largeShard),
	})}
	defer query.releaseListing()
	lister.recordCount = 2 * int(query.GetUnaccountedSourceCount())
	_, err := query.ListUnpublished(t.Context(), model.AllTime, nil)
	if err != nil || lister.callCount != 1 || query.lists.maxRecordCount < lister.recordCount {
		t.Errorf("%d records took %d listings and a reservation for %d; error %v",
			lister.recordCount, lister.callCount, query.lists.maxRecordCount, err)
	}
}
