package ingester

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"ringlog/internal/memory"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/replica"
	"ringlog/internal/storage/flush"
	"ringlog/internal/transport"
	"ringlog/internal/wal"
)

// The replica calls each method of its Environment with the partition's lock held.
var _ replica.Environment = (*partition)(nil)

const (
	summaryTimeout = 2 * time.Second
	fetchTimeout   = 10 * time.Second
	diskTimeout    = time.Minute
	flushTimeout   = 5 * time.Minute
	publishTimeout = 30 * time.Minute
)

func (p *partition) Now() time.Time { return time.Now() }

// getPeer returns the replica of a rank, or the zero value if the ring does not list its node.
func (p *partition) getPeer(rank int) (peer model.Peer, ringVersion uint64) {
	current := p.ingester.view.Load()
	if current == nil {
		return model.Peer{}, 0
	}
	node, _ := current.ring.GetNode(p.members.Replicas[rank])
	return node.GetPeer(), current.ring.Version
}

func (p *partition) SendSummary(rank int, summary replica.Summary) {
	peer, ringVersion := p.getPeer(rank)
	if peer.Address == "" || p.ingester.checkFault() != nil {
		return
	}
	request, err := transport.Marshal(exchangeRequest{p.members.ID, ringVersion, summary})
	if err != nil {
		p.ingester.config.Logger.Error("cannot encode a summary", "error", err)
		return
	}
	p.ingester.config.Client.Send(peer, transport.MethodExchange, summaryTimeout, func([]byte, error) {}, request)
}

func (p *partition) Fetch(rank int, ids []model.ID, done func(replica.Fetched)) {
	peer, _ := p.getPeer(rank)
	runOperation(p, "fetch", fetchTimeout, func(ctx context.Context) (replica.Fetched, error) {
		return transport.CallTyped[FetchRequest, replica.Fetched](ctx, p.ingester.config.Client, peer, transport.MethodFetch, FetchRequest{p.members.ID, ids})
	}, func(fetched replica.Fetched, _ error) {
		p.ingester.metrics.repairedRecords.Add(float64(len(fetched.Records)))
		done(fetched)
	})
}

func (p *partition) AppendRecord(header replica.Header, payload []byte, done func(wal.Location, error)) error {
	i := p.ingester
	if err := i.checkFault(); err != nil {
		return err
	}
	if err := i.capacity.enqueue(&header); err != nil {
		i.metrics.refusedRecords.Inc()
		return err
	}
	p.keyBuffer = quorum.AppendRecordKey(p.keyBuffer[:0], p.members.ID, &header)
	progress := &i.config.Disk.walProgress
	progress.startedCount.Add(1)
	syncDelay := time.Duration(header.SyncDelayMilliseconds) * time.Millisecond
	err := i.log.AppendWithDelay(p.keyBuffer, payload, syncDelay, func(location wal.Location, err error) {
		progress.finishedCount.Add(1)
		i.capacity.dequeue(&header)
		if err == nil {
			i.capacity.addStored(&header, 1)
			i.metrics.appendedBytes.Add(float64(location.Length))
		} else {
			i.metrics.failures.WithLabelValues("append_record").Inc()
			i.config.Disk.reportError(err)
		}
		p.withLock(func() { done(location, err) })
	})
	if err != nil {
		progress.finishedCount.Add(1)
		i.capacity.dequeue(&header)
	}
	return err
}

func (p *partition) ReleaseRecord(record *replica.Record) {
	p.ingester.capacity.addStored(&record.Header, -1)
	p.ingester.releaseEntry(record.Location)
	p.released.add(record)
}

func (p *partition) SaveState(state replica.State, done func(error)) {
	disk := p.ingester.config.Disk
	runAction(p, "save_state", diskTimeout, func(context.Context) error {
		return disk.saveReplicaFile(disk.getStatePath(p.members.ID), stateFile{p.members.ID, state})
	}, done)
}

func (p *partition) SaveNotice(notice *replica.Notice, done func(error)) {
	disk := p.ingester.config.Disk
	runAction(p, "save_notice", diskTimeout, func(context.Context) error {
		return disk.saveReplicaFile(disk.getNoticePath(p.members.ID, notice.Object.ID), notice)
	}, done)
}

func (p *partition) DeleteNotice(id model.ID) {
	p.removeFile(p.ingester.config.Disk.getNoticePath(p.members.ID, id))
}

func (p *partition) Flush(id model.ID, records []*replica.Record, done func(model.Level0Object, error)) {
	i := p.ingester
	runOperation(p, "flush", flushTimeout, func(ctx context.Context) (model.Level0Object, error) {
		if err := p.prepareRetiredRecords(ctx, records); err != nil {
			return model.Level0Object{}, err
		}
		reservation, err := i.config.Memory.Reserve(ctx, memory.Request{
			Class: memory.Flush, Bytes: flush.EstimateMemory(records, i.config.Memory.GetGuaranteedBytes(memory.Flush)),
		})
		if err != nil {
			return model.Level0Object{}, err
		}
		defer reservation.Release()
		tenants, buffer := p.groupByTenant(records)
		defer bufferpool.Put(buffer)
		return i.config.Storage.Flush(ctx, p.members.ID, id, tenants)
	}, done)
}

