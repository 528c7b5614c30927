package quorum

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

// ringWaitTimeout bounds the wait for the ring version that a request names.
const ringWaitTimeout = time.Second

// listingPriority lets a listing precede the scans of its tenant.
const listingPriority = -1

// Server answers the requests of Clients from the replicas of one node.
type Server struct {
	NodeID model.NodeID
	Rings  ring.Provider
	// FindReplica returns the node's replica of a partition with the lock that serializes the calls on it, or nil, and
	// the version of the latest ring that the node has applied to its replicas.
	FindReplica func(model.PartitionID) (target *replica.Replica, lock sync.Locker, ringVersion uint64)
	// CheckRecord returns an error if the checksums of a payload are wrong.
	CheckRecord func(payload []byte) error
	// Scheduler, which may be nil, runs the listings.
	Scheduler *sched.Scheduler

	waitingTenants WaitingTenants
}

// NewMissingPartitionError returns the error of a node that is asked for a partition that its ring does not give it.
func NewMissingPartitionError(node model.NodeID, partition model.PartitionID, ringVersion uint64) error {
	return status.Errorf(status.Unavailable, "node %s has no replica of partition %d in ring version %d", node, partition, ringVersion)
}

// HandleAppend handles transport.MethodAppend and transport.MethodAppendExcess. It does not block, and calls reply once.
func (s *Server) HandleAppend(request []byte, reply func([]byte, error)) {
	partition, header, payload, err := CutRecordKey(request[min(recordKeyOffset, len(request)):])
	if err != nil || int(header.Size) != len(payload) {
		reply(nil, status.Errorf(status.InvalidArgument, "append request of %d bytes is malformed", len(request)))
		return
	}
	if err := s.CheckRecord(payload); err != nil {
		// The client's push was valid, so it must get a status after which it sends the push again.
		reply(nil, status.Errorf(status.Unavailable, "record %s is damaged: %w", header.ID, err))
		return
	}
	batching := Batching(request[batchingOffset])
	header.SyncDelayMilliseconds = batching.getSyncDelayMilliseconds()
	writerVersion := binary.LittleEndian.Uint64(request)
	target, lock, ringVersion := s.FindReplica(partition)
	if writerVersion > ringVersion {
		s.Rings.Observe(writerVersion)
	}
	response := appendResponse{RingVersion: ringVersion, IsTenantWaiting: s.waitingTenants.ObserveRecord(time.Now(), header.Tenant, batching)}
	finish := func(vote replica.Vote, err error) {
		response.Vote = vote
		if errors.Is(err, replica.ErrFenced) {
			// A ring's fence is applied before FindReplica returns its version, so the fence may be newer than ringVersion.
			response.RingVersion, response.IsFenced, err = max(ringVersion, writerVersion+1), true, nil
		}
		reply(response.encode(), classifyAppendError(err))
	}
	switch {
	case s.isDeclaredLost(partition):
		// A writer that knows this sends no record here, so its ring is older.
		err = replica.ErrFenced
	case target != nil:
		lock.Lock()
		err = target.Append(header, payload, finish)
		lock.Unlock()
	case ringVersion > writerVersion:
		err = replica.ErrFenced
	default:
		err = NewMissingPartitionError(s.NodeID, partition, ringVersion)
	}
	if err != nil {
		finish(replica.Vote{}, err)
	}
}

// isDeclaredLost reports whether the node's replica of partition id is lost. Queries do not read it, so it must not vote (I3).
func (s *Server) isDeclaredLost(id model.PartitionID) bool {
	r := s.Rings.Current()
	if r == nil {
		return false
	}
	partition, _ := r.GetPartition(id)
	rank := partition.GetRank(s.NodeID)
	return rank >= 0 && partition.Lost[rank]
}

func classifyAppendError(err error) error {
	if err == nil || status.GetCode(err) == status.InsufficientStorage {
		return err
	}
	return &status.Error{Code: status.Unavailable, Cause: err}
}

