package ingester

import (
	"maps"
	"slices"
	"sync"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// view is a ring with the replicas that the node runs under it. It is immutable.
type view struct {
	ring *ring.Ring
	// partitions also holds retired replicas, which the ring no longer lists.
	partitions map[model.PartitionID]*partition
}

func (i *Ingester) getPartitions() []*partition {
	if current := i.view.Load(); current != nil {
		return slices.Collect(maps.Values(current.partitions))
	}
	return nil
}

// applyRing starts the replicas that next assigns to this node, fences all replicas, and retires those that next
// no longer lists.
func (i *Ingester) applyRing(next *ring.Ring) {
	i.viewMutex.Lock()
	defer i.viewMutex.Unlock()
	if i.isSealed || i.GetError() != nil {
		return
	}
	if err := i.config.Disk.bindCluster(next.ClusterID); err != nil {
		i.stop(err)
		return
	}
	if i.view.Load() == nil {
		if err := i.config.Disk.saveOwner(); err != nil {
			i.config.Logger.Warn("cannot write the owner file of the data directory", "error", err)
		}
	}
	i.recordRingVersion(next.Version)
	partitions := map[model.PartitionID]*partition{}
	if current := i.view.Load(); current != nil {
		maps.Copy(partitions, current.partitions)
	}
	// The replicas index their records in parallel.
	var starts sync.WaitGroup
	start := func(members ring.Partition) {
		p, stored := &partition{ingester: i, members: members}, i.getStored(members.ID)
		partitions[members.ID] = p
		delete(i.stored, members.ID)
		starts.Go(func() { p.startReplica(stored) })
	}
	for _, assigned := range next.GetNodePartitions(i.config.NodeID) {
		if partitions[assigned.ID] == nil {
			start(assigned)
		}
	}
	// The node was away while these partitions were retired or declared lost. It publishes their data alone.
	for id := range i.stored {
		start(ring.Partition{ID: id})
	}
	starts.Wait()

	for _, p := range partitions {
		p.applyRing(next)
	}
	i.view.Store(&view{next, partitions})
	i.tickPartitionsLocked()
}

func (i *Ingester) tickPartitions() {
	i.viewMutex.Lock()
	defer i.viewMutex.Unlock()
	i.tickPartitionsLocked()
}

func (i *Ingester) tickPartitionsLocked() {
	stats := i.log.GetStats()
	for _, p := range i.getPartitions() {
		if p.tick(stats) {
			current := i.view.Load()
			if members, _ := current.ring.GetPartition(p.members.ID); members.GetRank(i.config.NodeID) >= 0 {
				continue // A repair has undone a retirement that only this node saw. GetStatuses needs the replica.
			}
			partitions := maps.Clone(current.partitions)
			delete(partitions, p.members.ID)
			i.view.Store(&view{current.ring, partitions})
		}
	}
}

// findPartition returns the replica of partition id, or nil, and the version of the node's ring.
func (i *Ingester) findPartition(id model.PartitionID) (*partition, uint64) {
	if current := i.view.Load(); current != nil {
		return current.partitions[id], current.ring.Version
	}
	return nil, 0
}
