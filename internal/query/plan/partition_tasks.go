package plan

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/query/control"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/quorum"
	"ringlog/internal/recovery"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

// A partition task replaces the listing of a partition and the scan of its records. A replica lists a quorum, scans the
// records as their coordinator, and returns the result with the rest of the listing. The query's coordinator thus makes
// one call for each partition, and never sees a record, so its work does not grow with the backlog. It reads the
// manifest after all tasks, as it does after a listing, so a record that is published meanwhile is still found (T3).
//
// A further task of a partition lists it again, maybe on other replicas, and may then find as an object what the first
// found as a record. The query therefore scans the objects of all listings, and its manifest satisfies all of them.

// PartitionTasksFeature covers the procedures of partition tasks.
var PartitionTasksFeature = version.Feature{Name: "partition tasks", Version: 3}

// maxFailoverAge is the age up to which a failed task moves to the next replica. A slower failure is probably the
// lack of a quorum, for which each replica would wait as long.
const maxFailoverAge = time.Second

// PartitionLister divides a listing among nodes. *quorum.Client implements it.
type PartitionLister interface {
	ListPartition(ctx context.Context, request quorum.PartitionRequest, self model.NodeID, maxRecords int,
	) ([]quorum.ListedRecord, quorum.PartitionSummary, error)
	CombineSummaries(ctx context.Context, r *ring.Ring, tenant string, timeRange model.TimeRange,
		summaries []quorum.PartitionSummary,
	) (quorum.Listing, error)
}

// PartitionScan is the partition tasks of one query under one ring version. It is not safe for concurrent use.
type PartitionScan struct {
	query      *Query
	ring       *ring.Ring
	timeRange  model.TimeRange
	partitions []ring.Partition
	// summaries and recordWeights are parallel to partitions. They have the latest summary, and the greatest weight.
	summaries     []quorum.PartitionSummary
	recordWeights []int64
	// listing has no records. It covers all tasks so far, and is nil until the first have ended.
	listing      *quorum.Listing
	listingStart snapshot.ListingStart
	// durations has those of the first half of the tasks of the first round.
	durations  durationEstimate
	stragglers stragglerDetector
}

// UsesPartitionTasks reports whether ScanPartitions would now call its work.
func (q *Query) UsesPartitionTasks() bool {
	return q.usesPartitionTasks(q.coordinator.config.Rings.Current())
}

func (q *Query) usesPartitionTasks(current *ring.Ring) bool {
	isEnabled := q.coordinator.config.UsesPartitionTasks
	return isEnabled != nil && isEnabled() && current != nil && quorum.CanDivideListing(current, q.tenant)
}