// HandleList handles transport.MethodList.
func (s *Server) HandleList(ctx context.Context, encoded []byte) (_ []byte, err error) {
	defer recovery.RecoverTo(&err) // A listing changes no state, and a query sends it to each replica in turn.
	var request listRequest
	if err := transport.Unmarshal(encoded, &request); err != nil {
		return nil, status.Errorf(status.InvalidArgument, "decode a list request of %d bytes: %w", len(encoded), err)
	}
	// The listing of a backlog takes milliseconds. Without a slot, it would precede the pushes of all tenants.
	slotRequest := sched.Request{Class: sched.Narrow, Tenant: request.Tenant, Priority: listingPriority}
	slot, err := s.Scheduler.Acquire(ctx, slotRequest)
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	response, err := s.listReplica(ctx, slot, request)
	if err != nil {
		return nil, err
	}
	return transport.Marshal(response)
}

func (s *Server) listReplica(ctx context.Context, slot *sched.Slot, request listRequest) (listResponse, error) {
	target, lock, ringVersion := s.FindReplica(request.Partition)
	if request.RingVersion > ringVersion {
		s.Rings.Observe(request.RingVersion)
		if target == nil {
			err := slot.RunBlocking(ctx, func() error {
				ctx, cancel := context.WithTimeout(ctx, ringWaitTimeout)
				defer cancel()
				_, err := s.Rings.WaitForVersion(ctx, request.RingVersion)
				return err
			})
			if err == nil {
				target, lock, ringVersion = s.FindReplica(request.Partition)
			}
		}
	}
	response := listResponse{RingVersion: ringVersion}
	if ringVersion > request.RingVersion {
		return response, nil
	}
	if target == nil {
		return response, NewMissingPartitionError(s.NodeID, request.Partition, ringVersion)
	}
	completeListing, err := s.prepareListing(target, lock, request, &response)
	if err != nil {
		return response, err
	}
	response.Listing = completeListing()
	if len(response.Listing.Objects) == 0 && !request.IsIncremental {
		// Then no record of the tenant and time range is covered. The set has a range for each node that writes to the partition,
		// so it would make the listings of a large tenant quadratic in the size of the cluster.
		response.Listing.Covered = nil
	}
	records := response.Listing.Records
	if len(request.KnownIDs) > 0 {
		records = slices.DeleteFunc(records, func(record *replica.Record) bool { return request.KnownIDs.Contains(record.ID) })
	}
	response.Listing.Records = nil
	response.RecordCount = len(records)
	if len(records) > request.MaxRecords {
		return response, nil
	}
	var writer RecordListWriter
	for _, record := range records {
		writer.Add(&ListedRecord{
			ID: record.ID, TimeRange: record.TimeRange, EntryCount: int64(record.EntryCount), RawBytes: int64(record.RawBytes), Size: int64(record.Size),
		})
	}
	response.RecordList = writer.Data
	return response, nil
}

// prepareListing is the part of listReplica that holds lock, which it also releases after a panic.
func (s *Server) prepareListing(target *replica.Replica, lock sync.Locker, request listRequest, response *listResponse) (func() replica.Listing, error) {
	lock.Lock()
	defer lock.Unlock()
	// The vote may depend on a ring that was applied after FindReplica (T30).
	response.RingVersion = max(response.RingVersion, target.GetRingVersion())
	if request.IsLost {
		if rank, isFound := target.FindUncopiedPeer(); isFound {
			return nil, s.newUncopiedError(request.Partition, rank)
		}
	}
	if request.IsIncremental {
		response.RecordIDs, response.PeerRecordIDs = target.GetRecordIDs(), target.GetPeerRecordIDs()
	}
	return target.PrepareListing(request.Tenant, request.TimeRange), nil
}

func (s *Server) newUncopiedError(id model.PartitionID, rank int) error {
	partition, _ := s.Rings.Current().GetPartition(id) // A node with a replica has a ring.
	return status.Errorf(status.Unavailable, "copying the records of the lost replica on node %s; stop that node to give them up", partition.Replicas[rank])
}
