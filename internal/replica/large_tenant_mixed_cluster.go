package replica

import (
	"maps"
	"slices"
)

// A replica of cluster version 2 offers a large tenant's records to rounds, which this release lacks, unless a peer has sent that
// tenant to level 0. It then flushes in turns with its peers, and publishes those objects by a job of their own.

// passFlushTurn makes this replica the last in turn. The summary that says so also lists the records of its new flush. An outdated
// summary shows a turn that is too low, so two replicas never both consider themselves first.
func (r *Replica) passFlushTurn() {
	for _, p := range r.peers {
		if p.summary != nil {
			r.flushTurn = max(r.flushTurn, p.summary.FlushTurn)
		}
	}
	r.flushTurn++
}

// adaptSummaryToRounds keeps an earlier release from waiting for an offer or a publication of this replica.
func (r *Replica) adaptSummaryToRounds(summary *Summary) {
	if !r.usesSlices() {
		summary.FallbackTenants = slices.Sorted(maps.Keys(r.largeRecordCounts))
		summary.LargePublish.IsFailing = summary.Publish.IsFailing
	}
}
