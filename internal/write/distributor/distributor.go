// Package distributor is the write path between a node's HTTP handler and the replicas. It forwards a push to one of
// the tenant's distributors, decodes and admits it, encodes its records, and appends them to partitions of the
// tenant's shard.
//
// Entries have an identity, so any step may be repeated on another node or partition when it is slow or fails.
package distributor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/clock"
	"ringlog/internal/model"
	"ringlog/internal/push"
	"ringlog/internal/quorum"
	"ringlog/internal/recovery"
	"ringlog/internal/ring"
	"ringlog/internal/sched/cpuload"
	"ringlog/internal/sched/fairqueue"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
	"ringlog/internal/write/admission"
)

// pushTimeout bounds a push, not counting the time that the client takes to send it. Agents give up after 10 s.
const pushTimeout = 7500 * time.Millisecond

// appendWindowDivisor sizes the append window from Config.MemoryBytes, so that the windows of several nodes fit in one
// replica's WAL queue.
const appendWindowDivisor = 64

// Appender writes a record to a quorum of a partition. It is implemented by *quorum.Client.
type Appender interface {
	Append(ctx context.Context, r *ring.Ring, p ring.Partition, record quorum.Record) (quorum.Ack, error)
}

// Config configures a Distributor.
type Config struct {
	NodeID    model.NodeID
	Rings     ring.Provider
	Server    *transport.Server
	Client    *transport.Client
	Appender  Appender
	GetLimits func(tenant string) tenant.Limits
	// Clock defaults to clock.System.
	Clock clock.Source
	// GetLoad returns this node's CPU utilization, from 0 to 1. The default measures the process.
	GetLoad func() float64
	// PartitionBytesPerSecond is the raw rate of one tenant for which one partition of its shard is used.
	PartitionBytesPerSecond int64
	// MemoryBytes is divided equally between the bodies and records of pushes in progress, and decoding.
	MemoryBytes int64
	Registerer  prometheus.Registerer
}

// Distributor handles the pushes of one node. It is safe for concurrent use.
type Distributor struct {
	config  Config
	metrics metrics

	memory      *admission.MemoryBudget
	shedder     admission.Shedder
	burstWindow *admission.Window
	// decodeQueue is weighted by memory. Each decode takes at least minDecodeWeight, which bounds their number.
	decodeQueue     *fairqueue.Semaphore
	minDecodeWeight int64
	// appendWindow is weighted by the bytes of unacknowledged records. Under overload, records wait here in a fair
	// order instead of overflowing the replicas' queues, where a record that only one replica took is stored twice.
	appendWindow    *fairqueue.Semaphore
	maxAppendWeight int64

	tenantsMutex sync.RWMutex
	tenants      map[string]*tenantState
	// renewals holds the tenants whose lease is due for renewal.
	renewals chan *tenantState

	nodes                         healthTable[model.NodeID]
	partitions                    healthTable[model.PartitionID]
	forwardLatency, appendLatency latencyEstimator
}

// New returns a distributor, and registers its RPC methods. Every node runs one, whatever its roles.
func New(config Config) *Distributor {
	config.Clock = cmp.Or(config.Clock, clock.System)
	if config.GetLoad == nil {
		config.GetLoad = new(cpuload.Meter).GetLoad
	}
	decodeBytes, windowBytes := config.MemoryBytes/2, config.MemoryBytes/appendWindowDivisor
	d := &Distributor{
		config:      config,
		memory:      admission.NewMemoryBudget(config.MemoryBytes - decodeBytes),
		burstWindow: admission.NewWindow(minBurstWindowBytes * int64(cpuload.GetCoreCount())),
		// The memory budget bounds the waiters. One decode more than there are cores lets a small push pass a large one.
		decodeQueue:     fairqueue.New(fairqueue.Config{Capacity: decodeBytes}),
		minDecodeWeight: decodeBytes / int64(cpuload.GetCoreCount()+1),
		appendWindow:    fairqueue.New(fairqueue.Config{Capacity: windowBytes}),
		maxAppendWeight: windowBytes / 2,
		tenants:         map[string]*tenantState{},
		renewals:        make(chan *tenantState, maxQueuedRenewals),
	}
	d.metrics = newMetrics(d)
	config.Server.Handle(forwardMethod, d.serveForward)
	transport.HandleTyped(config.Server, renewMethod, d.serveRenewal)
	return d
}

