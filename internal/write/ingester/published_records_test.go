package ingester

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
)

// A slice and a flush can take the same record without any fault.
func TestFlushOfPublishedRecordsIsNoFailure(t *testing.T) {
	c := newTestCluster(t, 0)
	c.storage.hasPublishedAll.Store(true)
	c.appendRecords(3)
	c.waitForAllRecords(0)
	c.check(c.nodes[0].ingester.Flush(t.Context()))
	for index, node := range c.nodes {
		if count := testutil.ToFloat64(node.ingester.metrics.failures.WithLabelValues("flush")); count != 0 {
			t.Errorf("node %d has counted %v failed flushes, expected 0", index, count)
		}
	}
}
