package replica

import (
	"slices"
	"time"

	"ringlog/internal/model"
)

// A search reads every record and level-0 section in its range, so a tenant that sends much must have few of both. Its
// records are therefore flushed within seconds, to level-0 objects that hold no small tenant, and each such object is
// published at once. Small tenants thus get no more sections from the frequent flushes, and a large tenant's notices are
// released whole, by the same rule as all others (T9).
//
// The distributor decides the class, and the record's ID carries it, so all replicas agree on it.

const (
	// largeFlushAge replaces a longer Policy.FlushAge for a large tenant.
	largeFlushAge = 5 * time.Second
	// A publication waits for the next round of each of its tenants, so several must be able to wait together.
	maxLargePublications   = 32
	maxLargePublishObjects = 8
	// maxUrgentPublications replaces maxLargePublications for the start of a publication of urgent notices.
	maxUrgentPublications = 2 * maxLargePublications
	// expediteInterval is the time between two calls of Environment.ExpeditePublication.
	expediteInterval = time.Second
	// busyHandoverTime is longer than a summary usually takes.
	busyHandoverTime = 300 * time.Millisecond
)

// largeTenants is the state of flushing large tenants.
type largeTenants struct {
	// largeFlushBytes is the part of holdings.flushBytes that belongs to records with isLarge.
	largeFlushBytes int64
	// flushTurn orders the replicas by their last flushes of large tenants.
	flushTurn uint64
	// isBusy is what summaries say. The replica itself acts as busy until busyEndTime.
	isBusy      bool
	busyEndTime time.Time
	// expediteTime is the time of the last search for urgent objects in running publications.
	expediteTime time.Time
}

// updateBusyState makes a replica stop flushing before its peers start, and resume only after they have heard that it will.
// Otherwise two replicas would flush the same records, which is safe but wastes work.
func (r *Replica) updateBusyState(now time.Time) {
	isBusy := r.config.IsBusy != nil && r.config.IsBusy()
	if isBusy || r.isBusy {
		r.busyEndTime = now.Add(busyHandoverTime)
	}
	r.isSummaryDue = r.isSummaryDue || isBusy != r.isBusy
	r.isBusy = isBusy
}

// precedesInFlushing reports whether p, rather than this replica, flushes the records of one class that both hold. For large
// tenants the replicas take turns. Searches scan such an object on the node that flushed it, so that spreads both loads.
// An outdated summary shows a turn that is too low, so two replicas never both consider themselves first. Busy replicas come last.
func (r *Replica) precedesInFlushing(p *peer, isLarge bool) bool {
	if isBusy := r.tickTime.Before(r.busyEndTime); isBusy != p.summary.IsBusy {
		return isBusy
	}
	if isLarge && p.summary.FlushTurn != r.flushTurn {
		return p.summary.FlushTurn < r.flushTurn
	}
	return p.rank < r.config.Rank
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

// listUrgentNotices returns the notices in ids for which a ring change or a request waits, oldest first.
func (r *Replica) listUrgentNotices(now time.Time, ids model.IDSet) (urgent []*Notice) {
	requested := r.publisher.summarize(now).Requested
	for _, p := range r.peers {
		if p.isConnected(now) {
			requested = requested.Union(p.summary.Publish.Requested)
		}
	}
	for _, notice := range r.notices {
		if id := notice.Object.ID; (notice.countedPlacement < r.fence || requested.Contains(id)) && ids.Contains(id) {
			urgent = append(urgent, notice.Notice)
		}
	}
	return urgent
}

// expediteUrgentNotices keeps urgent notices from waiting behind the backlogs of their tenants' owners.
func (r *Replica) expediteUrgentNotices(now time.Time) {
	if len(r.largePublisher.running) == 0 || now.Sub(r.expediteTime) < expediteInterval {
		return
	}
	r.expediteTime = now
	if urgent := r.listUrgentNotices(now, r.largePublisher.running); len(urgent) > 0 {
		r.environment.ExpeditePublication(ListNoticeObjects(urgent))
	}
}

// advanceLargePublish publishes the objects of large tenants: the urgent ones, and then the newest, because searches need those most.
// An object is the responsibility of the first-ranked replica that holds its notice and can publish.
func (r *Replica) advanceLargePublish(now time.Time) {
	r.expediteUrgentNotices(now)
	if len(r.notices) == 0 || !r.largePublisher.canStart(now, maxUrgentPublications) || !r.hasPeerInformation(now) {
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
	var dueIDs model.IDSet
	for _, notice := range slices.Backward(r.notices) {
		id := notice.Object.ID
		isDue := !now.Before(notice.retryTime) && !notice.storeTime.After(settledTime)
		if id.IsLargeTenantObject() && isDue && owned.Contains(id) {
			batch = append(batch, notice.Notice)
			dueIDs.Add(id)
		}
	}
	if batch == nil {
		return
	}
	if urgent := r.listUrgentNotices(now, dueIDs); len(urgent) > 0 {
		batch = urgent
	} else if !r.largePublisher.canStart(now, maxLargePublications) {
		return
	}
	r.startPublish(&r.largePublisher, now, batch[:min(len(batch), maxLargePublishObjects)])
}
