package replica

// CollectTenants adds the tenants of the replica's records and notices to tenants.
func (r *Replica) CollectTenants(tenants map[string]struct{}) {
	for tenant := range r.tenantRecords {
		tenants[tenant] = struct{}{}
	}
	for _, notice := range r.notices {
		for _, section := range notice.Object.Sections {
			tenants[section.Tenant] = struct{}{}
		}
	}
}
