package replica

import "time"

// busyHandoverTime is longer than a summary usually takes.
const busyHandoverTime = 300 * time.Millisecond

// busyState lets a replica on a slow or overloaded node leave its flushes and slices to its peers.
type busyState struct {
	// isBusy and isOutlier are what summaries say. The replica itself acts as busy until busyEndTime.
	isBusy, isOutlier bool
	busyEndTime       time.Time
}

// updateBusyState makes a replica stop flushing before its peers start, and resume only after they have heard that it will.
// Otherwise two replicas would flush the same records, which is safe but wastes work.
func (r *Replica) updateBusyState(now time.Time) {
	isBusy := r.config.IsBusy != nil && r.config.IsBusy()
	if isBusy || r.isBusy {
		r.busyEndTime = now.Add(busyHandoverTime)
	}
	// Summary.IsOutlier needs cluster version 3, as slices do.
	isOutlier := isBusy && r.usesSlices() && r.config.IsOutlier != nil && r.config.IsOutlier()
	r.isSummaryDue = r.isSummaryDue || isBusy != r.isBusy || isOutlier != r.isOutlier
	r.isBusy, r.isOutlier = isBusy, isOutlier
}

// precedesInFlushing reports whether p, rather than this replica, flushes the records of one class that both hold. Busy replicas
// come last, and outliers last among those. Slices follow the order of small tenants.
func (r *Replica) precedesInFlushing(p *peer, isLarge bool) bool {
	if isBusy := r.tickTime.Before(r.busyEndTime); isBusy != p.summary.IsBusy {
		return isBusy
	}
	if r.isOutlier != p.summary.IsOutlier {
		return r.isOutlier
	}
	if isLarge && p.summary.FlushTurn != r.flushTurn {
		return p.summary.FlushTurn < r.flushTurn
	}
	return p.rank < r.config.Rank
}
