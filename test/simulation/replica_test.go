package simulation

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/storage/flush"
	"ringlog/internal/wal"
)

// nodeReplica is a replica with its simulated replica.Environment.
type nodeReplica struct {
	*replica.Replica
	node    *node
	members ring.Partition
	// mutex is never contended, since one event runs at a time.
	mutex sync.Mutex
}

func (n *node) getReplica(partition model.PartitionID) *nodeReplica {
	for _, candidate := range n.replicas {
		if candidate.members.ID == partition {
			return candidate
		}
	}
	return nil
}

func (n *node) findReplica(partition model.PartitionID) (*replica.Replica, sync.Locker, uint64) {
	if r := n.getReplica(partition); r != nil {
		return r.Replica, &r.mutex, n.stored.GetVersion()
	}
	return nil, nil, n.stored.GetVersion()
}

func (n *node) applyRing(next *ring.Ring) {
	if n.isSealed || n.stopIfOutdated(next) {
		return
	}
	n.writeDisk(func() { n.disk.identity.RingVersion = max(n.disk.identity.RingVersion, next.Version) }, func(error) {})
	for _, members := range next.GetNodePartitions(n.member.ID) {
		n.startReplica(members)
	}
	for _, id := range n.disk.getPartitions() {
		n.startReplica(ring.Partition{ID: id})
	}
	for _, r := range n.replicas {
		next.ApplyToReplica(r.Replica, n.member, r.members.ID)
	}
}

func (n *node) startReplica(members ring.Partition) {
	if n.getReplica(members.ID) != nil {
		return
	}
	r := &nodeReplica{node: n, members: members}
	notices := slices.DeleteFunc(slices.Clone(n.disk.notices), func(notice *replica.Notice) bool { return notice.Object.Partition != members.ID })
	r.Replica = replica.New(replica.Config{
		Rank: max(0, members.GetRank(n.member.ID)), Generation: n.member.Generation, CreationGenerations: members.Generations,
		Writer: n.catalog.Environment().Incarnation, Disk: n.disk.identity.Proof, Policy: n.world.policy, Packer: r,
		PreviousMarker: n.registration.PreviousStop.GetMarker(n.member, members), UsesSlices: func() bool { return n.world.usesSlices },
	}, r, n.disk.states[members.ID], notices)
	var records []*replica.Record
	for _, position := range n.disk.getPositions() {
		if record := n.disk.records[position]; record.partition == members.ID {
			records = append(records, &replica.Record{Header: record.header, Location: wal.Location{Segment: position}})
		}
	}
	_, unneeded := r.Restore(records, func(record *replica.Record) bool { return r.verifyRecord(record) == nil })
	for _, record := range unneeded {
		delete(n.disk.records, record.Location.Segment)
	}
	n.replicas = append(n.replicas, r)
}

func (n *node) tickReplicas() {
	n.replicas = slices.DeleteFunc(n.replicas, func(r *nodeReplica) bool {
		r.Tick(n.disk.position)
		if !r.IsDrained() || !n.world.drawChance(0.05) {
			return false
		}
		delete(n.disk.states, r.members.ID)
		maps.DeleteFunc(n.disk.records, func(_ uint64, record diskRecord) bool { return record.partition == r.members.ID })
		return true
	})
}

func (r *nodeReplica) hasPeers() bool { return r.members.GetRank(r.node.member.ID) >= 0 }

func (r *nodeReplica) getPeer(rank int) model.Peer {
	member, _ := r.node.stored.Ring.GetNode(r.members.Replicas[rank])
	return member.GetPeer()
}

func (r *nodeReplica) Now() time.Time { return r.node.world.getTime() }

func (r *nodeReplica) GetTimeOfDay() (time.Time, error) { return r.node.getTimeOfDay() }

