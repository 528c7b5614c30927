package replica

import (
	"maps"
	"slices"
	"time"
)

// A slice needs the tenant's owner, its tables and its manifest, and a flush needs none of them. But a line costs a third more if it
// passes through level 0, and counts must then compare it with its neighbors. So no overload, outage, request or ring change sends a
// large tenant there; backpressure bounds its backlog. It falls back to level 0 only if waiting cannot help or risks the records:
//
//   - A slice has failed with ErrNeedsLevel0.
//   - Slices fail on a replica that has no peer, or a faulty disk.
//   - The node stops, and slices have not published its records within sliceStopTime.
//
// The summaries name the tenants of the first two cases, because any replica may be responsible for their flushes. A replica that
// disagrees only causes a copy.

const (
	// A tenant uses level 0 for failureFallbackTime after ErrNeedsLevel0, and for fallbackTime after any other cause.
	fallbackTime, failureFallbackTime = 10 * time.Second, 30 * time.Second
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