// Run renews leases and discards the state of idle tenants until ctx is canceled.
func (d *Distributor) Run(ctx context.Context) error {
	sweep := time.NewTicker(sweepInterval)
	defer sweep.Stop()
	for {
		select {
		case state := <-d.renewals:
			d.renewLeases(state)
			wait.Sleep(ctx, renewalInterval)
		case now := <-sweep.C:
			d.removeIdleTenants(now)
			d.nodes.removeExpired(now)
			d.partitions.removeExpired(now)
		case <-ctx.Done():
			return nil
		}
	}
}

// Request is a push as an HTTP handler receives it.
type Request struct {
	Tenant         string
	Format         push.Format
	Encoding       push.Encoding
	IdempotencyKey string
	// ContentLength is the length of Body, or -1 if it is unknown.
	ContentLength int64
	Body          io.Reader
}

// Push stores the valid entries of request, and describes the invalid ones. If it returns no error, every valid entry
// is durable and searchable (I3). After status.Unavailable or status.Canceled, some entries may be stored; after any
// other error, none is. It may return before it has read the whole body.
func (d *Distributor) Push(ctx context.Context, request Request) (push.Rejection, error) {
	if d.config.Rings.Current() == nil {
		return push.Rejection{}, status.Errorf(status.Unavailable, "this node has not joined a ring yet")
	}
	state := d.getTenant(request.Tenant)
	j := &pushJob{state: state, limits: d.config.GetLimits(request.Tenant), bodyBytes: max(request.ContentLength, 0), request: push.Request{
		Format: request.Format, Encoding: request.Encoding, KeyHash: push.HashIdempotencyKey(request.IdempotencyKey),
	}}
	if err := d.checkAdmission(j); err != nil {
		return push.Rejection{}, err
	}

	reservation := d.memory.NewReservation(request.Tenant)
	defer reservation.Release()
	body, err := readBody(request, func(byteCount int64) error { return d.reserveMemory(ctx, j, reservation, byteCount) })
	if err != nil {
		return push.Rejection{}, err
	}
	defer releaseBuffer(body)
	j.request.Body, j.bodyBytes, j.start = *body, int64(len(*body)), time.Now().Add(-j.memoryWaitTime)
	// Arrival excludes the upload, so that every entry is acknowledged within pushTimeout of it. Live tail needs that.
	j.request.Arrival = push.NextArrival(d.config.Clock.Now())
	ctx, cancel := context.WithDeadline(ctx, j.start.Add(pushTimeout))
	defer cancel()
	return d.routeInWindow(ctx, j)
}

// route processes a push here or on one of the tenant's distributors.
func (d *Distributor) route(ctx context.Context, j *pushJob) (push.Rejection, error) {
	if target, isRemote := d.selectDistributor(d.config.Rings.Current(), j); isRemote {
		return d.forward(ctx, target, j)
	}
	return d.process(ctx, j)
}

// pushJob is one push on one node.
type pushJob struct {
	state   *tenantState
	limits  tenant.Limits
	request push.Request
	// bodyBytes is 0 while the length of the body is unknown.
	bodyBytes int64
	// start is when this node began to work on the push, not counting the client's sending time.
	start                         time.Time
	memoryWaitTime, burstWaitTime time.Duration
	// load is the highest load that the other nodes on the path of the push have reported.
	load float64
	// offeredBytes and chargedBytes are what the push has added to the tenant's account. state.mutex guards them.
	offeredBytes, chargedBytes int64
}

