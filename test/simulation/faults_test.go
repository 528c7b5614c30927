package simulation

import (
	"context"
	"slices"
	"time"

	"ringlog/internal/ring"
)

// faultInjector draws faults that the protocol must tolerate: any number of crashes, pauses and partitions, but the
// loss of a disk's data only while the other replicas of its partitions are complete.
type faultInjector struct {
	*world
	hostCount   int
	snapshots   [maxNodes]*disk
	isDestroyed [maxNodes]bool
	isHealed    bool
}

func (f *faultInjector) getFaults() []func() {
	return []func(){
		f.crashNode, f.crashAllNodes, f.pauseNode, f.isolateHost, f.splitNetwork, f.cutLink, f.cutBucket, f.replaceDisk,
		f.replaceDisk, f.corruptRecord, f.degradeDisk, f.destroyNode, f.addNode, f.removeNode, f.resizeShard,
		f.replaceController, f.forceFlush,
	}
}

func (f *faultInjector) drawHost() int { return f.random.IntN(f.hostCount) }

func (f *faultInjector) drawFaultDuration() time.Duration {
	return f.drawDuration(0, drawElement(&f.scheduler, []time.Duration{time.Second, 5 * time.Second, 30 * time.Second}))
}

func (f *faultInjector) restartNode(host int) {
	if f.processes[host] == nil && !f.isDestroyed[host] {
		f.startNode(host)
	}
}

func (f *faultInjector) crashHost(host int) {
	f.killNode(host)
	f.schedule(nil, f.drawFaultDuration(), func() { f.restartNode(host) })
}

func (f *faultInjector) crashNode() {
	host := f.drawHost()
	f.snapshots[host] = f.disks[host].clone()
	f.crashHost(host)
}

func (f *faultInjector) crashAllNodes() {
	for host := range f.hostCount {
		f.crashHost(host)
	}
}

func (f *faultInjector) pauseNode() {
	paused := f.processes[f.drawHost()]
	if c := f.controllers[0]; f.drawChance(0.2) {
		paused = c.process
	}
	if paused != nil {
		paused.pausedUntil = f.now + f.drawFaultDuration()
	}
}

// cutLinks blocks the links for which isCut is true, for a while.
func (f *faultInjector) cutLinks(isCut func(from, to int) bool) {
	var counts []*int
	for from := range hostCount {
		for to := range hostCount {
			if from != to && isCut(from, to) {
				f.cutCounts[from][to]++
				counts = append(counts, &f.cutCounts[from][to])
			}
		}
	}
	f.schedule(nil, f.drawFaultDuration(), func() {
		for _, count := range counts {
			*count--
		}
	})
}

func (f *faultInjector) isolateHost() {
	host, mode := f.drawHost(), f.random.IntN(3)
	f.cutLinks(func(from, to int) bool { return from == host && mode != 0 || to == host && mode != 1 })
}

func (f *faultInjector) splitNetwork() {
	sides, isOneWay := f.random.Uint32(), f.drawChance(0.3)
	f.cutLinks(func(from, to int) bool {
		return sides>>from&1 > sides>>to&1 || !isOneWay && sides>>from&1 < sides>>to&1
	})
}

func (f *faultInjector) cutLink() {
	first, second := f.drawHost(), f.random.IntN(hostCount)
	f.cutLinks(func(from, to int) bool { return from == first && to == second || from == second && to == first })
}

func (f *faultInjector) cutBucket() {
	f.cutLinks(func(_, to int) bool { return to == bucketHost })
}

func (f *faultInjector) canLoseData(host int) bool {
	for _, p := range f.readRing().Ring.GetNodePartitions(formatNodeID(host)) {
		for _, id := range p.Replicas {
			if d := f.disks[getHost(id)]; getHost(id) != host && (!d.hasCaughtUp(p.ID) || d.hasCorruptRecord()) {
				return false
			}
		}
	}
	return !f.isDestroyed[host]
}

// replaceDisk restarts a node on an empty disk or on a copy of an old one.
func (f *faultInjector) replaceDisk() {
	host := f.drawHost()
	if !f.canLoseData(host) {
		return
	}
	replacement := newDisk()
	if snapshot := f.snapshots[host]; snapshot != nil && !snapshot.hasCorruptRecord() && f.drawChance(0.5) {
		replacement = snapshot.clone()
		replacement.isReplaced = true
	}
	f.crashHost(host)
	f.disks[host] = replacement
}

func (f *faultInjector) corruptRecord() {
	host := f.drawHost()
	if d := f.disks[host]; f.canLoseData(host) && len(d.records) > 0 {
		d.corruptRecord(drawElement(&f.scheduler, d.getPositions()))
	}
}

func (f *faultInjector) degradeDisk() {
	drawElement(&f.scheduler, []*[maxNodes]time.Duration{&f.slowDiskUntil, &f.fullDiskUntil})[f.drawHost()] = f.now + f.drawFaultDuration()
}

// destroyNode removes one node permanently.
func (f *faultInjector) destroyNode() {
	if host := f.drawHost(); !slices.Contains(f.isDestroyed[:], true) && f.canLoseData(host) {
		f.killNode(host)
		f.isDestroyed[host], f.disks[host] = true, newDisk()
	}
}

func (f *faultInjector) addNode() {
	if f.hostCount < maxNodes {
		f.hostCount++
		f.startNode(f.hostCount - 1)
	}
}

// editRing performs an operator's command.
func (f *faultInjector) editRing(edit func(*ring.State) error) {
	f.startTask(&process{host: firstClientHost}, func() { _, _ = ring.Update(context.Background(), f.bucket, edit) })
}

func (f *faultInjector) removeNode() {
	id := formatNodeID(f.drawHost())
	f.editRing(func(state *ring.State) error { return state.RemoveNode(id) })
}

func (f *faultInjector) resizeShard() {
	f.baselines.Tenants = map[string]int64{drawElement(&f.scheduler, tenants): f.random.Int64N(maxNodes)}
}

func (f *faultInjector) replaceController() { f.startController(f.random.IntN(len(f.controllers))) }

func (f *faultInjector) forceFlush() {
	if n := f.nodes[f.drawHost()]; n != nil {
		f.schedule(n.process, 0, func() {
			for _, r := range n.replicas {
				r.RequestFlush(func() { f.schedule(n.process, 0, func() { r.RequestPublish(func() {}) }) })
			}
		})
	}
}

// heal ends the random faults. The timed ones end by themselves.
func (f *faultInjector) heal() {
	f.isHealed = true
	f.lossRate, f.duplicationRate, f.delayRate, f.bucketRate = 0, 0, 0, 0
	f.stopController(1)
	for host := range f.hostCount {
		f.restartNode(host)
	}
}
