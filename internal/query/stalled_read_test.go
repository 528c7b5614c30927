package query_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/query"
	"ringlog/internal/query/logs"
	"ringlog/internal/sched"
	"ringlog/internal/wait/waittest"
)

// A search stalls in a read of the WAL, on a node with one CPU slot. The tenant's next request needs a slot to parse its query.
func TestStalledReadOfARecordLeavesTheTenantACPUSlot(t *testing.T) {
	var readCount atomic.Int64
	resume := make(chan struct{})
	c := newTestCluster(t, 3, disableHedges, countRecordReads(&readCount, func(int64) { <-resume }),
		func(config *query.Config) { config.Scheduler = sched.New(1) })
	c.pushNumberedLines(1, 1)
	for key, record := range c.records {
		record.listed.Holders = record.listed.Holders[:1]
		c.records[key] = record
	}
	var search sync.WaitGroup
	defer search.Wait()
	defer close(resume)
	search.Go(func() {
		_, _ = c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, 100))
	})
	waittest.WaitUntil(t, time.Minute, "the read has stalled", func() bool { return readCount.Load() > 0 })
	acquireSlot := func(tenant string) error {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		return c.queriers[0].config.Scheduler.Run(ctx, sched.Request{Class: sched.Search, Tenant: tenant}, func(func() error) error { return nil })
	}
	mustSucceed(0, acquireSlot("other"))
	mustSucceed(0, acquireSlot(testTenant))
}
