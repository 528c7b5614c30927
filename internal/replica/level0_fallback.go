package replica

import (
	"maps"
	"slices"
	"time"
)

// A slice needs the tenant's owner, its tables and its manifest, and a flush needs none of them. But a line costs a third more if it
// passes through level 0, and counts must then compare it with its neighbors. So no overload, outage or full disk sends a
// large tenant there; backpressure bounds its backlog. It falls back to level 0 only if waiting cannot help or risks the records:
//
//   - A slice has failed with ErrNeedsLevel0.
//   - Slices fail on a replica that has no peer, or a faulty disk.
//   - A flush request or a ring change waits, and the partition has published no record of the tenant for maxStallTime. Those concern
//     all tenants, so they must not depend on the objects of one.
//   - The node stops, and slices have not published its records within sliceStopTime.
//
// The summaries name the tenants of the first three cases, because any replica may be responsible for their flushes. A replica that
// disagrees only causes a copy.

const (
	// A tenant uses level 0 for failureFallbackTime after ErrNeedsLevel0, and for fallbackTime after any other cause.
	fallbackTime, failureFallbackTime = 10 * time.Second, 30 * time.Second
	// maxStallTime exceeds the replacement of an owner or a table node several times.
	maxStallTime = 45 * time.Second
	// sliceStopTime covers a slice on a busy node. The owner may have exited already, if the whole cluster stops.
	sliceStopTime = 4 * time.Second
	// largeFlushAge replaces a longer Policy.FlushAge for a large tenant, since a search reads every record in its range.
	largeFlushAge = 5 * time.Second
)

func (r *Replica) startFallback(tenant string, end time.Time, cause string) {
	if r.fallbackEnds == nil {
		r.fallbackEnds = map[string]time.Time{}
	}
	previous, isKnown := r.fallbackEnds[tenant]
	if end.After(previous) {
		r.fallbackEnds[tenant] = end
	}
	if !isKnown {
		r.isSummaryDue = true
		r.environment.ReportFallback(tenant, cause)
	}
}

// startDueFallback checks the causes that are not the result of one call.
func (r *Replica) startDueFallback(now time.Time, tenant string, candidates *flushCandidates) {
	isConnected := func(p *peer) bool { return p.isConnected(now) }
	isUrgent := func(record *Record) bool { return record.isLarge && r.isUrgent(record, candidates) }
	switch end := now.Add(fallbackTime); {
	case r.areSlicesFailing(now, tenant) && !slices.ContainsFunc(r.peers, isConnected):
		r.startFallback(tenant, end, "a slice has failed, and the replica has no peer")
	case now.Sub(r.largeProgressTimes[tenant]) >= maxStallTime && (len(candidates.requested) > 0 || r.hasFencedData()) &&
		slices.ContainsFunc(r.tenantRecords[tenant], isUrgent):
		r.startFallback(tenant, end, "a flush or a ring change waits, and no slice is committed")
	}
}

// RequestEarlyFlush is RequestFlush for a node that must free its WAL. It omits the records of slices, which are never old.
func (r *Replica) RequestEarlyFlush() (cancel func()) {
	if r.usesSlices() {
		return r.requestFlush(selectClass(r.recordIDs.Union(r.damagedIDs), false), func() {})
	}
	return r.RequestFlush(func() {})
}

// ReportDiskFault is for a node that may soon lose its WAL.
func (r *Replica) ReportDiskFault() {
	now := r.environment.Now()
	for _, tenant := range slices.Sorted(maps.Keys(r.largeRecordCounts)) {
		if r.areSlicesFailing(now, tenant) {
			r.startFallback(tenant, now.Add(fallbackTime), "a slice has failed, and the disk is faulty")
		}
	}
}

// hasFallback reports whether this replica leaves the records of a large tenant to flushes.
func (r *Replica) hasFallback(tenant string, now time.Time) bool {
	_, hasOwnFallback := r.fallbackEnds[tenant]
	return hasOwnFallback || !r.usesSlices() || r.isStopping() && now.Sub(r.stopTime) >= sliceStopTime ||
		slices.ContainsFunc(r.peers, func(p *peer) bool {
			return p.isConnected(now) && slices.Contains(p.summary.FallbackTenants, tenant)
		})
}

func (r *Replica) hasAnyFallback(now time.Time) bool {
	for tenant := range r.largeRecordCounts {
		if r.hasFallback(tenant, now) {
			return true
		}
	}
	return false
}
