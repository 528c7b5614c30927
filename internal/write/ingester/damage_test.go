package ingester

import (
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/status"
)

const damagedPayload = "damaged in transit"

func (*fakeStorage) CheckRecord(payload []byte) error {
	if string(payload) == damagedPayload {
		return block.ErrCorrupt
	}
	return nil
}

func TestRecordWithAWrongChecksumIsNotStored(t *testing.T) {
	c := newTestCluster(t, 0)
	c.waitUntilReady(0, 1, 2)
	if err := c.appendRecord("acme", []byte(damagedPayload)); err == nil || status.GetCode(err) != status.Unavailable {
		t.Errorf("the append returned %v, expected status.Unavailable", err)
	}
	for rank := range c.nodes {
		if count := c.getRecordCount(rank); count != 0 {
			t.Errorf("rank %d holds %d records, expected 0", rank, count)
		}
	}
}
