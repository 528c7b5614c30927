package query_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
)

// fixedDeletions is a plan.DeletionSource.
type fixedDeletions []model.Deletion

func (d fixedDeletions) GetDeletions(string) model.DeletionSet {
	return model.DeletionSet{Deletions: d}
}

func (fixedDeletions) RefreshDeletions(context.Context, string, uint64) error { return nil }

func (c *testCluster) compileExclusions() block.Exclusions {
	return mustSucceed(logql.CompileDeletions(c.queriers[0].Coordinator.GetDeletions(testTenant).Deletions))
}

// TestResultsOmitDeletedEntries has deletions that remove whole streams, and that split a stream of a block into several spans.
func TestResultsOmitDeletedEntries(t *testing.T) {
	setDeletions := func(config *query.Config) {
		config.Deletions = fixedDeletions{
			{Query: `{pod=~".+"} |~ "n=[37]"`, TimeRange: model.AllTime},
			{Query: `{service_name="s0"} |= "red" != "n=1"`, TimeRange: model.TimeRange{Min: testStart + int64(2*time.Second), Max: testStart + int64(30*time.Second)}},
			{Query: `{service_name="s1"}`, ExemptSelectors: []string{`{pod=~"1.*"}`}, TimeRange: model.TimeRange{Max: testStart + int64(20*time.Second)}},
		}
	}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			newRandomWorld(t, seed, setDeletions).checkRandomQueries(t)
			newMetricWorld(t, seed, setDeletions).checkRandomHistory(t, rangeAggregations)
		})
	}
}

func TestPagesOfOneTimestampOmitDeletedEntries(t *testing.T) {
	c := newTestCluster(t, 3, func(config *query.Config) {
		config.Deletions = fixedDeletions{{Query: `{app="web"} |~ "[13579]$"`, TimeRange: model.AllTime}}
	})
	c.pushTies(1, 100)
	request := newLogRequest(`{app="web"}`, logs.Forward, 2)
	request.TimeRange = model.TimeRange{Min: testStart + 10, Max: testStart + 10}
	request.Skip = 10
	for _, phase := range []string{"records", "flushed"} {
		entries := mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), request)).Entries
		if len(entries) != 2 || entries[0].Line != "20" || entries[1].Line != "22" {
			t.Errorf("%s: the page is %v, expected the lines 20 and 22", phase, entries)
		}
		c.flushAll(0)
	}
}