// groupByTenant returns the input of a flush, and the buffer into which each tenant's records are read in turn.
func (p *partition) groupByTenant(records []*replica.Record) (tenants []flush.TenantRecords, buffer []byte) {
	byTenant, sizes := map[string][]*replica.Record{}, map[string]int{}
	maxBytes := 0
	for _, record := range records {
		byTenant[record.Tenant] = append(byTenant[record.Tenant], record)
		sizes[record.Tenant] += int(record.Location.Length)
		maxBytes = max(maxBytes, sizes[record.Tenant])
	}
	buffer = bufferpool.Get(maxBytes)
	for _, tenant := range slices.Sorted(maps.Keys(byTenant)) {
		tenants = append(tenants, flush.TenantRecords{Tenant: tenant, SizeHint: sizes[tenant], Records: byTenant[tenant], Read: func() ([][]byte, error) {
			return p.readPayloads(byTenant[tenant], buffer)
		}})
	}
	return tenants, buffer
}

// readPayloads reads records into the capacity of the empty buffer.
func (p *partition) readPayloads(records []*replica.Record, buffer []byte) ([][]byte, error) {
	payloads := make([][]byte, len(records))
	for index, record := range records {
		extended, err := p.readPayload(record, buffer)
		if err != nil {
			return nil, err
		}
		buffer, payloads[index] = extended, extended[len(buffer):]
	}
	return payloads, nil
}

func (p *partition) Publish(objects []model.Level0Object, done func(error)) {
	runAction(p, "publish", publishTimeout, func(ctx context.Context) error {
		return p.announcePublication(ctx, p.ingester.config.Storage.Publish(ctx, objects))
	}, done)
}

func (p *partition) PublishSlice(records []*replica.Record, onUpload func(), done func(error)) {
	runAction(p, "publish_slice", flushTimeout, func(ctx context.Context) error {
		if err := p.prepareRetiredRecords(ctx, records); err != nil {
			return err
		}
		err := p.ingester.config.Storage.PublishSlice(ctx, p.members.ID, records, func() { p.withLock(onUpload) })
		if err == nil {
			p.ingester.metrics.countSlicedEntries(records, p.Now())
		}
		return p.announcePublication(ctx, err)
	}, done)
}

func (p *partition) ReportFallback(tenant, cause string) {
	p.ingester.config.Logger.Info("a large tenant uses level 0", "tenant", tenant, "partition", p.members.ID, "cause", cause)
}

func (p *partition) ListUnpublished(done func([]model.Level0Object, error)) {
	runOperation(p, "list_unpublished", flushTimeout, func(ctx context.Context) ([]model.Level0Object, error) {
		return p.ingester.config.Storage.ListUnpublished(ctx, p.members.ID)
	}, done)
}

// FindLatestTimestamp implements replica.Environment.
func (p *partition) FindLatestTimestamp(done func(int64, error)) {
	runOperation(p, "find_latest_timestamp", manifestScanTimeout, func(ctx context.Context) (int64, error) {
		return p.ingester.config.Storage.FindLatestTimestamp(ctx, p.members.ID)
	}, done)
}

// manifestScanTimeout allows one read for each of tens of thousands of tenants.
const manifestScanTimeout = 10 * time.Minute

// runOperation calls operation on a new goroutine, and then done with the partition's lock held.
func runOperation[Result any](p *partition, name string, timeout time.Duration, operation func(context.Context) (Result, error), done func(Result, error)) {
	i := p.ingester
	i.startTask(func() {
		ctx, cancel := context.WithTimeout(i.background, timeout)
		defer cancel()
		result, err := operation(ctx)
		_, isPublished := errors.AsType[*replica.PublishedRecordsError](err)
		if err != nil && i.background.Err() == nil && !isPublished && !errors.Is(err, replica.ErrBatchTooLarge) {
			i.config.Logger.Warn("replica operation failed and will be retried", "operation", name, "partition", p.members.ID, "error", err)
			i.metrics.failures.WithLabelValues(name).Inc()
		}
		p.withLock(func() { done(result, err) })
	})
}

// runAction is runOperation for an operation without a result.
func runAction(p *partition, name string, timeout time.Duration, action func(context.Context) error, done func(error)) {
	runOperation(p, name, timeout, func(ctx context.Context) (struct{}, error) { return struct{}{}, action(ctx) },
		func(_ struct{}, err error) { done(err) })
}
