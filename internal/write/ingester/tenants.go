package ingester

import (
	"maps"
	"slices"
)

// ListTenants returns the tenants of which the node holds unpublished lines, in no order. i may be nil.
func (i *Ingester) ListTenants() []string {
	if i == nil {
		return nil
	}
	tenants := map[string]struct{}{}
	for _, p := range i.getPartitions() {
		p.withLock(func() { p.replica.CollectTenants(tenants) })
	}
	return slices.Collect(maps.Keys(tenants))
}
