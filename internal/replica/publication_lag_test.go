package replica

import (
	"maps"
	"testing"
	"time"

	"ringlog/internal/model"
)

func TestOnlyLargeTenantsHaveAPublicationLag(t *testing.T) {
	p := newTestPartition(t)
	p.appendEverywhere(func(header *Header) { header.Tenant = "small" })
	p.appendEverywhere(func(header *Header) {
		header.Tenant = "large"
		header.ID.Sequence += model.LargeTenantSequence
	})
	for _, expected := range []map[string]time.Duration{{"large": 4 * time.Second}, {}} {
		p.runFor(4 * time.Second)
		lags := map[string]time.Duration{}
		if isValid := p.nodes[0].CollectPublicationLags(lags); !isValid || !maps.Equal(lags, expected) {
			t.Errorf("expected the lags %v, actual %v with isValid %t", expected, lags, isValid)
		}
		p.runFor(largeFlushAge)
	}
}