func (r *nodeReplica) SendSummary(rank int, summary replica.Summary) {
	if !r.hasPeers() {
		return
	}
	ringVersion := r.node.stored.GetVersion()
	r.node.world.sendToNode(summaryMessage, r.node.process, r.getPeer(rank), func(target *node) {
		target.Observe(ringVersion)
		if peer := target.getReplica(r.members.ID); peer != nil && peer.hasPeers() {
			peer.Receive(summary)
		}
	})
}

func (r *nodeReplica) verifyRecord(record *replica.Record) error {
	d := r.node.disk
	switch {
	case record.IsPlaceholder():
		return envelope.ErrCorrupt
	case r.node.world.now < d.readErrorsUntil:
		r.node.world.countEvent("a read of a record fails transiently")
		return errors.New("simulated read error")
	case d.records[record.Location.Segment].isCorrupt:
		return envelope.ErrCorrupt
	}
	return nil
}

func (r *nodeReplica) VerifyRecords(records []*replica.Record, done func([]error)) {
	var results []error
	for _, record := range records {
		results = append(results, r.verifyRecord(record))
	}
	r.node.writeDisk(func() {}, func(error) { done(results) })
}

// readEntry returns nil if record is nil, released or unreadable.
func (r *nodeReplica) readEntry(record *replica.Record) *entry {
	if record == nil {
		return nil
	}
	if r.verifyRecord(record) != nil {
		r.MarkDamaged(record)
		return nil
	}
	return r.node.disk.records[record.Location.Segment].entry
}

// fetchHeld returns the records and notices among ids that r holds. r may be nil.
func (r *nodeReplica) fetchHeld(ids ...model.ID) (fetched replica.Fetched) {
	if r == nil {
		return fetched
	}
	for _, id := range ids {
		if e := r.readEntry(r.GetRecord(id)); e != nil {
			fetched.Records = append(fetched.Records, replica.FetchedRecord{Header: r.GetRecord(id).Header, Payload: e.payload})
		} else if record := r.GetRecord(id); record != nil && errors.Is(r.verifyRecord(record), envelope.ErrCorrupt) {
			fetched.Corrupt = append(fetched.Corrupt, record.Header)
		} else if notice := r.GetNotice(id); notice != nil {
			fetched.Notices = append(fetched.Notices, notice)
		}
	}
	return fetched
}

func (r *nodeReplica) Fetch(rank int, ids []model.ID, done func(replica.Fetched)) {
	callNode(r.node.world, fetchMessage, r.node.process, r.getPeer(rank), 3*time.Second,
		func(target *node, reply func(replica.Fetched, error)) {
			reply(target.getReplica(r.members.ID).fetchHeld(ids...), nil)
		},
		func(fetched replica.Fetched, _ error) { done(fetched) })
}

func (r *nodeReplica) AppendRecord(header replica.Header, payload []byte, done func(wal.Location, error)) error {
	var location wal.Location
	d := r.node.disk
	record := diskRecord{partition: r.members.ID, header: header, entry: r.node.world.entriesByPayload[string(payload)]}
	r.node.writeDisk(func() {
		location.Segment = d.position
		d.records[d.position] = record
		d.position++
	}, func(err error) { done(location, err) })
	return nil
}

// ReleaseRecord leaves some records on the disk, as a segment with other live records does.
func (r *nodeReplica) ReleaseRecord(record *replica.Record) {
	stored := r.node.disk.records[record.Location.Segment]
	if members, isListed := r.node.stored.Ring.GetPartition(r.members.ID); stored.isCorrupt && (!isListed || slices.Contains(members.Lost[:], true)) {
		stored.entry.excusedNodes = append(stored.entry.excusedNodes, r.node.member.ID)
	}
	if r.node.world.drawChance(0.7) || stored.isCorrupt {
		delete(r.node.disk.records, record.Location.Segment)
	}
}

func (r *nodeReplica) SaveState(state replica.State, done func(error)) {
	r.node.writeDisk(func() { r.node.disk.states[r.members.ID] = state }, done)
}

