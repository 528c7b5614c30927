package query_test

import (
	"testing"
	"time"
)

// The query has a cached manifest and a listing, and a longer retention then deletes all objects of both.
func TestQueryIsCompleteBesideAnExpiryFence(t *testing.T) {
	const recordCount, streamCount = 6, 4
	for kind, check := range countChecks {
		t.Run(kind, func(t *testing.T) {
			c := newTestCluster(t, 3)
			c.pushNumberedLines(recordCount, streamCount)
			c.flushAll(0)
			c.publishPartition(0)
			check(t, c.queriers[0], recordCount, streamCount)
			var finishedTenants []string
			c.afterList = func() {
				mustSucceed(0, c.compactor.CompactAll(t.Context(), time.Hour))
				finishedTenants = mustSucceed(c.compactor.FenceExpiries(t.Context(), func(string) bool { return true }))
			}
			for _, querier := range c.queriers {
				check(t, querier, recordCount, streamCount)
			}
			if len(finishedTenants) != 1 {
				t.Errorf("the fence has finished the tenants %v, expected %s", finishedTenants, testTenant)
			}
		})
	}
}
