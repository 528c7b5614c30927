package controller

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// recoveryQuietPeriod is how long a rebuilt ring must be unchanged before queries use it. It exceeds the interval at
// which a waiting node reads the ring, so that the data of all running nodes is published first.
const recoveryQuietPeriod = 5 * time.Second

// ErrStaleRing means that only another node can repair the ring.
var ErrStaleRing = errors.New("another node has a newer ring than this one")

// ConfirmRing returns nil if statuses prove that r may replace the bucket's missing or old ring.
//
// The bucket may have held later versions that no replying node has read. If r has one placement, they cannot have made
// another one writable, which needs a quorum of one of r's partitions to know it (I2). So r still names every partition
// that holds acknowledged data. During a change, a single later version can make a placement writable or retire it, so
// every serving node must reply. So must each replica that may be in sync, since it stands for a quorum.
func ConfirmRing(r *ring.Ring, statuses []NodeStatus) error {
	replies := newReplySet(r, statuses)
	if replies.hasNewerRing(r) {
		return ErrStaleRing
	}
	hasSilentNode := slices.ContainsFunc(r.GetServingNodes(), func(node ring.Node) bool { return !replies.has(node.ID) })
	lacksSurvivor := slices.ContainsFunc(r.Partitions, func(partition ring.Partition) bool { return replies.requiresAbsentReplica(partition, 0) })
	if lacksSurvivor || !replies.hasQuorumOfEvery(r.Partitions) || len(r.Placements) > 1 && hasSilentNode {
		return fmt.Errorf("too few nodes answer to repair it; %s", ring.RepairAdvice)
	}
	return nil
}

func (s replySet) hasQuorumOfEvery(partitions []ring.Partition) bool {
	return !slices.ContainsFunc(partitions, func(partition ring.Partition) bool {
		return len(slices.DeleteFunc(partition.Replicas[:], s.has)) > 1
	})
}

// hasDamagedRegistration reports whether a registration of this round is missing or older than state shows, and no
// repair covers it yet.
func (c *Controller) hasDamagedRegistration(state *ring.State) bool {
	for id, holder := range c.holders {
		if listed, _ := state.GetNode(id); holder.Node.Generation < listed.Generation && listed.Generation >= state.GenerationFloor {
			return true
		}
	}
	return false
}

// repairRegistrations lets nodes replace their damaged registrations, if a quorum of every partition has replied.
func (d *decision) repairRegistrations() {
	if d.hasDamagedRegistration(d.next) && d.replies.hasQuorumOfEvery(d.next.Partitions) {
		d.next.RaiseGenerationFloor()
	}
}

// finishRecovery lets queries use a rebuilt ring once the data of the forgotten partitions is in manifests: their
// level-0 objects, and what the disks of the nodes hold. The retirement of the placeholder partition has made queries
// read the manifests (T3).
func (d *decision) finishRecovery() {
	if !d.next.Recovering {
		return
	}
	hasRemovedNode := d.removeStoppedNodes()
	isSettled := !hasRemovedNode && len(d.candidates) == 0 && d.now.Sub(d.lastChange) >= recoveryQuietPeriod
	mayHoldData := func(node ring.Node) bool {
		reply := d.replies[node.ID]
		isExpected := node.IsServing() || node.MayHoldUnflushedData() || d.replies.has(node.ID)
		return isExpected && (reply.RingVersion < d.next.Version-1 || reply.HasRetiredData) ||
			node.HasUnflushedWAL && node.MayHoldUnflushedData()
	}
	if !isSettled || slices.ContainsFunc(d.next.Partitions, ring.Partition.IsLost) || slices.ContainsFunc(d.next.Nodes, mayHoldData) {
		// This publication does most of the work early. A node that has not joined yet may flush after it, and then stop.
		d.requirePublication(Publication{Partition: AllPartitions, cause: publicationCause{generationFloor: d.next.GenerationFloor}})
		return
	}
	final := Publication{Partition: AllPartitions, NeedsLatestTimestamp: true, cause: publicationCause{settledVersion: d.next.Version}}
	if latestTimestamp, isFinished := d.requirePublication(final); isFinished {
		d.next.PublishedThrough = max(d.next.PublishedThrough, latestTimestamp)
		d.next.FinishRecovery()
	}
}

// removeStoppedNodes marks as removed the nodes that a recovery need not wait for, because they have flushed everything.
// The new ring version makes the final publication follow their stop.
func (d *decision) removeStoppedNodes() (hasRemovedNode bool) {
	for i, node := range d.next.Nodes {
		isAbsent := node.State == ring.StateDown || node.State == ring.StateLeaving
		if isAbsent && d.isStopped(node.ID) && d.holders[node.ID].Stop.IsComplete() && !d.isReplica(node.ID) {
			d.next.Nodes[i].Generation = d.holders[node.ID].Node.Generation
			d.next.SetNodeState(i, ring.StateRemoved)
			hasRemovedNode = true
		}
	}
	return hasRemovedNode
}

func (d *decision) isReplica(id model.NodeID) bool {
	return slices.ContainsFunc(d.next.Partitions, func(partition ring.Partition) bool { return partition.GetRank(id) >= 0 })
}
