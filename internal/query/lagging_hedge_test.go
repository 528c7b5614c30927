package query_test

import (
	"context"
	"testing"
	"time"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/wire"
	"ringlog/internal/quorum"
	"ringlog/internal/require"
	"ringlog/internal/wait"
)

func TestHedgeThatLacksARecordDoesNotRepeatACount(t *testing.T) {
	t.Parallel()
	const procedure wire.Procedure[struct{}, struct{}] = 489
	c := newTestCluster(t, 3, func(config *query.Config) { config.MinHedgeDelay = time.Millisecond })
	holder, hedgeEnded := c.servers[1].GetPeer().ID, wait.NewSignal()
	for _, server := range c.servers {
		server.Handle(procedure.GetMethod(), func(ctx context.Context, _ []byte) ([]byte, error) {
			if server.GetPeer().ID != holder {
				defer hedgeEnded.Notify()
				return wire.Encode(wire.Reply[struct{}]{MissingRecords: []int{0}})
			}
			// The hedge's reply gets time to arrive first. The test passes without that, but proves less.
			wait.SleepInterruptibly(ctx, time.Minute, hedgeEnded)
			wait.Sleep(ctx, 50*time.Millisecond)
			return wire.Encode(wire.Reply[struct{}]{})
		})
	}
	record := &quorum.ListedRecord{Partition: c.ring.GetReadSet(testTenant)[0].ID, Holders: []model.NodeID{holder}}
	request := plan.Request{Tenant: testTenant, ResultClass: memory.Aggregate}
	_, err := c.queriers[0].Coordinator.Run(t.Context(), request, func(ctx context.Context, running *plan.Query) error {
		return plan.Scatter(ctx, running, plan.Job[struct{}, struct{}]{
			Procedure: procedure, Sources: []plan.Source{{Record: record}}, IsAllOrNothing: true,
			Prepare: func([]int, int) *struct{} { return &struct{}{} },
			Collect: func([]int, *struct{}, *struct{}) error { return nil },
		})
	})
	require.NoError(t, err)
}
