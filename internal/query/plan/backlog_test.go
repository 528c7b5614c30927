package plan

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/quorum"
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
			coordinator := NewCoordinator(Config{Memory: manager, Lister: backlogLister{recordCount}})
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