// ScanPartitions calls work, which sends partition tasks within timeRange, and again from the start under each newer
// ring that those find. It returns the scan of the last call, or nil if the query must list the records itself.
func (q *Query) ScanPartitions(ctx context.Context, timeRange model.TimeRange, work func(*PartitionScan) error,
) (*PartitionScan, error) {
	rings, discardScans := q.coordinator.config.Rings, q.BeginAttempt()
	// A task may wait for this memory.
	q.releaseListing()
	for current := rings.Current(); q.usesPartitionTasks(current); {
		partitions := current.GetReadSet(q.tenant)
		scan := &PartitionScan{
			query: q, ring: current, timeRange: timeRange, partitions: partitions,
			listingStart:  q.coordinator.snapshots.MarkListingStart(),
			durations:     durationEstimate{sampleCount: len(partitions) / 2},
			summaries:     make([]quorum.PartitionSummary, len(partitions)),
			recordWeights: make([]int64, len(partitions)),
		}
		err := work(scan)
		if status.GetCode(err) != status.Conflict || ctx.Err() != nil {
			return scan, err
		}
		if current, err = rings.WaitForVersion(ctx, current.Version+1); err != nil {
			return nil, status.Errorf(status.Unavailable, "read ring version %d: %w", scan.ring.Version+1, err)
		}
		if err := discardScans(ctx); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// CountPartitions returns the number of partitions, which a PartitionJob names by their indexes.
func (s *PartitionScan) CountPartitions() int { return len(s.partitions) }

// SumRecordWeights returns the sum of Source.GetWeight over the records that the tasks have listed.
func (s *PartitionScan) SumRecordWeights() (sum int64) {
	for _, weight := range s.recordWeights {
		sum += weight
	}
	return sum
}

// PartitionJob applies a procedure to the records of partitions. Its functions are never called concurrently.
type PartitionJob[Parameters, Result any] struct {
	Procedure wire.Procedure[Parameters, Result]
	// Indexes must have all partitions in the first job of a scan.
	Indexes []int
	// Prepare returns the parameters of a task, and the time range of the records that it needs.
	Prepare func(index int) (*Parameters, model.TimeRange)
	Collect func(index int, parameters *Parameters, result *Result) error
}

// ScatterToPartitions runs job, with one task for each partition.
func ScatterToPartitions[Parameters, Result any](ctx context.Context, scan *PartitionScan,
	job PartitionJob[Parameters, Result],
) error {
	query, router := scan.query, scan.query.newRouter()
	timer := query.startPhase(phasePartitionTasks)
	defer timer.endPhase(ctx)
	scan.stragglers.startRound(len(job.Indexes))
	requests := make([]partitionRequest[*Parameters], len(job.Indexes))
	for position, index := range job.Indexes {
		parameters, timeRange := job.Prepare(index)
		requests[position] = newPartitionRequest(scan, index, timeRange, parameters)
	}
	var mutex sync.Mutex
	group, groupContext := recovery.NewGroup(ctx)
	group.SetLimit(maxRunningBatches)
	for position, index := range job.Indexes {
		group.Go(func() error {
			response, node, err := scan.callPartition(groupContext, router, index, uint16(job.Procedure),
				requests[position])
			if err != nil {
				return err
			}
			timer.addTask(node)
			// Only one decoded result is in memory at a time.
			mutex.Lock()
			defer mutex.Unlock()
			var reply partitionReply[Result]
			if err := wire.Decode(response, &reply); err != nil {
				return err
			}
			scan.summaries[index] = reply.Summary
			scan.recordWeights[index] = max(scan.recordWeights[index], reply.RecordWeight)
			query.addStatistics(reply.Statistics)
			if err := control.AddScannedBytes(groupContext, reply.Statistics.ProcessedBytes); err != nil {
				return err
			}
			return job.Collect(index, requests[position].Parameters, &reply.Result)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	listing, err := query.coordinator.config.PartitionLister.CombineSummaries(ctx, scan.ring, query.tenant,
		scan.timeRange, scan.summaries)
	if err == nil {
		scan.listing = new(listing.Merge(scan.listing))
	}
	return err
}

// callPartition returns the encoded reply, and the node that has run the task. That is the first replica that is not
// known to be slow, so that one of them caches the records, or else this node: the task is then no costlier than a
// listing of that one partition, and its error names the replicas that are missing.
func (s *PartitionScan) callPartition(ctx context.Context, router *router, index int, procedureID uint16, request any,
) ([]byte, model.NodeID, error) {
	start := time.Now()
	defer func() {
		s.stragglers.endTask()
		s.durations.addSample(time.Since(start), 1)
	}()
	encoded, err := wire.Encode(request)
	if err != nil {
		return nil, "", err
	}
	coordinator, config := s.query.coordinator, router.config
	targets := make([]model.Peer, len(s.partitions[index].Replicas))
	for rank, id := range s.partitions[index].Replicas {
		targets[rank], _ = router.getPeer(id)
	}
	type nodeReply struct {
		response []byte
		node     model.NodeID
	}
	hedgeDelay := min(coordinator.taskLatency.GetHedgeDelay(start, config.MinHedgeDelay), maxHedgeDelay)
	reply, err := peer.Call(ctx, config.Peers, peer.Request[model.Peer]{
		Targets: targets, Acceptable: peer.Degraded, SkipsUnreachable: true,
		IsLate: func(elapsed time.Duration) bool { return s.durations.isLate(elapsed-hedgeDelay, 1) },
		IsStraggler: func(elapsed time.Duration) bool {
			return len(s.partitions) >= minStragglerPartitions &&
				s.stragglers.isLate(elapsed-config.MinHedgeDelay/stragglerDelayDivisor)
		},
		IsRetryable: func(err error) bool { return !isFinalPartitionError(err) && time.Since(start) < maxFailoverAge },
	}, func(ctx context.Context, rank int) (nodeReply, error) {
		response, err := config.Client.CallIfHealthy(ctx, targets[rank],
			wire.Procedure[any, any](procedureID).GetMethod(), encoded)
		s.query.addStatistics(wire.Statistics{TaskCount: 1, MessageBytes: int64(len(encoded) + len(response))})
		result := classifyPartitionResult(ctx, err, config.Client.IsHealthy(targets[rank]))
		coordinator.partitionTasks.WithLabelValues(result).Inc()
		return nodeReply{response, targets[rank].ID}, err
	})
	if err == nil || isFinalPartitionError(err) || ctx.Err() != nil {
		return reply.response, reply.node, err
	}
	coordinator.partitionTasks.WithLabelValues("moved_to_coordinator").Inc()
	coordinator.failureLog.Do(func() {
		config.Logger.Warn("a partition task has failed on its replicas", "partition", s.partitions[index].ID,
			"error", err)
	})
	response, err := coordinator.partitionHandlers[procedureID](control.WithoutQuery(ctx), encoded)
	return response, config.Self.ID, err
}

// isFinalPartitionError reports whether every node would fail in the same way. status.Conflict means a newer ring.
func isFinalPartitionError(err error) bool {
	code := status.GetCode(err)
	return code == status.InvalidArgument || code == status.Conflict
}

// classifyPartitionResult returns the label of the metric for one attempt of a task.
func classifyPartitionResult(attemptContext context.Context, err error, isReachable bool) string {
	switch {
	case err == nil:
		return "succeeded"
	case attemptContext.Err() != nil || errors.Is(err, context.Canceled):
		return "canceled"
	case !isReachable:
		return "unreachable"
	case status.GetCode(err) == status.Conflict:
		return "newer_ring"
	}
	return "status_" + strconv.Itoa(int(status.GetCode(err)))
}

// TrackObjects is TrackLeadingSources without the records, for which the results of the tasks stand. scope must lie in
// the time range of the scan.
func (s *PartitionScan) TrackObjects(ctx context.Context, scope wire.Cell, limit catalog.ListLimit,
) (*snapshot.Tracker, error) {
	request, isFirstListing := s.query.newLeadingRequest(scope, limit), true
	request.FirstListingStart = s.listingStart
	request.List = func(ctx context.Context) (quorum.Listing, error) {
		if isFirstListing {
			isFirstListing = false
			return *s.listing, nil
		}
		// A level-0 object may have moved to a pack, which only a later listing has.
		newer, err := s.query.coordinator.config.Lister.List(ctx, s.query.tenant, scope.TimeRange,
			quorum.NoRecords, nil)
		if err != nil {
			return newer, err
		}
		return newer.Merge(s.listing), nil
	}
	return s.query.trackWithCurrentDeletions(ctx, request)
}
