package merge

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/storage/probe"
)

// A few late or resent pushes touch most blocks of the last minutes, and reading those from the bucket costs twice as much
// as a round's input. A round therefore sends the identities of its entries to the nodes that built the probed objects,
// which name the few objects that may have copies. Only those are read.

const (
	// candidateSearchBytes approximates the memory of FindCandidates, which reads only heads and identities.
	candidateSearchBytes = 4 << 20
	// maxFetchGapBytes is the distance from which two reads are separate requests.
	maxFetchGapBytes = 128 << 10
)

// CandidateRequest is a call of probe.ListCandidateObjects on another node.
type CandidateRequest struct {
	Objects []catalog.Object `cbor:"1,keyasint"`
	// Identities is a record of the probed entries, without their lines and metadata.
	Identities []byte `cbor:"2,keyasint"`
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
func (m *Merger) FindCandidates(ctx context.Context, request CandidateRequest) (objectKeys []string, err error) {
	defer recovery.RecoverTo(&err)
	tenant := request.Objects[0].Section.Tenant
	reservation, isGranted := m.config.Memory.TryReserve(memory.Request{Class: memory.Compaction, Tenant: tenant, Bytes: candidateSearchBytes})
	if !isGranted {
		return nil, status.Errorf(status.Unavailable, "node %s has no memory for a probe", m.config.NodeID)
	}
	defer reservation.Release()
	// A part waits for this short task, so it precedes the tenant's parts on this node.
	slot, err := m.config.Scheduler.Acquire(ctx, sched.Request{Class: sched.Round, Tenant: tenant, Priority: -1})
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	err = visitRunBatches(block.NewRecordSource(request.Identities), m.budget.IndexBytes, func(runs []model.Run) error {
		keys, err := probe.ListCandidateObjects(m.newFetchFunc(ctx, slot, true), request.Objects, runs)
		objectKeys = append(objectKeys, keys...)
		return err
	})
	if len(objectKeys) > 0 {
		m.digestCredits.Store(digestPartCount)
	}
	return objectKeys, err
}

// visitRunBatches passes one run for each stream of source to visit, without lines and metadata, in batches with about
// maxKeyBytes of stream keys.
func visitRunBatches(source block.Source, maxKeyBytes int64, visit func([]model.Run) error) error {
	var runs []model.Run
	var keyBytes int64
	entries := block.Merge([]block.Source{source}, block.ScanOptions{TimeRange: model.AllTime, SkipLines: true, SkipMetadata: true})
	defer entries.Close()
	for entries.Next() {
		run := entries.Run()
		if len(runs) == 0 || !bytes.Equal(runs[len(runs)-1].Key, run.Key) {
			if keyBytes >= maxKeyBytes {
				if err := visit(runs); err != nil {
					return err
				}
				runs, keyBytes = nil, 0
			}
			runs = append(runs, model.Run{Key: bytes.Clone(run.Key)})
			keyBytes += int64(len(run.Key))
		}
		runs[len(runs)-1].Entries = append(runs[len(runs)-1].Entries, run.Entries...)
	}
	if err := entries.Err(); err != nil {
		return err
	}
	return visit(runs)
}

// newCandidateRequest returns the request for the entries of runs that lie within the bounds of any of objects.
func newCandidateRequest(objects []catalog.Object, runs []model.Run) CandidateRequest {
	var selected []model.Run
	var timeRanges []model.TimeRange
	for _, run := range runs {
		timeRanges = timeRanges[:0]
		for index := range objects {
			if object := &objects[index]; bytes.Compare(object.MinKey, run.Key) <= 0 && bytes.Compare(run.Key, object.MaxKey) <= 0 {
				timeRanges = append(timeRanges, object.Section.TimeRange)
			}
		}
		var entries []model.Entry
		for _, entry := range run.Entries {
			if slices.ContainsFunc(timeRanges, func(timeRange model.TimeRange) bool { return timeRange.Contains(entry.Timestamp) }) {
				entries = append(entries, model.Entry{Timestamp: entry.Timestamp, Origin: entry.Origin, Occurrence: entry.Occurrence})
			}
		}
		if entries != nil {
			selected = append(selected, model.Run{Key: run.Key, Entries: entries})
		}
	}
	return CandidateRequest{Objects: objects, Identities: block.AppendRecord(nil, selected)}
}

// filterOnBuilders returns objects without those in which their builders find no candidate for an entry of runs.
func (m *localMerge) filterOnBuilders(ctx context.Context, objects []catalog.Object, runs []model.Run) (remaining []catalog.Object, err error) {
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
		requests[index] = newCandidateRequest(objectsByNode[node], runs)
	}
	replies := make([][]string, len(nodes))
	failures := make([]error, len(nodes))
	err = m.slot.RunBlocking(ctx, func() error {
		return m.environment.RunTasks(len(nodes), maxParts, func(index int) error {
			replies[index], failures[index] = m.config.FindRemoteCandidates(ctx, nodes[index], requests[index])
			return nil
		})
	})
	for index, request := range requests {
		for _, object := range request.Objects {
			if failures[index] != nil || slices.Contains(replies[index], object.Key()) {
				remaining = append(remaining, object)
			}
		}
	}
	return remaining, err
}
