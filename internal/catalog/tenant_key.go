package catalog

// FormatTenantKey returns the key under prefix of an object of tenant that another package owns.
func FormatTenantKey(prefix, tenant string) string { return prefix + encodeTenant(tenant) }
