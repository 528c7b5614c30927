package plan

import (
	"context"
	"errors"
	"sync"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/query/control"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/quorum"
	"ringlog/internal/recovery"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/version"
)

// A partition task replaces the listing of a partition and the first scan of its records. A replica lists a quorum,
// scans the records as their coordinator, and returns the result with the rest of the listing. The query's coordinator
// thus makes one call for each partition instead of three, and never sees a record. It reads the manifest after all
// tasks, as it does after a listing, so a record that is published meanwhile is still found (T3).

// PartitionTasksFeature covers the procedures of partition tasks.
var PartitionTasksFeature = version.Feature{Name: "partition tasks", Version: 3}

// maxPartitionListings bounds the attempts of one task, of which each has found a listed record missing.
const maxPartitionListings = 3

// PartitionLister divides a listing among nodes. *quorum.Client implements it.
type PartitionLister interface {
	ListPartition(ctx context.Context, request quorum.PartitionRequest, maxRecords int,
	) ([]quorum.ListedRecord, quorum.PartitionSummary, error)
	CombineSummaries(ctx context.Context, r *ring.Ring, tenant string, timeRange model.TimeRange,
		summaries []quorum.PartitionSummary,
	) (quorum.Listing, error)
}

type partitionRequest[Parameters any] struct {
	Listing    quorum.PartitionRequest `cbor:"1,keyasint"`
	QueryBytes int64                   `cbor:"2,keyasint"`
	Deletions  model.Deletions         `cbor:"3,keyasint,omitempty"`
	Parameters Parameters              `cbor:"4,keyasint"`
	Priority   control.Priority        `cbor:"5,keyasint,omitempty"`
}

type partitionReply[Result any] struct {
	Result     Result                  `cbor:"1,keyasint"`
	Summary    quorum.PartitionSummary `cbor:"2,keyasint"`
	Statistics wire.Statistics         `cbor:"3,keyasint"`
}

// PartitionScan holds the latest replies of the partition tasks of one query. It is not safe for concurrent use.
type PartitionScan struct {
	query      *Query
	ring       *ring.Ring
	timeRange  model.TimeRange
	partitions []ring.Partition
	// summaries and statistics are parallel to partitions.
	summaries  []quorum.PartitionSummary
	statistics []wire.Statistics
}

// NewPartitionScan returns nil if the query must list the records of timeRange itself.
func (q *Query) NewPartitionScan(timeRange model.TimeRange) *PartitionScan {
	config := &q.coordinator.config
	current := config.Rings.Current()
	if config.UsesPartitionTasks == nil || q.isHeavy() || q.view != nil || current == nil ||
		!quorum.CanDivideListing(current, q.tenant) {
		return nil
	}
	partitions := current.GetReadSet(q.tenant)
	if !config.UsesPartitionTasks(len(partitions)) {
		return nil
	}
	return &PartitionScan{
		query: q, ring: current, timeRange: timeRange, partitions: partitions,
		summaries:  make([]quorum.PartitionSummary, len(partitions)),
		statistics: make([]wire.Statistics, len(partitions)),
	}
}

// CountPartitions returns the number of partitions, which ScatterToPartitions names by their indexes.
func (s *PartitionScan) CountPartitions() int { return len(s.partitions) }

// ScatterToPartitions runs procedure on the records of each indexed partition, and calls collect with its result, never
// concurrently. A further task for a partition lists it again, and so must scan all that the query needs of it, and not
// continue the first.
func ScatterToPartitions[Parameters, Result any](ctx context.Context, scan *PartitionScan,
	procedure wire.Procedure[Parameters, Result],
	indexes []int, parameters Parameters, collect func(index int, result *Result) error,
) error {
	query, router := scan.query, scan.query.newRouter()
	request := partitionRequest[Parameters]{
		Listing: quorum.PartitionRequest{
			RingVersion: scan.ring.Version, Tenant: query.tenant, TimeRange: scan.timeRange,
		},
		QueryBytes: query.compiledBytes, Parameters: parameters, Priority: query.priority,
	}
	for _, deletion := range query.deletions {
		if deletion.TimeRange.Overlaps(scan.timeRange) {
			request.Deletions = append(request.Deletions, deletion)
		}
	}
	var mutex sync.Mutex
	durations := durationEstimate{sampleCount: len(indexes) / 2}
	group, ctx := recovery.NewGroup(ctx)
	group.SetLimit(maxRunningBatches)
	for _, index := range indexes {
		group.Go(func() error {
			own := request
			own.Listing.Partition = scan.partitions[index].ID
			response, err := query.callPartition(ctx, router, &scan.partitions[index], procedure.GetMethod(), own,
				&durations)
			if err != nil {
				return err
			}
			// Only one decoded result is in memory at a time.
			mutex.Lock()
			defer mutex.Unlock()
			var reply partitionReply[Result]
			if err := wire.Decode(response, &reply); err != nil {
				return err
			}
			scan.summaries[index], scan.statistics[index] = reply.Summary, reply.Statistics
			return collect(index, &reply.Result)
		})
	}
	return group.Wait()
}

