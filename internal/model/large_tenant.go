package model

// LargeTenantSequence precedes the sequences of large tenants' records and level-0 objects. Those are published within
// seconds and the others much later, so a series of their own keeps the sets of flushed and published IDs short.
const LargeTenantSequence = 1_000_000_000_000

// IsLargeTenantObject reports whether id names a record or level-0 object that holds only large tenants.
func (id ID) IsLargeTenantObject() bool { return id.Sequence > LargeTenantSequence }
