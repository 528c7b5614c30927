package controller

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// A node that has recorded its stop answers no poll, so the controller derives its status from its registration. That
// status is valid for the round in which the registration was read, after the ring:
//
//   - It has the round's ring version, and so its fence. The stopped process answers nothing, and the next one replaces
//     the registration before it reads the ring (T5). No querier gets an older version from this node, and no writer a
//     vote under a fenced placement (I2).
//   - A replica is ready only if it has a stop marker (I6), and drained only once the marker's level-0 objects are
//     published. hasQuorumDrained applies T1 and T4 to it as to any other, since a start may withdraw one marker while
//     the next is being read.

// SelectRegistrations returns the nodes whose registrations the round needs: the targets that are not in statuses, the
// replicas that have lost the ingester role, and all targets of a probe.
func (c *Controller) SelectRegistrations(statuses []NodeStatus) (ids []model.NodeID) {
	replies := newReplySet(nil, statuses)
	for _, target := range c.targets {
		if !c.isFullRound || !replies.has(target.ID) || c.formerIngesters[target.ID] {
			ids = append(ids, target.ID)
		}
	}
	return ids
}

// ObserveHolder passes the result of a successful ring.ReadHolder that started after SelectTargets.
func (c *Controller) ObserveHolder(id model.NodeID, holder ring.Holder) { c.holders[id] = holder }

// addStopMarkers returns replies, with a status for each other node of r that has recorded its stop. A node that
// has since started without the ingester role gets the statuses of its markers too.
func (c *Controller) addStopMarkers(r *ring.Ring, replies replySet) replySet {
	if r == nil {
		return replies
	}
	statuses := maps.Clone(replies)
	for id, holder := range c.holders {
		listed, _ := r.GetNode(id)
		status, hasReplied := replies[id]
		if !hasReplied {
			status = NodeStatus{Node: holder.Node, RingVersion: r.Version}
		}
		isValid := !hasReplied && holder.Stop != nil ||
			hasReplied && !holder.Node.Roles.Has(ring.RoleIngester) && holder.Node.Generation == status.Node.Generation && holder.HasStopMarkers()
		if !isValid || holder.Node.Generation < listed.Generation || r.HasGenerationConflict(holder.Node) {
			continue
		}
		for _, partition := range r.GetNodePartitions(id) {
			replica := ring.ReplicaStatus{Partition: partition.ID, Generation: holder.Node.Generation, RingVersion: r.Version}
			if marker := holder.GetStopMarker(partition); marker != nil {
				replica.Ready = true
				replica.SeenGenerations = marker.Seen
				replica.PublishedThrough = marker.PublishedThrough
				replica.FuturePublishedThrough = marker.FuturePublishedThrough
				if len(marker.Notices.Subtract(c.publishedNotices[partition.ID])) == 0 {
					replica.OldestPlacement = math.MaxUint64
				}
			}
			status.Replicas = append(status.Replicas, replica)
		}
		statuses[id] = status
	}
	return statuses
}

func (d *decision) isStopped(id model.NodeID) bool {
	return d.repliesAndMarkers.has(id) && !d.replies.has(id)
}

// drainTimeout is how long after a ring change publishing is left to a running quorum. One of its replicas may never
// drain, as with a damaged record that the stopped replica cannot abort. The stop marker must then complete the quorum.
const drainTimeout = 30 * time.Second

// requestPublication publishes for a partition of a fenced placement, if its running replicas cannot drain it.
func (d *decision) requestPublication(partition ring.Partition) {
	if d.replies.hasQuorum(partition, isReady) && d.now.Sub(d.lastChange) < drainTimeout {
		return
	}
	publication := Publication{Partition: partition.ID}
	for _, id := range partition.Replicas {
		if marker := d.holders[id].GetStopMarker(partition); marker != nil {
			publication.Notices = publication.Notices.Union(marker.Notices)
		}
	}
	if len(publication.Notices) > 0 {
		d.requirePublication(publication)
	}
}

// requestOverduePublication publishes for a partition whose running quorum has not drained it within drainTimeout. Replicas do not
// defer a corrupt section, so it would keep placement in the read sets, with its partitions that have no running quorum.
func (d *decision) requestOverduePublication(placement ring.Placement, partition ring.Partition) {
	if d.isDrainOverdue(placement, partition) {
		d.requirePublication(Publication{Partition: partition.ID})
	}
}

// requestMarkerReplacement is requestOverduePublication for a placement that fails no query. Its replicas may only be busy, so it
// leaves the merges to them. It repeats after each drainTimeout, since the damage may begin later.
func (d *decision) requestMarkerReplacement(placement ring.Placement, partition ring.Partition) {
	if d.isDrainOverdue(placement, partition) {
		cause := publicationCause{drainTimeoutCount: int64(d.now.Sub(d.lastChange) / drainTimeout)}
		d.requirePublication(Publication{Partition: AllPartitions, OnlyReplacesMarkers: true, cause: cause})
	}
}

// requestDrainUnblocking follows requestMarkerReplacement, but only while a node is leaving: a deferral fails all time ranges of its
// tenant. It reads all unpublished objects of partition, whose replicas may only be busy, so it repeats with an exponential backoff.
func (d *decision) requestDrainUnblocking(placement ring.Placement, partition ring.Partition) {
	timeoutCount := int64(d.now.Sub(d.lastChange) / drainTimeout)
	if timeoutCount >= 2 && d.isDrainOverdue(placement, partition) &&
		slices.ContainsFunc(d.next.Nodes, func(node ring.Node) bool { return node.State == ring.StateLeaving }) {
		cause := publicationCause{drainTimeoutCount: 1 << (bits.Len64(uint64(timeoutCount)) - 1)}
		d.requirePublication(Publication{Partition: partition.ID, OnlyUnblocksDrain: true, cause: cause})
	}
}

func (d *decision) isDrainOverdue(placement ring.Placement, partition ring.Partition) bool {
	return d.now.Sub(d.lastChange) >= drainTimeout && d.replies.hasQuorum(partition, isReady) && !d.hasQuorumDrained(placement, partition)
}

func isReady(status *ring.ReplicaStatus) bool { return status.Ready }
