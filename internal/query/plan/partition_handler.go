package plan

import (
	"context"
	"time"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/control"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/quorum"
	"ringlog/internal/recovery"
	"ringlog/internal/transport"
)

// This file has the messages of partition tasks, and the side of the node that runs one. See partition_tasks.go.

type partitionRequest[Parameters any] struct {
	Listing    quorum.PartitionRequest `cbor:"1,keyasint"`
	QueryBytes int64                   `cbor:"2,keyasint"`
	Deletions  model.Deletions         `cbor:"3,keyasint,omitempty"`
	Parameters Parameters              `cbor:"4,keyasint"`
	Priority   control.Priority        `cbor:"5,keyasint,omitempty"`
	// QueryAge lets the task inherit the priority of its query.
	QueryAge time.Duration `cbor:"6,keyasint,omitempty"`
}

type partitionReply[Result any] struct {
	Result Result `cbor:"1,keyasint"`
	// Summary is from the listing whose records Result covers.
	Summary      quorum.PartitionSummary `cbor:"2,keyasint"`
	Statistics   wire.Statistics         `cbor:"3,keyasint"`
	RecordWeight int64                   `cbor:"4,keyasint,omitempty"`
}

func newPartitionRequest[Parameters any](scan *PartitionScan, index int, timeRange model.TimeRange,
	parameters Parameters,
) partitionRequest[Parameters] {
	query := scan.query
	request := partitionRequest[Parameters]{
		Listing: quorum.PartitionRequest{
			Partition: scan.partitions[index].ID, RingVersion: scan.ring.Version, Tenant: query.tenant,
			TimeRange: timeRange,
		},
		QueryBytes: query.compiledBytes, Parameters: parameters, Priority: query.priority,
		QueryAge: time.Since(query.startTime),
	}
	for _, deletion := range query.deletions {
		if deletion.TimeRange.Overlaps(timeRange) {
			request.Deletions = append(request.Deletions, deletion)
		}
	}
	return request
}

// partitionListing takes the listings of one partition task, and keeps the rest of the last one.
type partitionListing struct {
	request      quorum.PartitionRequest
	summary      quorum.PartitionSummary
	recordWeight int64
}

func (p *partitionListing) listRecords(ctx context.Context, config *Config,
	maxRecords int) (records []quorum.ListedRecord, err error) {
	records, p.summary, err = config.PartitionLister.ListPartition(ctx, p.request, config.Self.ID, maxRecords)
	p.recordWeight = 0
	for index := range records {
		p.recordWeight += Source{Record: &records[index]}.GetWeight()
	}
	return records, err
}

// PartitionHandler computes the result of a partition task, as the coordinator of its records. The result must cover
// those of the tracker's last snapshot. A record that is committed during the task costs only a replan.
//
// The task's caller holds result memory, so the task cannot wait for that. It fails with the error of
// query.ReserveResult.
type PartitionHandler[Parameters, Result any] func(ctx context.Context, query *Query, tracker *snapshot.Tracker,
	parameters Parameters) (Result, error)

// HandlePartitionTasks serves procedure on server. It must precede the first query of c.
func HandlePartitionTasks[Parameters, Result any](c *Coordinator, server *transport.Server,
	procedure wire.Procedure[Parameters, Result], resultClass memory.Class, handle PartitionHandler[Parameters, Result],
) {
	c.partitionHandlers[uint16(procedure)] = func(ctx context.Context, encoded []byte) (_ []byte, err error) {
		defer recovery.RecoverTo(&err)
		var request partitionRequest[Parameters]
		if err := wire.Decode(encoded, &request); err != nil {
			return nil, err
		}
		tenant := request.Listing.Tenant
		query := &Query{
			coordinator: c, kind: partitionTaskKind, tenant: tenant, deletions: request.Deletions,
			compiledBytes: request.QueryBytes, priority: request.Priority,
			startTime: time.Now().Add(-request.QueryAge),
			result:    c.config.Memory.NewReservation(resultClass, tenant),
			partition: &partitionListing{request: request.Listing},
		}
		defer func() {
			query.releaseListing()
			query.result.Release()
			c.config.Memory.AddUnreservedBytes(-query.overcommitBytes)
		}()
		records := query.newSnapshotRequest(wire.Cell{TimeRange: request.Listing.TimeRange})
		records.HasOnlyRecords = true
		tracker, err := c.snapshots.TrackSources(ctx, records)
		if err != nil {
			return nil, err
		}
		result, err := handle(ctx, query, tracker, request.Parameters)
		if err != nil {
			return nil, err
		}
		statistics := query.getStatistics()
		// The tasks within a partition are nearly all local calls.
		statistics.TaskCount, statistics.MessageBytes = 0, 0
		return wire.Encode(partitionReply[Result]{
			Result: result, Summary: query.partition.summary, Statistics: statistics,
			RecordWeight: query.partition.recordWeight,
		})
	}
	server.Handle(procedure.GetMethod(), c.partitionHandlers[uint16(procedure)])
}