// callPartition calls the first healthy replica of partition, which has its records in the page cache, and hedges to
// the next.
func (q *Query) callPartition(ctx context.Context, router *router, partition *ring.Partition, method transport.Method,
	request any, durations *durationEstimate,
) ([]byte, error) {
	encoded, err := wire.Encode(request)
	if err != nil {
		return nil, err
	}
	config, targets := router.config, make([]model.Peer, len(partition.Replicas))
	for rank, id := range partition.Replicas {
		targets[rank], _ = router.getPeer(id)
	}
	start := time.Now()
	defer func() { durations.addSample(time.Since(start), 1) }()
	hedgeDelay := min(q.coordinator.taskLatency.GetHedgeDelay(start, config.MinHedgeDelay), maxHedgeDelay)
	return peer.Call(ctx, config.Peers, peer.Request[model.Peer]{
		Targets: targets, Acceptable: peer.Slow, SkipsUnreachable: true,
		IsLate:      func(elapsed time.Duration) bool { return durations.isLate(elapsed-hedgeDelay, 1) },
		IsRetryable: func(err error) bool { return status.GetCode(err) == status.Unavailable },
	}, func(ctx context.Context, rank int) ([]byte, error) {
		response, err := config.Client.CallIfHealthy(ctx, targets[rank], method, encoded)
		q.addStatistics(wire.Statistics{TaskCount: 1, MessageBytes: int64(len(encoded) + len(response))})
		return response, err
	})
}

// TrackRemainingSources is TrackLeadingSources without the records that scanPartitions has covered, and without the
// objects that isNeeded then rejects. The tracker therefore serves only the search that has the results of
// scanPartitions.
//
// If scanPartitions fails, the tracker has the records. A listing has the better errors, and waits for memory and new
// rings.
func (s *PartitionScan) TrackRemainingSources(ctx context.Context, scope wire.Cell, limit catalog.ListLimit,
	scanPartitions func(context.Context) error, isNeeded func(*catalog.Object) bool,
) (*snapshot.Tracker, error) {
	query, request := s.query, s.query.newSnapshotRequest(scope)
	listAll, isFirstListing := request.List, true
	request.Limit, request.IsNeeded = limit, isNeeded
	request.List = func(ctx context.Context) (listing quorum.Listing, err error) {
		if !isFirstListing {
			return listAll(ctx)
		}
		isFirstListing = false
		if err = scanPartitions(ctx); err == nil {
			listing, err = query.coordinator.config.PartitionLister.CombineSummaries(ctx, s.ring, query.tenant,
				s.timeRange, s.summaries)
		}
		if err != nil {
			query.coordinator.partitionScans.WithLabelValues("failed").Inc()
			return listAll(ctx)
		}
		query.coordinator.partitionScans.WithLabelValues("succeeded").Inc()
		var total wire.Statistics
		for _, added := range s.statistics {
			// The tasks within a partition are nearly all local calls.
			added.TaskCount, added.MessageBytes = 0, 0
			total.Add(added)
		}
		query.addStatistics(total)
		return listing, control.AddScannedBytes(ctx, total.ProcessedBytes)
	}
	return query.trackWithCurrentDeletions(ctx, request)
}

// PartitionHandler computes the result of a partition task from the records of tracker, as their coordinator. It may be
// called again.
type PartitionHandler[Parameters, Result any] func(ctx context.Context, query *Query, tracker *snapshot.Tracker,
	parameters Parameters) (Result, error)

// HandlePartitionTasks serves procedure on server.
func HandlePartitionTasks[Parameters, Result any](c *Coordinator, server *transport.Server,
	procedure wire.Procedure[Parameters, Result], handle PartitionHandler[Parameters, Result],
) {
	server.Handle(procedure.GetMethod(), func(ctx context.Context, encoded []byte) (_ []byte, err error) {
		defer recovery.RecoverTo(&err)
		var request partitionRequest[Parameters]
		if err := wire.Decode(encoded, &request); err != nil {
			return nil, err
		}
		// The caller holds memory of these classes, so the task never waits for them. It fails instead.
		manager, tenant := c.config.Memory, request.Listing.Tenant
		result := manager.NewReservation(memory.LogResult, tenant)
		lists := manager.NewReservation(memory.Listing, tenant)
		defer result.Release()
		defer lists.Release()
		for listingCount := 1; ; listingCount++ {
			var reply partitionReply[Result]
			var records []quorum.ListedRecord
			maxRecords := int(manager.GetMaxBytes(memory.Listing) / listedRecordBytes)
			records, reply.Summary, err = c.config.PartitionLister.ListPartition(ctx, request.Listing, maxRecords)
			if err != nil {
				return nil, err
			}
			if !lists.TryGrow(int64(len(records)) * listedRecordBytes) {
				return nil, status.Errorf(status.RateLimited, "the node has no memory for a list of %d records",
					len(records))
			}
			query := &Query{
				coordinator: c, tenant: tenant, deletions: request.Deletions, compiledBytes: request.QueryBytes,
				priority: request.Priority, startTime: time.Now(), result: result,
			}
			reply.Result, err = handle(ctx, query, c.snapshots.NewRecordTracker(request.Listing.TimeRange, records),
				request.Parameters)
			manager.AddUnreservedBytes(-query.overcommitBytes)
			if err == nil {
				reply.Statistics = query.getStatistics()
				return wire.Encode(reply)
			}
			if !errors.Is(err, snapshot.ErrFixedSnapshot) || listingCount == maxPartitionListings {
				return nil, err
			}
		}
	})
}
