package controller

import (
	"cmp"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// trackReachability updates the failure detector from a full round. A node that has recorded its stop is no sign of an
// outage, so it counts toward neither side of a majority.
func (d *decision) trackReachability(r *ring.Ring) {
	if r == nil {
		return
	}
	unreachableSince := map[model.NodeID]time.Time{}
	var reachableCount, failedCount int
	for _, node := range r.Nodes {
		if node.State != ring.StateActive {
			continue
		}
		if d.replies.has(node.ID) {
			reachableCount++
			continue
		}
		unreachableSince[node.ID] = cmp.Or(d.unreachableSince[node.ID], d.now)
		if !d.isStopped(node.ID) {
			failedCount++
		}
	}
	d.unreachableSince = unreachableSince
	if failedCount <= reachableCount {
		d.isolatedSince = time.Time{}
	} else if d.isolatedSince.IsZero() {
		d.isolatedSince = d.now
	}
}

// stoppedQuorumTimeout replaces the dead timeout for a node that has recorded its stop, if one of its partitions has no running
// quorum and therefore fails queries. Each start of a node restarts it, so that a cluster that starts gradually keeps its layout.
const stoppedQuorumTimeout = 5 * time.Second

// findNodesWithoutRunningQuorum returns the replicas of the partitions of which no quorum has replied.
func (d *decision) findNodesWithoutRunningQuorum() map[model.NodeID]bool {
	found := map[model.NodeID]bool{}
	for _, partition := range d.next.Partitions {
		if !d.replies.hasQuorumOfEvery([]ring.Partition{partition}) {
			for _, id := range partition.Replicas {
				found[id] = true
			}
		}
	}
	return found
}

// replaceDeadNodes marks dead nodes as down, which makes addPlacement replace their partitions.
func (d *decision) replaceDeadNodes() {
	if len(d.unreachableSince) == 0 {
		return
	}
	reachableCount, zoneOutages := d.countReachableIngesters()
	isRingBlocked := d.countUnreachablePartitions() > maxLaggingPartitions
	silences := d.getPeerSilences()
	lacksRunningQuorum := d.findNodesWithoutRunningQuorum()
	for i, node := range d.next.Nodes {
		since, isUnreachable := d.unreachableSince[node.ID]
		if !isUnreachable || node.State != ring.StateActive {
			continue
		}
		isIngester := node.Roles.Has(ring.RoleIngester)
		isZoneOutage := isIngester && zoneOutages[node.Zone] && !d.isStopped(node.ID)
		// A failed zone and one more node may be the majority. A partition with a survivor takes no writes on either side of a
		// network split, so an isolated controller replaces it too.
		isClusterOutage := isRingBlocked || !d.isolatedSince.IsZero() && !d.hasLeftSurvivor(node.ID)
		if isClusterOutage || isZoneOutage {
			// Nodes return from an outage one by one, and the last ones must not be replaced just before they do.
			d.unreachableSince[node.ID] = d.now
			continue
		}
		// Peers may hear a node that the controller cannot reach, and their measurement survives a change of
		// controller, so the controller's own observation needs to cover only half of the timeout.
		unreachableFor := d.now.Sub(since)
		silence, hasReachablePeer := silences[node.ID]
		if !hasReachablePeer {
			silence = unreachableFor
		}
		isDead := silence >= d.config.DeadTimeout && unreachableFor >= d.config.DeadTimeout/2
		isDead = isDead || lacksRunningQuorum[node.ID] && d.isStopped(node.ID) && min(unreachableFor, d.now.Sub(d.lastChange)) >= stoppedQuorumTimeout
		isDead = isDead || d.hasLeftSurvivor(node.ID) && silence >= unwritableTimeout
		if isDead && (!isIngester || reachableCount >= model.ReplicaCount) {
			d.next.SetNodeState(i, ring.StateDown)
		}
	}
}

// countReachableIngesters counts the reachable active ingesters, and finds the zones in which most of them, and more than one,
// are unreachable. Replacing those would move a zone's load onto its few survivors or into the other zones, and all of
// it would move back when the zone returns. Each partition still has two replicas in the meantime.
func (d *decision) countReachableIngesters() (reachableCount int, zoneOutages map[string]bool) {
	reachable, unreachable := map[string]int{}, map[string]int{}
	zoneOutages = map[string]bool{}
	for _, node := range d.next.Nodes {
		if !node.IsActiveIngester() || d.isStopped(node.ID) {
			continue
		}
		if d.replies.has(node.ID) {
			reachableCount++
			reachable[node.Zone]++
		} else {
			unreachable[node.Zone]++
		}
		zoneOutages[node.Zone] = unreachable[node.Zone] > max(1, reachable[node.Zone])
	}
	return reachableCount, zoneOutages
}

// getPeerSilences returns, for each node, the shortest silence that any of its partition peers reports.
func (d *decision) getPeerSilences() map[model.NodeID]time.Duration {
	silences := map[model.NodeID]time.Duration{}
	for _, partition := range d.next.Partitions {
		for reporter := range partition.Replicas {
			status := d.replies.getReplica(partition, reporter)
			if status == nil {
				continue
			}
			for rank, id := range partition.Replicas {
				if shortest, found := silences[id]; rank != reporter && (!found || status.PeerSilence[rank] < shortest) {
					silences[id] = status.PeerSilence[rank]
				}
			}
		}
	}
	return silences
}
