package merge

import (
	"context"
	"maps"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/storage/probe"
)

// A few late or resent pushes touch most blocks of the last minutes, and reading those from the bucket costs twice as much
// as a round's input. A round therefore sends the fingerprints of its entries to the nodes that built the probed objects,
// which return the few stored entries that may be copies. The bucket is the fallback.

const (
	// candidateSearchBytes approximates the memory of FindCandidates, which rebuilds few lines.
	candidateSearchBytes = 4 << 20
	// shortTaskPriority lets a probe or a copy precede its tenant's merges on a node.
	shortTaskPriority = -1
	// maxFetchGapBytes is the distance from which two reads are separate requests.
	maxFetchGapBytes = 128 << 10
)

// CandidateRequest is a call of a probe.Finder on another node. The reply is the stored entries, as records.
type CandidateRequest struct {
	Objects []catalog.Object `cbor:"1,keyasint"`
	// Fingerprints is the result of probe.Set.Encode.
	Fingerprints []byte `cbor:"2,keyasint"`
}

// newFetchFunc returns a function that reads from the disk cache, and what that lacks from the bucket, without slot.
func (m *Merger) newFetchFunc(ctx context.Context, slot *sched.Slot, usesCache bool) block.FetchFunc {
	fetchJoined := block.NewFetchFunc(func(key string) block.ReadFunc { return NewBucketReader(ctx, m.store.Bucket(), key) })
	return func(reads []block.Read) error {
		var requests [][]block.Read
		var previous block.Read
		for _, read := range reads {
			if usesCache && m.config.ReadCached != nil && m.config.ReadCached(read) {
				continue
			}
			if read.Object != previous.Object || read.Offset-previous.Offset-int64(len(previous.Data)) > maxFetchGapBytes {
				requests = append(requests, nil)
			}
			requests[len(requests)-1] = append(requests[len(requests)-1], read)
			previous = read
		}
		if len(requests) == 0 {
			return slot.Checkpoint(ctx)
		}
		return slot.RunBlocking(ctx, func() error {
			return m.environment.RunTasks(len(requests), MaxParallelReads, func(index int) error { return fetchJoined(requests[index]) })
		})
	}
}

// FindCandidates serves the probe of a round's part.
func (m *Merger) FindCandidates(ctx context.Context, request CandidateRequest) (records [][]byte, err error) {
	tenant := request.Objects[0].Section.Tenant
	reservation, isGranted := m.config.Memory.TryReserve(memory.Request{Class: memory.Compaction, Tenant: tenant, Bytes: candidateSearchBytes})
	if !isGranted {
		return nil, status.Errorf(status.Unavailable, "node %s has no memory for a probe", m.config.NodeID)
	}
	defer reservation.Release()
	slot, err := m.config.Scheduler.Acquire(ctx, sched.Request{Class: sched.Round, Tenant: tenant, Priority: shortTaskPriority})
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	set, err := probe.DecodeSet(request.Fingerprints)
	if err != nil {
		return nil, err
	}
	err = probe.NewObjectReader(m.newFetchFunc(ctx, slot, true)).NewFinder(request.Objects)(set, func(stored []model.Run) error {
		records = append(records, block.AppendRecord(nil, stored))
		return slot.Checkpoint(ctx)
	})
	return records, err
}

// findOnBuilders is a probe.Finder, except that it returns the objects that it could not search.
func (m *localMerge) findOnBuilders(ctx context.Context, objects []catalog.Object, set probe.Set, visit probe.VisitFunc,
) (remaining []catalog.Object, err error) {
	objectsByNode := map[model.NodeID][]catalog.Object{}
	for _, object := range objects {
		if node, isReachable := m.config.GetPlacementNode(object.Section.Tenant, object.PlacementKey); isReachable && object.PlacementKey != 0 {
			objectsByNode[node] = append(objectsByNode[node], object)
		} else {
			remaining = append(remaining, object)
		}
	}
	nodes := slices.Sorted(maps.Keys(objectsByNode))
	requests := make([]CandidateRequest, len(nodes))
	for index, node := range nodes {
		requests[index] = CandidateRequest{Objects: objectsByNode[node], Fingerprints: set.Encode(objectsByNode[node])}
	}
	replies := make([][][]byte, len(nodes))
	failures := make([]error, len(nodes))
	err = m.slot.RunBlocking(ctx, func() error {
		return m.environment.RunTasks(len(nodes), maxParts, func(index int) error {
			replies[index], failures[index] = m.config.FindRemoteCandidates(ctx, nodes[index], requests[index])
			return nil
		})
	})
	for index := 0; index < len(nodes) && err == nil; index++ {
		if failures[index] != nil {
			remaining = append(remaining, requests[index].Objects...)
		} else {
			err = probe.VisitRecords(replies[index], visit)
		}
	}
	return remaining, err
}
