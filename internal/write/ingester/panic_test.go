package ingester

import (
	"testing"

	"ringlog/internal/status"
)

func TestPanicInTheCheckOfARecordFailsOnlyItsAppend(t *testing.T) {
	c := newTestCluster(t, 0)
	c.waitUntilReady(0, 1, 2)
	if err := c.appendRecord(testTenant, []byte(panickingPayload)); err == nil || status.GetCode(err) != status.Unavailable {
		t.Errorf("the append returned %v, expected status.Unavailable", err)
	}
	c.appendRecords(1)
	c.checkContent()
}
