package compactor

import "ringlog/internal/storage/purge"

// NewPurger returns a purger that shares the resources of c.
func (c *Compactor) NewPurger() *purge.Purger {
	return &purge.Purger{Store: c.store, Merger: c.merger, Collector: c.collector, DeletionDelay: c.config.DeletionDelay}
}

// IsTenantOwner reports whether this node maintains the objects of tenant.
func (c *Compactor) IsTenantOwner(tenant string) bool {
	return c.config.IsOwner(formatTenantJob(tenant))
}

// IsPurgeOwner reports whether this node processes the delete requests of all tenants.
func (c *Compactor) IsPurgeOwner() bool { return c.getReachableOwner("purge") == c.config.NodeID }
