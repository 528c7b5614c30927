package replica

import (
	"slices"

	"ringlog/internal/model"
)

// A ring change fences the old placement, which is retired once no partition has unpublished data of it (I2). Most
// tenants keep their shard, though, and queries still find their data here. Such data is therefore promoted: it counts
// as data of the newest writable placement, and only the rest is drained.
//
// A placement that is not writable yet may be abandoned, so nothing is promoted to it. Promotion is not durable. After
// a restart, data that cannot be promoted again counts for its original placement, which blocks the retirement of that
// one and of all later ones (T16).

// writePlacement is the newest writable placement of the ring.
type writePlacement struct {
	number uint64
	// hasTenant reports whether the tenant's shard includes the partition.
	hasTenant func(tenant string) bool
}

// SetWritePlacement promotes the data of the tenants that hasTenant accepts to the writable placement number.
func (r *Replica) SetWritePlacement(number uint64, hasTenant func(tenant string) bool) {
	if number <= r.writePlacement.number {
		return
	}
	// A tenant has a section in most notices, and hasTenant hashes it with every partition.
	isInShard := map[string]bool{}
	r.writePlacement = writePlacement{number, func(tenant string) bool {
		result, isKnown := isInShard[tenant]
		if !isKnown {
			result = hasTenant(tenant)
			isInShard[tenant] = result
		}
		return result
	}}
	for _, record := range r.records {
		r.promoteRecord(record)
	}
	for index := range r.notices {
		r.promoteNotice(&r.notices[index])
	}
}

func (r *Replica) promoteRecord(record *Record) {
	if record.countedPlacement < r.writePlacement.number && r.writePlacement.hasTenant(record.Tenant) {
		r.promotePlacement(&record.countedPlacement)
	}
}

// promoteNotice requires that all tenants of the notice stay, because a notice is released only as a whole.
func (r *Replica) promoteNotice(notice *storedNotice) {
	isLeaving := func(section model.Section) bool { return !r.writePlacement.hasTenant(section.Tenant) }
	if notice.countedPlacement < r.writePlacement.number && !slices.ContainsFunc(notice.Object.Sections, isLeaving) {
		r.promotePlacement(&notice.countedPlacement)
	}
}

func (r *Replica) promotePlacement(countedPlacement *uint64) {
	r.countPlacement(*countedPlacement, -1)
	*countedPlacement = r.writePlacement.number
	r.countPlacement(*countedPlacement, 1)
}
