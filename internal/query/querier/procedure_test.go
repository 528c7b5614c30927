package querier

import (
	"context"
	"testing"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

func TestPanicInATaskFailsOnlyItsQuery(t *testing.T) {
	c := newTestCluster(t, 3)
	c.pushNumberedLines(3, 2)
	panicking := newProcedure(499, func(running *task, ctx context.Context, _ *int) (int, error) {
		mustSucceed(0, running.reserveMemory(ctx, memory.LocalScan, 1))
		panic("bug")
	})
	for _, q := range c.queriers {
		panicking.register(q)
	}
	for index, worker := range c.queriers {
		_, err := c.queriers[0].runQuery(t.Context(), logKind, testTenant, func(ctx context.Context, running *query) error {
			_, err := panicking.call(ctx, running, c.ring.Nodes[index:index+1], new(0))
			return err
		})
		if err == nil || status.GetCode(err) != status.Internal {
			t.Errorf("worker %d: expected an internal error, actual %v", index, err)
		}
		if heldBytes, _ := worker.config.Memory.GetUsage(memory.LocalScan); heldBytes != 0 {
			t.Errorf("worker %d still holds %d bytes", index, heldBytes)
		}
	}
	checkQueryCounts(t, c.queriers[0], 3, 2)
}

func TestRemoteReplicaWithoutTheRecordCausesAReplan(t *testing.T) {
	c := newTestCluster(t, 3)
	holders := c.ring.Nodes[1:2]
	parameters := &entryParameters{
		Pipeline: pipelineName{Query: `{app="web"}`}, Limit: 1,
		Records: &recordBatch{IDs: []model.ID{c.allocateID()}, UnlistedHolders: []model.NodeID{holders[0].ID}},
	}
	_, err := c.queriers[0].runQuery(t.Context(), logKind, testTenant, func(ctx context.Context, running *query) error {
		_, err := collectEntriesProcedure.call(ctx, running, holders, parameters)
		return err
	})
	if !isStaleError(err) {
		t.Errorf("expected an error that causes a replan, actual %v", err)
	}
}