func (r *nodeReplica) SaveNotice(notice *replica.Notice, done func(error)) {
	r.node.writeDisk(func() {
		r.removeNotice(notice.Object.ID)
		r.node.disk.notices = append(r.node.disk.notices, notice)
	}, done)
}

func (r *nodeReplica) DeleteNotice(id model.ID) {
	r.node.writeDisk(func() { r.removeNotice(id) }, func(error) {})
}

func (r *nodeReplica) removeNotice(id model.ID) {
	r.node.disk.notices = slices.DeleteFunc(r.node.disk.notices, func(notice *replica.Notice) bool {
		return notice.Object.Partition == r.members.ID && notice.Object.ID == id
	})
}

func (r *nodeReplica) Flush(id model.ID, records []*replica.Record, done func(model.Level0Object, error)) {
	r.node.world.startTask(r.node.process, func() { done(r.flushRecords(id, records)) })
}

func (r *nodeReplica) flushRecords(id model.ID, records []*replica.Record) (model.Level0Object, error) {
	var input []flush.TenantRecords
	var entries []*entry
	for _, tenant := range tenants {
		selected := slices.DeleteFunc(slices.Clone(records), func(record *replica.Record) bool { return record.Tenant != tenant })
		var payloads [][]byte
		for _, record := range selected {
			e := r.readEntry(record)
			if e == nil {
				return model.Level0Object{}, errors.New("a record is unreadable")
			}
			entries = append(entries, e)
			payloads = append(payloads, e.payload)
		}
		if len(selected) > 0 {
			input = append(input, flush.TenantRecords{Tenant: tenant, Records: selected, Read: func() ([][]byte, error) { return payloads, nil }})
		}
	}
	object, err := r.node.storage.Flush(context.Background(), r.members.ID, id, input)
	for _, e := range entries {
		if err == nil {
			e.isUploaded = true
			e.flushingPartitions = append(e.flushingPartitions, r.members.ID)
		}
	}
	return object, err
}

func (r *nodeReplica) Publish(objects []model.Level0Object, done func(error)) {
	r.node.world.publicationCount++
	r.node.startStorageJob(func() { done(r.node.storage.Publish(context.Background(), objects)) })
}

func (r *nodeReplica) ListUnpublished(done func([]model.Level0Object, error)) {
	r.node.world.startTask(r.node.process, func() { done(r.node.storage.ListUnpublished(context.Background(), r.members.ID)) })
}

func (r *nodeReplica) FindLatestTimestamp(done func(int64, error)) {
	isSelected := func(tenant string) bool { return r.node.stored.Ring.IsInReadSet(tenant, r.members.ID) }
	r.node.world.startTask(r.node.process, func() { done(r.node.catalog.FindLatestTimestamp(context.Background(), isSelected)) })
}

func (r *nodeReplica) ReadStopMarker(rank int, done func(*replica.StopMarker)) {
	r.node.world.startTask(r.node.process, func() {
		holder, _ := ring.ReadHolder(context.Background(), r.node.world.bucket, r.members.Replicas[rank]) // The replica retries.
		done(r.node.stored.Ring.GetValidStopMarker(holder, r.members))
	})
}

// replicaKey identifies a replica across the starts of its node.
type replicaKey struct {
	node      model.NodeID
	partition model.PartitionID
}

func (r *nodeReplica) getKey() replicaKey { return replicaKey{r.node.member.ID, r.members.ID} }

func (r *nodeReplica) ReportFallback(tenant, cause string) {
	r.node.world.logEvent("%s sends tenant %s of partition %d to level 0: %s", r.node.member.ID, tenant, r.members.ID, cause)
}

// ReportPossibleLoss excuses nothing: the checker finds every actual loss.
func (r *nodeReplica) ReportPossibleLoss(string) { r.node.world.lossReportCounts[r.getKey()]++ }
