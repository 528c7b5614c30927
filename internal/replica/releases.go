package replica

import (
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
)

// A replica releases a record or a notice when it drops it as published. Listing.PublishMark covers every release, but it is one
// counter for all tenants, and only a read of the bucket satisfies it. This file lets a query of recent entries do without that read.
//
// The node that commits a record or a section sends the replicas a receipt with the manifest's version. After the release, listings
// require that version, and any copy of it or of a later one will do. Receipts are neither stored nor repeated: a release without
// one, or by an earlier process, requires a read of the bucket as before (T3), but only for its own tenant and timestamps.

// releasePruneInterval is the least time between two passes over releaseLog.tenants.
const releasePruneInterval = time.Minute

// ManifestRequirement says which manifests hold a tenant's entries of a time range that have left a replica.
type ManifestRequirement struct {
	_          struct{} `cbor:",toarray"`
	MinVersion uint64
	// Unless Mark is 0, the version must also be at least that of a read of the bucket that began after the reader saw this value.
	Mark uint64
}

// releaseBound describes releases without a receipt. mark is 0 if there are none.
type releaseBound struct {
	maxTimestamp int64
	mark         uint64
}

func (b *releaseBound) include(timestamp int64, mark uint64) {
	*b = releaseBound{max(b.maxTimestamp, timestamp), mark}
}

// tenantReleases is what a replica knows about one tenant's commits.
type tenantReleases struct {
	// committedIDs holds the records and notices that have a receipt. version is the highest one of all receipts.
	committedIDs model.IDSet
	version      uint64
	// maxTimestamp bounds the releases that had a receipt.
	maxTimestamp   int64
	withoutReceipt releaseBound
}

// releaseLog covers every entry that has left the replica.
type releaseLog struct {
	tenants map[string]tenantReleases
	// initial covers all tenants until the replica was ready, and pruned those that were removed from tenants.
	initial, pruned releaseBound
	packReceipts    []model.CommitReceipt
	markCount       uint32
	pruneTime       time.Time
}

func (r *Replica) allocateReleaseMark() uint64 {
	r.releases.markCount++
	return r.config.Generation<<32 + uint64(r.releases.markCount)
}

// AddReceipt records receipt for those of its IDs that the replica holds.
func (r *Replica) AddReceipt(receipt model.CommitReceipt) {
	log := &r.releases
	if len(receipt.PackIDs) > 0 {
		log.packReceipts = slices.DeleteFunc(append(log.packReceipts, receipt), func(other model.CommitReceipt) bool {
			return len(other.IDs.Intersect(r.noticeIDs)) == 0
		})
		return
	}
	known := log.tenants[receipt.Tenant]
	known.committedIDs = known.committedIDs.Union(receipt.IDs).Intersect(r.recordIDs.Union(r.noticeIDs).Union(r.noticesInProgress))
	known.version = max(known.version, receipt.ManifestVersion)
	log.setTenant(receipt.Tenant, known)
}

func (l *releaseLog) setTenant(tenant string, known tenantReleases) {
	if l.tenants == nil {
		l.tenants = map[string]tenantReleases{}
	}
	l.tenants[tenant] = known
}

// recordReleases must precede the removal of the records and notices that the saved state marks as published.
func (r *Replica) recordReleases() {
	recordIDs, noticeIDs := r.savedState.selectPublished(r.recordIDs.Union(r.damagedIDs)), r.savedState.selectPublished(r.noticeIDs)
	if len(recordIDs)+len(noticeIDs) == 0 {
		return
	}
	log, mark := &r.releases, r.allocateReleaseMark()
	for id := range recordIDs.All() {
		record := r.records[id]
		log.addRelease(record.Tenant, id, record.TimeRange.Max, mark)
	}
	for _, notice := range r.notices {
		if !noticeIDs.Contains(notice.Object.ID) {
			continue
		}
		packs := r.listPacksOf(notice.Object.ID)
		for _, section := range notice.Object.Sections {
			if !slices.ContainsFunc(packs, func(pack *Notice) bool { return pack.findSection(section.Tenant) != nil }) {
				log.addRelease(section.Tenant, notice.Object.ID, section.TimeRange.Max, mark)
			}
		}
	}
	if now := r.environment.Now(); now.Sub(log.pruneTime) >= releasePruneInterval {
		log.pruneTime = now
		log.pruneTenants(r.correctTime(now).Add(-model.RecentWindow).UnixNano(), r.recordIDs.Union(r.noticeIDs), mark)
	}
}

// listPacksOf returns the packs that the replica holds, and that a receipt names for the object id.
func (r *Replica) listPacksOf(id model.ID) (packs []*Notice) {
	for _, receipt := range r.releases.packReceipts {
		for _, notice := range r.notices {
			if receipt.IDs.Contains(id) && receipt.PackIDs.Contains(notice.Object.ID) {
				packs = append(packs, notice.Notice)
			}
		}
	}
	return packs
}

func (l *releaseLog) addRelease(tenant string, id model.ID, maxTimestamp int64, mark uint64) {
	known := l.tenants[tenant]
	if known.committedIDs.Contains(id) {
		known.maxTimestamp = max(known.maxTimestamp, maxTimestamp)
	} else {
		known.withoutReceipt.include(maxTimestamp, mark)
	}
	l.setTenant(tenant, known)
}

// pruneTenants removes the tenants that have no release from minTimestamp on, and no receipt for heldIDs. Any minTimestamp is safe.
func (l *releaseLog) pruneTenants(minTimestamp int64, heldIDs model.IDSet, mark uint64) {
	maps.DeleteFunc(l.tenants, func(_ string, known tenantReleases) bool {
		maxTimestamp := max(known.maxTimestamp, known.withoutReceipt.maxTimestamp)
		if maxTimestamp >= minTimestamp || len(known.committedIDs.Intersect(heldIDs)) > 0 {
			return false
		}
		l.pruned.include(maxTimestamp, mark)
		return true
	})
}

func (l *releaseLog) getRequirement(tenant string, minTimestamp int64) *ManifestRequirement {
	var requirement ManifestRequirement
	known := l.tenants[tenant]
	if minTimestamp <= known.maxTimestamp {
		requirement.MinVersion = known.version
	}
	for _, bound := range [...]releaseBound{l.initial, l.pruned, known.withoutReceipt} {
		if minTimestamp <= bound.maxTimestamp {
			requirement.Mark = max(requirement.Mark, bound.mark)
		}
	}
	return &requirement
}
