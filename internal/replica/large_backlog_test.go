package replica

import (
	"maps"
	"testing"
	"time"

	"ringlog/internal/model"
)

func TestOnlyLargeTenantsHaveABacklog(t *testing.T) {
	p := newTestPartition(t)
	p.appendEverywhere(func(header *Header) { header.Tenant = "small" })
	p.appendEverywhere(func(header *Header) {
		header.Tenant = "large"
		header.RawBytes = 1000
		header.ID.Sequence += model.LargeTenantSequence
	})
	for _, expected := range []map[string]int64{{"large": 1000}, {}} {
		p.runFor(4 * time.Second)
		actual := map[string]int64{}
		if p.nodes[0].AddLargeBacklogs(actual); !maps.Equal(actual, expected) {
			t.Errorf("expected the backlogs %v, actual %v", expected, actual)
		}
		p.runFor(largeFlushAge)
	}
}
