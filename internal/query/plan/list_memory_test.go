package plan

import (
	"context"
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
		if manager.GetOverflowBytes() != 0 {
			t.Error("the query has not released its overflow")
		}
	})
}
