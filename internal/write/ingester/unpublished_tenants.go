package ingester

import (
	"maps"
	"slices"

	"ringlog/internal/model"
)

// ListUnpublishedTenants returns the tenants of this node's notices, in no order.
func (i *Ingester) ListUnpublishedTenants() []string {
	tenants := map[string]bool{}
	for _, p := range i.getPartitions() {
		var objects [][]model.Section
		p.withLock(func() { objects = p.replica.ListNoticeSections() })
		for _, sections := range objects {
			for index := range sections {
				tenants[sections[index].Tenant] = true
			}
		}
	}
	return slices.Collect(maps.Keys(tenants))
}
