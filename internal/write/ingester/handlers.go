package ingester

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/sched/cpuload"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

const (
	// maxFetchBytes is the payload size after which a fetch response takes no more records.
	maxFetchBytes = 4 << 20
	// ringWaitTimeout bounds the wait for the ring version that a request names.
	ringWaitTimeout = time.Second
)

func (i *Ingester) registerHandlers() {
	server := i.config.Server
	server.HandleAsync(appendMethod, i.handleAppend)
	server.HandleAsync(appendExcessMethod, i.handleAppendExcess)
	server.HandleAsync(exchangeMethod, func(request []byte, reply func([]byte, error)) { reply(nil, i.handleExchange(request)) })
	transport.HandleTyped(server, fetchMethod, i.handleFetch)
	transport.HandleTyped(server, listMethod, i.handleList)
}

func (i *Ingester) newMissingPartitionError(id model.PartitionID, ringVersion uint64) error {
	return status.Errorf(status.Unavailable, "node %s has no replica of partition %d in ring version %d", i.config.NodeID, id, ringVersion)
}

func (i *Ingester) handleAppendExcess(request []byte, reply func([]byte, error)) {
	if err := i.capacity.checkExcess(); err != nil {
		i.metrics.refusedRecords.Inc()
		reply(nil, err)
		return
	}
	i.handleAppend(request, reply)
}

func (i *Ingester) handleAppend(request []byte, reply func([]byte, error)) {
	partitionID, header, payload, err := cutRecordKey(request[min(ringVersionBytes, len(request)):])
	if err != nil || int(header.Size) != len(payload) {
		reply(nil, status.Errorf(status.InvalidArgument, "append request of %d bytes is malformed", len(request)))
		return
	}
	if err := i.config.Storage.CheckRecord(payload); err != nil {
		// The client's push was valid, so it must get a status after which it sends the push again.
		i.metrics.failures.WithLabelValues("check_record").Inc()
		reply(nil, status.Errorf(status.Unavailable, "record %s is damaged: %w", header.ID, err))
		return
	}
	writerVersion := binary.LittleEndian.Uint64(request)
	p, ringVersion := i.findPartition(partitionID)
	if writerVersion > ringVersion {
		i.config.Rings.Observe(writerVersion)
	}
	cpuload.ReportWrite()
	response := appendResponse{RingVersion: ringVersion, Load: i.cpu.GetLoad()}
	switch {
	case p != nil:
		p.withLock(func() {
			err = p.replica.Append(header, payload, func(vote replica.Vote, err error) {
				response.Vote = vote
				reply(response.encode(), classifyAppendError(err))
			})
		})
	case ringVersion > writerVersion:
		err = replica.ErrFenced
	default:
		err = i.newMissingPartitionError(partitionID, ringVersion)
	}
	if errors.Is(err, replica.ErrFenced) {
		// The fence is applied before the view is replaced, so it may be newer than ringVersion.
		response.RingVersion, response.IsFenced = max(ringVersion, writerVersion+1), true
		reply(response.encode(), nil)
	} else if err != nil {
		reply(nil, classifyAppendError(err))
	}
}

func classifyAppendError(err error) error {
	if err == nil || status.GetCode(err) == status.InsufficientStorage {
		return err
	}
	return &status.Error{Code: status.Unavailable, Cause: err}
}

func (i *Ingester) handleExchange(encoded []byte) error {
	var request exchangeRequest
	if err := transport.Unmarshal(encoded, &request); err != nil {
		return err
	}
	p, ringVersion := i.findPartition(request.Partition)
	if request.RingVersion > ringVersion {
		i.config.Rings.Observe(request.RingVersion)
	}
	if p != nil && p.hasPeers() {
		p.withLock(func() { p.replica.Receive(request.Summary) })
	}
	return nil
}

func (i *Ingester) handleFetch(_ context.Context, request fetchRequest) (fetched replica.Fetched, err error) {
	p, ringVersion := i.findPartition(request.Partition)
	if p == nil {
		return fetched, i.newMissingPartitionError(request.Partition, ringVersion)
	}
	var records []*replica.Record
	p.withLock(func() {
		for _, id := range request.IDs {
			if record := p.replica.GetRecord(id); record != nil {
				records = append(records, record)
			} else if notice := p.replica.GetNotice(id); notice != nil {
				fetched.Notices = append(fetched.Notices, notice)
			}
		}
	})
	totalBytes := 0
	for _, record := range records {
		if payload, err := p.readPayload(record, nil); err == nil {
			fetched.Records = append(fetched.Records, replica.FetchedRecord{Header: record.Header, Payload: payload})
			if totalBytes += len(payload); totalBytes >= maxFetchBytes {
				break
			}
		}
	}
	return fetched, nil
}

func (i *Ingester) handleList(ctx context.Context, request listRequest) (listResponse, error) {
	p, ringVersion := i.findPartition(request.Partition)
	if request.RingVersion > ringVersion {
		i.config.Rings.Observe(request.RingVersion)
		if p == nil {
			ctx, cancel := context.WithTimeout(ctx, ringWaitTimeout)
			defer cancel()
			if _, err := i.config.Rings.WaitForVersion(ctx, request.RingVersion); err == nil {
				p, ringVersion = i.findPartition(request.Partition)
			}
		}
	}
	response := listResponse{RingVersion: ringVersion}
	if ringVersion > request.RingVersion {
		return response, nil
	}
	if p == nil {
		return response, i.newMissingPartitionError(request.Partition, ringVersion)
	}
	p.withLock(func() {
		response.Listing = p.replica.List(request.Tenant, request.TimeRange)
		if request.IsIncremental {
			response.RecordIDs = p.replica.GetRecordIDs()
		}
	})
	records := slices.DeleteFunc(response.Listing.Records, func(record *replica.Record) bool { return request.KnownIDs.Contains(record.ID) })
	response.Listing.Records, response.RecordCount = nil, len(records)
	if len(records) > request.MaxRecords {
		return response, nil
	}
	response.RecordHeaders = make([]byte, 0, len(records)*replica.HeaderFixedBytes)
	for _, record := range records {
		header := record.Header
		header.Tenant = ""
		response.RecordHeaders = replica.AppendHeader(response.RecordHeaders, &header)
	}
	return response, nil
}
