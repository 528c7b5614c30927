package plan

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/knownbug"
	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query/wire"
	"ringlog/internal/quorum"
)

func TestUndecodedRepliesAreReserved(t *testing.T) {
	line := make([]byte, 30<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(line)
	response, err := wire.Encode(wire.Reply[[]byte]{Result: line})
	if err != nil {
		t.Fatal(err)
	}
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	query := &Query{coordinator: &Coordinator{config: Config{Memory: manager}}, result: manager.NewReservation(memory.LogResult, "acme")}
	defer query.result.Release()
	finished := &outcome[int, []byte]{}
	knownbug.Expect(t, "Queries for very long lines exceed the memory limit", func() error {
		err := (&scatter[int, []byte]{query: query}).receiveResponse(finished, response)
		if reservedBytes, _ := manager.GetUsage(memory.LogResult); err == nil && reservedBytes < int64(len(finished.response)) {
			return fmt.Errorf("the query holds a reply of %d bytes with a reservation of %d", len(finished.response), reservedBytes)
		}
		return nil
	})
}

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
			coordinator := &Coordinator{config: Config{Memory: manager, Lister: backlogLister{recordCount}}}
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
	if err := listTwice(13_600); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "Queries over a large backlog run one at a time", func() error { return listTwice(136_000) })
}
