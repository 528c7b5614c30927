package ingester

import (
	"context"
	"errors"
	"sync"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/recovery"
	"ringlog/internal/replica"
	"ringlog/internal/transport"
)

// maxFetchBytes is the payload size after which a fetch response takes no more records.
const maxFetchBytes = 4 << 20

func (i *Ingester) registerHandlers() {
	server := i.config.Server
	i.quorumServer = quorum.Server{
		NodeID: i.config.NodeID, Rings: i.config.Rings, FindReplica: i.findReplica, CheckRecord: i.checkRecord, Scheduler: i.config.Scheduler,
	}
	server.HandleAsync(transport.MethodAppend, i.quorumServer.HandleAppend)
	server.HandleAsync(transport.MethodAppendExcess, i.handleAppendExcess)
	server.HandleAsync(transport.MethodExchange, func(request []byte, reply func([]byte, error)) { reply(nil, i.handleExchange(request)) })
	transport.HandleTyped(server, transport.MethodFetch, i.HandleFetch)
	server.Handle(transport.MethodList, i.quorumServer.HandleList)
}

func (i *Ingester) handleAppendExcess(request []byte, reply func([]byte, error)) {
	if err := i.capacity.checkExcess(); err != nil {
		i.metrics.refusedRecords.Inc()
		reply(nil, err)
		return
	}
	i.quorumServer.HandleAppend(request, reply)
}

func (i *Ingester) checkRecord(payload []byte) (err error) {
	defer recovery.RecoverTo(&err) // Every replica gets the payload, so a panic would end all of them.
	if err = i.config.Storage.CheckRecord(payload); err != nil {
		i.metrics.failures.WithLabelValues("check_record").Inc()
	}
	return err
}

// findReplica implements quorum.Server.FindReplica.
func (i *Ingester) findReplica(id model.PartitionID) (*replica.Replica, sync.Locker, uint64) {
	p, ringVersion := i.findPartition(id)
	if p == nil {
		return nil, nil, ringVersion
	}
	return p.replica, &p.mutex, ringVersion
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

// HandleFetch returns the first of the requested records and notices that the node holds.
func (i *Ingester) HandleFetch(_ context.Context, request FetchRequest) (fetched replica.Fetched, err error) {
	p, ringVersion := i.findPartition(request.Partition)
	if p == nil {
		return fetched, quorum.NewMissingPartitionError(i.config.NodeID, request.Partition, ringVersion)
	}
	var records []*replica.Record
	noticeBytes := 0
	p.withLock(func() {
		for _, id := range request.IDs {
			if record := p.replica.GetRecord(id); record != nil {
				records = append(records, record)
			} else if notice := p.replica.GetNotice(id); notice != nil && noticeBytes < maxFetchBytes {
				fetched.Notices = append(fetched.Notices, notice)
				noticeBytes += noticeBytesPerSection * len(notice.Object.Sections)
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
		} else if errors.Is(err, envelope.ErrCorrupt) {
			fetched.Corrupt = append(fetched.Corrupt, record.Header)
		}
	}
	return fetched, nil
}
