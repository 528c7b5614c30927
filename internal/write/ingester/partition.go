package ingester

import (
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/wal"
)

// partition is one replica with its lock. It implements replica.Environment.
type partition struct {
	ingester *Ingester
	// members is as of the replica's start. It has no replicas if the ring did not list the partition then.
	members ring.Partition

	mutex   sync.Mutex
	replica *replica.Replica
	// drainedPosition is the WAL position at which the retired replica became empty, or 0.
	drainedPosition uint64
	keyBuffer       []byte
	released        releasedRecords
	// cancelEarlyFlush withdraws the request that requestEarlyFlush made at earlyFlushTime. It is nil before the first.
	cancelEarlyFlush func()
	earlyFlushTime   time.Time
}

func (p *partition) startReplica(stored *storedReplica) {
	i, members := p.ingester, p.members
	policy := staggerPublishing(i.config.Policy, members.ID)
	p.withLock(func() {
		p.replica = replica.New(replica.Config{
			Rank: max(0, members.GetRank(i.config.NodeID)), Generation: i.config.Registration.Generation,
			CreationGenerations: members.Generations, Writer: i.incarnation, Disk: i.config.Disk.identity.Proof, Policy: policy,
			HasUnreadableFiles: i.log.HasSkippedSegments(),
			IsBusy:             i.config.IsBusy, IsOutlier: i.config.IsOutlier, UsesSlices: i.config.UsesSlices,
			Packer:         p,
			PreviousMarker: i.config.Registration.PreviousStop.GetMarker(ring.Node{ID: i.config.NodeID, Generation: i.config.Registration.Generation}, members),
		}, p, stored.state, stored.notices)
		kept, unneeded := p.replica.Restore(stored.records, func(record *replica.Record) bool { return p.verifyRecord(record) == nil })
		i.capacity.addRestored(kept)
		for _, record := range unneeded {
			i.log.Release(record.Location)
		}
	})
}

// staggerPublishing lowers the publishing age by up to a quarter, that of packs by up to a sixteenth, and the size by up to a
// half, depending on id, so that partitions that start together publish at different times.
func staggerPublishing(policy replica.Policy, id model.PartitionID) replica.Policy {
	policy.PublishAge -= policy.PublishAge * time.Duration(id%16) / 64
	policy.PackAge -= policy.PackAge * time.Duration(id%16) / 256
	policy.PublishBytes -= policy.PublishBytes * int64(id*7%16) / 32
	return policy
}

func (p *partition) withLock(action func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	action()
}

func (p *partition) getStatus() (status replica.Status) {
	p.withLock(func() { status = p.replica.GetStatus() })
	return status
}

func (p *partition) applyRing(next *ring.Ring) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	config := &p.ingester.config
	node := ring.Node{ID: config.NodeID, Generation: config.Registration.Generation, RPCAddress: config.Registration.RPCAddress}
	next.ApplyToReplica(p.replica, node, p.members.ID)
}

// tick advances the replica, and reports whether it is gone for good. A retired replica keeps its state file as long
// as a restart could restore its records, since that file marks them as published.
func (p *partition) tick(stats wal.Stats) (isRemoved bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.replica.Tick(stats.Position)
	p.released.removeExpired(p.Now())
	switch {
	case !p.replica.IsDrained():
		p.drainedPosition = 0
	case p.drainedPosition == 0:
		p.drainedPosition = stats.Position
	case stats.OldestPosition >= p.drainedPosition:
		p.removeFile(p.ingester.config.Disk.getStatePath(p.members.ID))
		return true
	}
	return false
}

// earlyFlushInterval is the least time between a partition's requests for an early flush.
const earlyFlushInterval = 3 * time.Second

// requestEarlyFlush asks for a flush because this node's disk is nearly full or faulty. The replica that flushes would
// otherwise wait until the records are old.
func (p *partition) requestEarlyFlush() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.Now().Sub(p.earlyFlushTime) < earlyFlushInterval {
		return
	}
	if p.cancelEarlyFlush != nil {
		p.cancelEarlyFlush()
	}
	if p.ingester.config.Disk.GetFault() != nil {
		p.replica.ReportDiskFault()
	}
	p.cancelEarlyFlush, p.earlyFlushTime = p.replica.RequestEarlyFlush(), p.Now()
}

func (p *partition) removeFile(path string) {
	p.ingester.startTask(func() {
		if err := p.ingester.config.Disk.removeReplicaFile(path); err != nil {
			p.ingester.config.Logger.Warn("cannot remove a replica file", "error", err)
		}
	})
}

// hasPeers reports whether the replica knows its rank and its peers.
func (p *partition) hasPeers() bool { return p.members.GetRank(p.ingester.config.NodeID) >= 0 }