// process decodes, admits and stores a push on this node.
func (d *Distributor) process(ctx context.Context, j *pushJob) (_ push.Rejection, err error) {
	defer recovery.RecoverTo(&err)
	sizeLimit, err := push.EstimateSize(&j.request)
	var encoded encodedPush
	if err == nil {
		encoded, err = d.encode(ctx, j, sizeLimit)
	}
	if errors.Is(err, push.ErrSizeUnderestimated) {
		encoded, err = d.encode(ctx, j, push.MaxBodyBytes)
	}
	if err != nil {
		if isPermanent(status.GetCode(err)) {
			d.countBytes(j.state, outcomeRejected, j.bodyBytes)
		}
		return push.Rejection{}, err
	}
	defer encoded.release()

	stats, err := d.appendRecords(ctx, encoded.records)
	if err != nil {
		d.countBytes(j.state, outcomeFailed, encoded.rawBytes)
		if status.GetCode(err) == status.Unavailable {
			d.refund(j)
		}
		return push.Rejection{}, err
	}
	j.load = stats.load
	// The burst window refuses its own backlog.
	now, excludedTime := time.Now(), getTransferTime(encoded.rawBytes)+j.burstWaitTime
	d.shedder.Observe(now, admission.Sample{
		Latency:     now.Sub(j.start) - excludedTime,
		QueueTime:   encoded.decodeStart.Sub(j.start) + stats.queueTime - excludedTime,
		ExcessUsage: encoded.excessUsage,
	})
	d.countBytes(j.state, outcomeAccepted, encoded.rawBytes)
	d.countBytes(j.state, outcomeRejected, encoded.rejection.RawBytes)
	d.metrics.acceptedEntries.Add(float64(encoded.entryCount))
	d.metrics.rejectedEntries.Add(float64(encoded.rejection.EntryCount))
	return encoded.rejection, nil
}

// encodedPush is an admitted push. It does not alias the decoder or the body.
type encodedPush struct {
	records     []record
	rejection   push.Rejection
	entryCount  int
	rawBytes    int64
	excessUsage float64
	decodeStart time.Time
}

func (e *encodedPush) release() {
	for _, encoded := range e.records {
		releaseBuffer(encoded.buffer)
	}
}

// encode is the part of a push that needs CPU. It waits for the tenant's turn, and holds no decoded data afterwards.
func (d *Distributor) encode(ctx context.Context, j *pushJob, sizeLimit int) (encodedPush, error) {
	permit, err := d.decodeQueue.Acquire(ctx, fairqueue.Request{Tenant: j.state.id, Weight: max(push.EstimateMemory(sizeLimit), d.minDecodeWeight)})
	if err != nil {
		return encodedPush{}, newUnavailableError(fmt.Errorf("wait for the decode queue: %w", err))
	}
	defer permit.Release()
	decodeStart := time.Now()
	if err := d.checkAdmission(j); err != nil {
		return encodedPush{}, err
	}
	decoder := push.AcquireDecoder()
	defer decoder.Release()
	batch, err := decoder.Decode(&j.request, push.Limits{
		Retention: j.limits.Retention, MaxLineBytes: j.limits.MaxLineBytes,
		MaxMetadataBytes: j.limits.MaxMetadataBytes, MaxMetadataPairs: j.limits.MaxMetadataPairs,
		EarliestTime: d.config.Clock.GetEarliestTime(), LatestTime: d.config.Clock.GetLatestTime(),
	}, sizeLimit)
	if err != nil || batch.EntryCount == 0 {
		return encodedPush{rejection: batch.Rejection}, err
	}
	rate, excessUsage, err := d.admit(j, batch.RawBytes)
	if err != nil {
		return encodedPush{}, err
	}
	records := d.encodeRecords(j, batch, rate)
	for index := range records {
		records[index].IsAboveBaseline = excessUsage > 0
	}
	return encodedPush{records: records, rejection: batch.Rejection,
		entryCount: batch.EntryCount, rawBytes: batch.RawBytes, excessUsage: excessUsage, decodeStart: decodeStart}, nil
}

// isPermanent reports whether code means that the push is invalid on every node and at any time.
func isPermanent(code status.Code) bool {
	return code == status.InvalidArgument || code == status.TooLarge
}

// newUnavailableError classifies cause as retryable, unless it is the client that gave up.
func newUnavailableError(cause error) error {
	if errors.Is(cause, context.Canceled) {
		return &status.Error{Code: status.Canceled, Cause: cause}
	}
	return &status.Error{Code: status.Unavailable, Cause: cause}
}
