package simulation

import (
	"reflect"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// This file holds the faults that end a process or change its disk.

// scheduleRestart does what an orchestrator does after a process has exited.
func (f *faultInjector) scheduleRestart(d *deployment) {
	var delay time.Duration
	if !f.isHealed {
		delay = f.drawFaultDuration()
	}
	f.schedule(nil, delay, func() { f.restartNode(d) })
}

func (f *faultInjector) crashNode() {
	d := f.drawDeployment()
	f.images[d] = d.disk.takeImage()
	f.killNode(d)
}

func (f *faultInjector) crashAllNodes() {
	for _, d := range f.deployments {
		f.killNode(d)
	}
}

func (w *world) hasDuplicate(d *deployment) bool { return w.nodes[getDuplicateHost(d.host)] != nil }

// canLoseData reports whether the peers of d hold everything that they have voted for, and will keep it. A duplicate may
// replace a peer's disk at any time.
func (f *faultInjector) canLoseData(d *deployment) bool {
	for _, p := range f.readRing().Ring.GetNodePartitions(d.id) {
		for _, id := range p.Replicas {
			if peer := f.getDeployment(id); peer != d && (!peer.disk.hasCaughtUp(p.ID) || peer.disk.hasCorruptRecord() || f.hasDuplicate(peer)) {
				return false
			}
		}
	}
	return !d.isAbsent && !f.hasDuplicate(d)
}

func (f *faultInjector) replaceDisk(d *deployment, replacement *disk) {
	f.killNode(d)
	f.logEvent("%s loses its disk", d.id)
	d.disk = replacement
}

func (f *faultInjector) emptyDisk() {
	if d := f.drawDeployment(); f.canLoseData(d) {
		f.replaceDisk(d, newDisk())
	}
}

// restoreDisk restarts a node on a copy of its earlier files, or on an empty disk if there is no copy.
func (f *faultInjector) restoreDisk() {
	if d := f.drawDeployment(); f.canLoseData(d) {
		f.replaceDisk(d, copyIntactFiles(f.images[d]))
	}
}

func copyIntactFiles(source *disk) *disk {
	if source == nil || source.hasCorruptRecord() {
		return newDisk()
	}
	return source.copyFiles()
}

func (f *faultInjector) corruptRecord() {
	if d := f.drawDeployment(); f.canLoseData(d) && len(d.disk.records) > 0 {
		position := drawElement(f.random, d.disk.getPositions()...)
		f.logEvent("entry %d is corrupt on %s", d.disk.records[position].entry.index, d.id)
		d.disk.corruptRecord(position)
	}
}

// failReads gives one or two disks read errors that pass.
func (f *faultInjector) failReads() {
	until := f.now + f.drawFaultDuration()
	for range 2 {
		f.drawDeployment().disk.readErrorsUntil = until
	}
}

// destroyNode removes one node permanently.
func (f *faultInjector) destroyNode() {
	if d := f.drawDeployment(); f.destroyed == nil && f.canLoseData(d) {
		f.destroyed = d
		d.isAbsent = true
		f.replaceDisk(d, newDisk())
	}
}

// loseDisks destroys two or three replicas of a partition at once. An operator declares them lost, and replaces them.
func (f *faultInjector) loseDisks() {
	r := f.readRing().Ring
	partition := drawElement(f.random, r.Partitions...)
	f.random.Shuffle(len(partition.Replicas), reflect.Swapper(partition.Replicas[:]))
	var victims []*deployment
	for _, id := range partition.Replicas[:drawElement(f.random, 2, 2, 3)] {
		victims = append(victims, f.getDeployment(id))
	}
	f.loseNodes(victims)
}

// loseNodes destroys victims, unless that exceeds the tolerated faults, and schedules their declaration as lost.
func (f *faultInjector) loseNodes(victims []*deployment) {
	if f.destroyed != nil || len(f.lostNodes) > 0 || slices.ContainsFunc(victims, func(d *deployment) bool { return !f.canLoseData(d) }) {
		return
	}
	f.lostNodes = victims
	f.markLosableEntries(victims)
	f.markLostQuorums(victims)
	for _, d := range victims {
		d.isAbsent = true
		f.replaceDisk(d, newDisk())
		delete(f.images, d)
	}
	usesPartition := f.drawChance(0.3)
	f.schedule(nil, f.drawDuration(0, 5*time.Second), func() { f.declareLostNodes(usesPartition) })
}

// markLosableEntries marks the entries that their partitions have not flushed, and that only the disks of victims and
// of replicas that are already lost hold.
func (f *faultInjector) markLosableEntries(victims []*deployment) {
	for _, e := range f.entries {
		isOnVictim := slices.ContainsFunc(victims, func(d *deployment) bool {
			return d.disk.hasRecord(func(record diskRecord) bool { return record.entry.index == e.index })
		})
		partition, _ := f.readRing().Ring.GetPartition(e.partition.ID)
		isOnSurvivor := e.isAcknowledged && slices.ContainsFunc(e.partition.Replicas[:], func(id model.NodeID) bool {
			d := f.getDeployment(id)
			return !slices.Contains(victims, d) && !partition.Lost[e.partition.GetRank(id)] && d.disk.hasCopy(e)
		})
		isFlushed := e.isAcknowledged && slices.Contains(e.flushingPartitions, e.partition.ID)
		if !isFlushed && isOnVictim && !isOnSurvivor {
			e.mayBeLost = true
			e.lossCount++
		}
	}
}

// markLostQuorums adds each partition to the lostQuorums of the entries that a quorum of its replicas holds, if all
// holders are victims.
func (f *faultInjector) markLostQuorums(victims []*deployment) {
	for _, p := range f.readRing().Ring.Partitions {
		for _, e := range f.entriesByPayload {
			holders := slices.DeleteFunc(slices.Clone(p.Replicas[:]), func(id model.NodeID) bool {
				return !f.getDeployment(id).disk.hasRecord(func(record diskRecord) bool { return record.entry == e && record.partition == p.ID })
			})
			hasSurvivor := slices.ContainsFunc(holders, func(id model.NodeID) bool { return !slices.Contains(victims, f.getDeployment(id)) })
			if len(holders) >= model.QuorumSize && !hasSurvivor {
				e.lostQuorums = append(e.lostQuorums, p.ID)
			}
		}
	}
}

// declareLostNodes repeats admin declare-lost until the ring shows it, and then starts the nodes on their empty disks.
func (f *faultInjector) declareLostNodes(usesPartition bool) {
	victims := f.lostNodes
	declare := func(state *ring.State) error {
		if slices.ContainsFunc(victims, func(d *deployment) bool { return f.nodes[d.host] != nil }) {
			return nil // The command refuses a node that is reachable.
		}
		var reachableNodes []model.NodeID
		for _, d := range f.deployments {
			if !slices.Contains(victims, d) {
				reachableNodes = append(reachableNodes, d.id)
			} else if !usesPartition {
				_ = state.DeclareNodeLost(d.id) // The node is in the ring.
			}
		}
		for _, partition := range state.Partitions {
			_ = state.DeclarePartitionLost(partition.ID, reachableNodes...) // It refuses a partition without a victim.
		}
		return nil
	}
	if next, _ := f.readRing().Ring.Edit(declare); next != nil && !f.isHealed {
		f.editRing(declare)
		f.schedule(nil, time.Second, func() { f.declareLostNodes(usesPartition) })
	} else if !f.isHealed {
		f.countEvent("an operator declares a quorum lost")
		f.schedule(nil, f.drawFaultDuration(), f.replaceLostNodes)
	}
}

func (f *faultInjector) replaceLostNodes() {
	for _, d := range f.lostNodes {
		d.isAbsent = false
		f.restartNode(d)
	}
	f.lostNodes = nil
}

// terminateNode sends SIGTERM, and then discards the disk. If the stop was incomplete, that counts as a lost disk. A node
// that is scaled down does not return.
func (f *faultInjector) terminateNode(d *deployment, isScaledDown bool) {
	n := f.nodes[d.host]
	if n == nil {
		return
	}
	f.schedule(n.process, f.drawDuration(0, drawElement(f.random, 0, 3*time.Second)), func() {
		if f.isHealed {
			return
		}
		f.logEvent("%s receives SIGTERM", d.id)
		n.stopGracefully(func(isComplete bool) {
			if d.disk == n.disk && !f.hasDuplicate(d) && (isComplete || f.canLoseData(d)) {
				f.countEvent("a stopped node's disk is discarded")
				f.replaceDisk(d, newDisk())
				d.isAbsent = isScaledDown && isComplete && !f.isHealed
			}
		})
	})
}

func (f *faultInjector) terminateSomeNodes() {
	isScaledDown := f.drawChance(0.5)
	for range 1 + f.random.IntN(3) {
		f.terminateNode(f.drawDeployment(), isScaledDown)
	}
}

func (f *faultInjector) terminateAllNodes() {
	for _, d := range f.deployments {
		f.terminateNode(d, false)
	}
}

// cancelStarts stops all nodes, and sends each SIGTERM again early in its next start.
func (f *faultInjector) cancelStarts() {
	f.terminateAllNodes()
	for _, d := range f.deployments {
		f.terminateSuccessor(d, f.nodes[d.host])
	}
}

func (f *faultInjector) terminateSuccessor(d *deployment, previous *node) {
	if n := f.nodes[d.host]; n != nil && n != previous {
		f.terminateNode(d, false)
	} else if !f.isHealed {
		f.schedule(nil, f.drawDuration(0, 100*time.Millisecond), func() { f.terminateSuccessor(d, previous) })
	}
}

// duplicateNode starts a second process with a node's ID, on an empty disk or a copy. It takes the ID over only if the
// first is silent, so the first is often paused.
func (f *faultInjector) duplicateNode() {
	d := f.drawDeployment()
	if !f.canLoseData(d) {
		return
	}
	if n := f.nodes[d.host]; n != nil && f.drawChance(0.5) {
		n.pausedUntil = f.now + ring.HolderTimeout + f.drawFaultDuration()
	}
	f.startNode(d, getDuplicateHost(d.host), copyIntactFiles(drawElement(f.random, nil, d.disk)))
}

// swapDisks starts two hosts on each other's disks. Without --node-id, the IDs move with the disks. With it, the starts
// must be refused, and each node later returns on its own disk.
func (f *faultInjector) swapDisks() {
	first, second := f.drawDeployment(), f.drawDeployment()
	isUnsuitable := func(d *deployment) bool { return d.disk.identity.NodeID == "" || f.hasDuplicate(d) }
	if first == second || slices.ContainsFunc([]*deployment{first, second}, isUnsuitable) {
		return
	}
	f.killNode(first)
	f.killNode(second)
	if f.drawChance(0.5) {
		first.host, second.host = second.host, first.host
		return
	}
	f.startNode(first, first.host, second.disk)
	f.startNode(second, second.host, first.disk)
}
