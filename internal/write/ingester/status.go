package ingester

import (
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/write/admission"
)

// IsReady reports whether all replicas have caught up since the node started.
func (i *Ingester) IsReady() bool {
	if !i.wasReady.Load() && i.view.Load() != nil &&
		!slices.ContainsFunc(i.GetStatuses(), func(replica ring.ReplicaStatus) bool { return !replica.Ready }) {
		i.wasReady.Store(true)
	}
	return i.wasReady.Load()
}

// GetStatuses returns the status of each replica that the ring assigns to this node.
func (i *Ingester) GetStatuses() []ring.ReplicaStatus {
	current := i.view.Load()
	if current == nil {
		return nil
	}
	var statuses []ring.ReplicaStatus
	for _, assigned := range current.ring.GetNodePartitions(i.config.NodeID) {
		statuses = append(statuses, NewReplicaStatus(assigned.ID, current.ring.Version, current.partitions[assigned.ID].getStatus()))
	}
	return statuses
}

// GetNoticeIDs returns, by partition, the level-0 objects that the node does not know to be published.
func (i *Ingester) GetNoticeIDs() map[model.PartitionID]model.IDSet {
	ids := map[model.PartitionID]model.IDSet{}
	for _, p := range i.getPartitions() {
		p.withLock(func() { ids[p.members.ID] = p.replica.GetNoticeIDs() })
	}
	return ids
}

// SampleLargeBacklogs sums the results of replica.Replica.AddLargeBacklogs, and restarts the counts of received bytes.
func (i *Ingester) SampleLargeBacklogs() map[string]admission.Backlog {
	receivedBytes, backlogBytes := i.capacity.takeReceivedBytes(), map[string]int64{}
	for _, p := range i.getPartitions() {
		p.withLock(func() { p.replica.AddLargeBacklogs(backlogBytes) })
	}
	backlogs := make(map[string]admission.Backlog, len(backlogBytes))
	for tenant, size := range backlogBytes {
		backlogs[tenant] = admission.Backlog{UnpublishedBytes: size, ReceivedBytes: receivedBytes[tenant]}
	}
	return backlogs
}

// GetDiskUsage returns the largest used fraction of the limits on the stored records.
func (i *Ingester) GetDiskUsage() float64 { return i.capacity.getUsage() }

// ReportNotices calls replica.Replica.ReportNotices, if the node has a replica of partition id.
func (i *Ingester) ReportNotices(id model.PartitionID) (report *replica.NoticeReport) {
	if p, _ := i.findPartition(id); p != nil {
		p.withLock(func() { report = p.replica.ReportNotices() })
	}
	return report
}

// GetRequired calls replica.Replica.GetRequired. Without a replica of partition id, it returns all ranks. i may be nil.
func (i *Ingester) GetRequired(id model.PartitionID, ringVersion uint64) replica.RankSet {
	if i != nil {
		if p, _ := i.findPartition(id); p != nil {
			return p.replica.GetRequired(ringVersion)
		}
	}
	return 1<<model.ReplicaCount - 1
}

// NewReplicaStatus returns the controller's form of a status that was taken under the fence of ringVersion.
func NewReplicaStatus(partition model.PartitionID, ringVersion uint64, status replica.Status) ring.ReplicaStatus {
	return ring.ReplicaStatus{
		Partition: partition, Ready: status.IsReady, Generation: status.Generation, SeenGenerations: status.Seen,
		Required: status.Required, IsInSync: status.IsInSync, IsAwaitingRelease: status.IsAwaitingRelease, LacksRequiredLink: status.LacksRequiredLink,
		RingVersion: max(ringVersion, status.RingVersion), OldestPlacement: status.OldestPlacement, PublishedThrough: status.PublishedThrough,
		FuturePublishedThrough: status.FuturePublishedThrough, PeerSilence: status.PeerSilence, BacklogBytes: status.RecordBytes,
	}
}
