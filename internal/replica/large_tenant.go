package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A search reads every record and level-0 section in its range, so a tenant that sends much must have few of both. Its
// records are therefore flushed within seconds, to level-0 objects that hold no small tenant, and each such object is
// published at once. Small tenants thus get no more sections from the frequent flushes, and a large tenant's notices are
// released whole, by the same rule as all others (T9).
//
// Each replica classifies tenants by the records that it stores. The class only decides when work is done, so replicas
// need not agree on it.

const (
	defaultLargeTenantBytes = 4 << 20
	// largeFlushAge replaces a longer Policy.FlushAge for a large tenant. It is also the window of the classification.
	largeFlushAge = 5 * time.Second
	// largeTenantLifetime is how long a tenant stays large after its last window with Policy.LargeTenantBytes.
	largeTenantLifetime = time.Minute
	// A publication waits for the next round of each of its tenants, so several must be able to wait together.
	maxLargePublications   = 32
	maxLargePublishObjects = 8
)

// largeTenants is the state of the classification.
type largeTenants struct {
	// windowBytes holds the bytes that each tenant has sent since windowStart.
	windowStart time.Time
	windowBytes map[string]int64
	// largeUntil holds the time at which each large tenant becomes small.
	largeUntil map[string]time.Time
	// largeFlushBytes is the part of holdings.flushBytes that belongs to records with isLarge.
	largeFlushBytes int64
	// flushTurn orders the replicas by their last flushes of large tenants.
	flushTurn uint64
}

// classifyRecord follows the addition of record to the holdings.
func (r *Replica) classifyRecord(record *Record) {
	now := record.storeTime
	if r.windowBytes == nil || now.Sub(r.windowStart) >= largeFlushAge {
		r.windowStart = now
		r.windowBytes = map[string]int64{}
		maps.DeleteFunc(r.largeUntil, func(_ string, until time.Time) bool { return now.After(until) })
	}
	_, wasLarge := r.largeUntil[record.Tenant]
	r.windowBytes[record.Tenant] += record.estimateFlushBytes()
	isAboveThreshold := r.windowBytes[record.Tenant] >= cmp.Or(r.config.Policy.LargeTenantBytes, defaultLargeTenantBytes)
	if isAboveThreshold {
		r.largeUntil[record.Tenant] = now.Add(largeTenantLifetime)
	}
	if wasLarge {
		r.markLarge(record)
	} else if isAboveThreshold {
		r.markLarge(r.tenantRecords[record.Tenant]...)
	}
}

func (r *Replica) markLarge(records ...*Record) {
	for _, record := range records {
		if !record.isLarge {
			record.isLarge = true
			r.largeFlushBytes += record.estimateFlushBytes()
		}
	}
}

// hasFlushTurn reports whether this replica should flush the next full batch of large tenants. Searches scan a level-0
// object on the node that flushed it, so taking turns spreads both loads over all three nodes.
func (r *Replica) hasFlushTurn(now time.Time) bool {
	return !slices.ContainsFunc(r.peers, func(p *peer) bool {
		return p.isConnected(now) && !p.summary.Flush.IsFailing &&
			cmp.Or(cmp.Compare(p.summary.FlushTurn, r.flushTurn), cmp.Compare(p.rank, r.config.Rank)) < 0
	})
}

// passFlushTurn makes this replica the last in turn. The summary that says so also lists the records of its new flush.
func (r *Replica) passFlushTurn() {
	for _, p := range r.peers {
		if p.summary != nil {
			r.flushTurn = max(r.flushTurn, p.summary.FlushTurn)
		}
	}
	r.flushTurn++
}

// advanceLargePublish publishes the objects of large tenants, newest first, because searches need those most. An object
// is the responsibility of the first-ranked replica that holds its notice and can publish.
func (r *Replica) advanceLargePublish(now time.Time) {
	if len(r.notices) == 0 || !r.largePublisher.canStart(now, maxLargePublications) || !r.hasPeerInformation(now) {
		return
	}
	owned := r.state.selectUnpublished(r.noticeIDs).Subtract(r.largePublisher.running)
	// A preceding peer may not have copied a notice that was stored after settledTime, or may have published it already.
	settledTime := now
	for _, p := range r.peers {
		if !p.isConnected(now) || p.summary.LargePublish.IsFailing {
			continue
		}
		owned = owned.Subtract(p.summary.LargePublish.Running)
		if p.rank < r.config.Rank {
			owned = owned.Subtract(p.summary.Notices)
			settledTime = p.receiveTime.Add(-deliveryTimeout)
		}
	}
	var batch []*Notice
	for _, notice := range slices.Backward(r.notices) {
		id := notice.Object.ID
		isDue := !now.Before(notice.retryTime) && !notice.storeTime.After(settledTime)
		if len(batch) < maxLargePublishObjects && id.IsLargeTenantObject() && isDue && owned.Contains(id) {
			batch = append(batch, notice.Notice)
		}
	}
	if batch != nil {
		r.startPublish(&r.largePublisher, now, batch)
	}
}
