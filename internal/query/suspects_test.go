package query_test

import (
	"context"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/plan"
	"ringlog/internal/quorum"
)

// suspectingLister adds suspects to each listing.
type suspectingLister struct {
	plan.Lister
	suspects map[model.NodeID]bool
}

func (l suspectingLister) List(ctx context.Context, request quorum.ListRequest) (quorum.Listing, error) {
	listing, err := l.Lister.List(ctx, request)
	listing.Suspects = l.suspects
	return listing, err
}

func TestSuspectThatAnswersNoPingGetsNoTask(t *testing.T) {
	suspects := map[model.NodeID]bool{}
	c := newTestCluster(t, 4, func(config *query.Config) { config.Lister = suspectingLister{config.Lister, suspects} })
	c.pushNumberedLines(1, 10)
	c.pausedAddress = c.servers[0].GetAddress()
	suspects[c.ring.Nodes[0].ID] = true
	result := mustSucceed(c.queriers[2].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Forward, 100)))
	if len(result.Entries) != 10 || result.Statistics.TaskCount != 1 {
		t.Errorf("expected 10 entries from one task, actual %d and %+v", len(result.Entries), result.Statistics)
	}
	// The record's other holder is suspected wrongly.
	suspects[c.ring.Nodes[1].ID] = true
	checkQueryCounts(t, c.queriers[3], 1, 10)
}
