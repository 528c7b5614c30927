package simulation

import (
	"context"
	"time"

	"ringlog/internal/ring"
)

// faultInjector draws faults that the protocols must tolerate: any number of crashes, pauses, partitions and graceful
// stops, but the loss of a disk's data only while the other replicas of its partitions are complete. The
// exception is loseDisks, which marks the entries that it may lose.
type faultInjector struct {
	*world
	// images holds an earlier state of a deployment's disk.
	images map[*deployment]*disk
	// destroyed is the one node that has left without a graceful stop, or nil.
	destroyed *deployment
	// lostNodes holds the nodes that stay absent until an operator has declared them lost.
	lostNodes []*deployment
	// isBucketClockWrong selects whether the bucket's clock jumps in this run, or those of the nodes.
	isBucketClockWrong bool
	isHealed           bool
}

type fault struct {
	name   string
	inject func()
}

func (f *faultInjector) getFaults() []fault {
	return []fault{
		{"crash a node", f.crashNode},
		{"crash all nodes", f.crashAllNodes},
		{"pause a node", f.pauseNode},
		{"isolate a host", f.isolateHost},
		{"split the network", f.splitNetwork},
		{"cut off two replicas in turn", f.failReplicasInTurn},
		{"cut a link", f.cutLink},
		{"cut off the bucket", f.cutBucket},
		{"empty a disk", f.emptyDisk},
		{"restore a disk", f.restoreDisk},
		{"corrupt a record", f.corruptRecord},
		{"fail reads", f.failReads},
		{"degrade a disk", f.degradeDisk},
		{"destroy a node", f.destroyNode},
		{"lose several disks", f.loseDisks},
		{"add a node", f.addNode},
		{"remove a node", f.removeNode},
		{"resize a shard", f.resizeShard},
		{"replace a controller", func() { f.electController(f.random.IntN(len(f.terms))) }},
		{"force a flush", f.forceFlush},
		{"step a clock", f.stepClock},
		{"terminate some nodes", f.terminateSomeNodes},
		{"terminate all nodes", f.terminateAllNodes},
		{"terminate nodes during their start", f.cancelStarts},
		{"upgrade or roll back nodes", f.changeReleases},
		{"duplicate a node ID", f.duplicateNode},
		{"swap two disks", f.swapDisks},
		{"damage the ring's objects", f.damageRing},
		{"damage a manifest or ledger", f.damageCatalog},
		{"corrupt or lose responses of the bucket", f.injectReadFault},
	}
}

func (f *faultInjector) drawDeployment() *deployment { return drawElement(f.random, f.deployments...) }

func (f *faultInjector) drawHost() int { return f.drawDeployment().host }

func (f *faultInjector) drawFaultDuration() time.Duration {
	return f.drawDuration(0, drawElement(f.random, time.Second, 5*time.Second, 30*time.Second))
}

func (f *faultInjector) pauseNode() {
	paused := f.nodes[f.drawHost()]
	if t := f.terms[0]; t != nil && f.drawChance(0.2) {
		paused = t.node
	}
	if paused != nil {
		paused.pausedUntil = f.now + f.drawFaultDuration()
		f.logEvent("host %d is paused until %v", paused.host, paused.pausedUntil)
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
	first := f.drawHost()
	second := drawElement(f.random, f.drawHost(), f.drawHost(), firstClientHost+f.random.IntN(hostCount-firstClientHost))
	f.cutLinks(func(from, to int) bool { return from == first && to == second || from == second && to == first })
}

func (f *faultInjector) cutBucket() {
	f.cutLinks(func(_, to int) bool { return to == bucketHost })
}

func (f *faultInjector) degradeDisk() {
	drawElement(f.random, &f.slowDiskUntil, &f.fullDiskUntil)[f.drawHost()] = f.now + f.drawFaultDuration()
}

// stepClock sets a clock right, or wrong by up to a year.
func (f *faultInjector) stepClock() {
	host := f.drawHost()
	if f.isBucketClockWrong {
		host = bucketHost
	}
	maxError := drawElement(f.random, 0, time.Minute, time.Hour, 365*24*time.Hour)
	f.clockErrors[host] = f.drawDuration(-maxError, maxError)
	f.logEvent("the clock of host %d is wrong by %v", host, f.clockErrors[host])
}

// editRing makes one attempt at an operator's command.
func (f *faultInjector) editRing(edit func(*ring.State) error) {
	f.startTask(&process{host: firstClientHost}, func() {
		ctx := context.Background()
		if stored, err := ring.Read(ctx, f.bucket, ring.Stored{}); err == nil && stored.GetVersion() >= f.readRing().GetVersion() {
			if next, _ := stored.Ring.Edit(edit); next != nil {
				_, _ = ring.Write(ctx, f.bucket, stored, next)
			}
		}
	})
}

func (f *faultInjector) removeNode() {
	id := f.drawDeployment().id
	f.editRing(func(state *ring.State) error { return state.RemoveNode(id) })
}

func (f *faultInjector) resizeShard() {
	f.baselines.Tenants = map[string]int64{drawElement(f.random, tenants...): f.random.Int64N(maxNodes)}
}

func (f *faultInjector) forceFlush() {
	if n := f.nodes[f.drawHost()]; n != nil {
		f.schedule(n.process, 0, func() {
			for _, r := range n.replicas {
				r.flushAndPublish()
			}
		})
	}
}

func (r *nodeReplica) flushAndPublish() {
	r.RequestFlush(func() { r.node.world.schedule(r.node.process, 0, func() { r.RequestPublish(func() {}) }) })
}
