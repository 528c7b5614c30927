package forward

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/query/admission"
	"ringlog/internal/recovery"
	"ringlog/internal/sched/stack"
	"ringlog/internal/status"
)

const (
	// maxQueueBytes bounds the waiting requests of one tenant and class, of which each counts requestBytes and its
	// form. They hold the memory and the handlers of connections that other tenants' tasks need too.
	maxQueueBytes = 4 << 20
	requestBytes  = 2 << 10
	// maxSharedChunkDelay is how long a client may delay a chunk after another client of the same execution has taken
	// it.
	maxSharedChunkDelay = 5 * time.Second
)

// Execution is an admitted query.
type Execution struct {
	Query Query
	// Actor is that of the first request, and ArrivalTime that of the last.
	Actor       string
	ArrivalTime time.Time
	// Write takes the chunks before the last one. It fails when no client remains.
	Write ChunkWriter
	// ReleasePermit is for the moment at which the result is complete, so that a slow client does not hold a permit.
	ReleasePermit func()
}

// Executor runs a query, and returns the last chunk of its response.
type Executor func(context.Context, Execution) (Chunk, error)

// owner passes queries through the gate, and runs equal ones that wait there together only once.
//
// A request never joins an execution that has started. Every read of an execution therefore follows the arrival of all
// its requests, and each of them sees all lines that were acknowledged before it began.
type owner struct {
	gate        *admission.Gate
	execute     atomic.Pointer[Executor]
	sharedCount prometheus.Counter

	mutex      sync.Mutex
	waiting    map[Query]*execution
	queueBytes map[queueKey]int
}

type queueKey struct {
	tenant string
	class  admission.Class
}

type execution struct {
	query  Query
	ticket *admission.Ticket
	cancel context.CancelFunc
	// requests holds those that have not left. The owner's mutex guards it.
	requests []*request
	// arrivalTime is that of the last request. The owner's mutex guards it until the execution starts.
	arrivalTime time.Time

	// last and err are set when finished is closed.
	finished chan struct{}
	last     Chunk
	err      error
}

// request is one call of submit. Its goroutine takes each chunk from deliveries, and so is the only one that writes to
// its client.
type request struct {
	ctx        context.Context
	cancel     context.CancelCauseFunc
	deliveries chan delivery
}

type delivery struct {
	ctx     context.Context
	chunk   Chunk
	results chan<- error
}

var (
	errNoClient   = status.Errorf(status.Canceled, "all clients of the query have left")
	errSlowClient = status.Errorf(status.Unavailable, "the client reads too slowly for a response that it shares with others")
)

// submit is Service.Run on this node.
func (o *owner) submit(ctx context.Context, query Query, actor string, write ChunkWriter) (Chunk, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	added := &request{ctx: ctx, cancel: cancel, deliveries: make(chan delivery)}
	shared, err := o.addRequest(query, actor, added)
	if err != nil {
		return Chunk{}, err
	}
	defer o.removeRequest(shared, added)
	for {
		select {
		case <-shared.finished:
			// A request that has ended may have missed a chunk.
			if ctx.Err() == nil {
				return shared.last, shared.err
			}
		case <-ctx.Done():
			return Chunk{}, context.Cause(ctx)
		case next := <-added.deliveries:
			err := context.Cause(ctx)
			if err == nil {
				stop := context.AfterFunc(next.ctx, func() { cancel(context.Cause(next.ctx)) })
				err = write(ctx, next.chunk)
				stop()
			}
			next.results <- err
			if err != nil {
				return Chunk{}, err
			}
		}
	}
}

// addRequest returns the waiting execution of query, which it creates if there is none.
func (o *owner) addRequest(query Query, actor string, added *request) (*execution, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.queueBytes[queueKey{query.Tenant, query.Class}] >= maxQueueBytes {
		return nil, status.Errorf(status.RateLimited, "tenant %s has too many waiting queries of the class %q; retry later",
			query.Tenant, query.Class)
	}
	o.countQueuedRequests(query, 1)
	if shared := o.waiting[query]; shared != nil {
		shared.requests, shared.arrivalTime = append(shared.requests, added), time.Now()
		shared.ticket.MarkShared()
		o.sharedCount.Inc()
		return shared, nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	created := &execution{
		query: query, ticket: o.gate.Enqueue(query.Tenant, query.Class, query.Kind), cancel: cancel,
		requests: []*request{added}, arrivalTime: time.Now(), finished: make(chan struct{}),
	}
	o.waiting[query] = created
	go o.runExecution(ctx, created, actor)
	return created, nil
}

// removeRequest cancels shared when its last request leaves.
func (o *owner) removeRequest(shared *execution, removed *request) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	shared.requests = slices.DeleteFunc(shared.requests, func(other *request) bool { return other == removed })
	if o.waiting[shared.query] == shared {
		o.countQueuedRequests(shared.query, -1)
	}
	if len(shared.requests) == 0 {
		o.stopJoining(shared)
		shared.cancel()
	}
}

// countQueuedRequests requires o.mutex.
func (o *owner) countQueuedRequests(query Query, deltaCount int) {
	key := queueKey{query.Tenant, query.Class}
	if o.queueBytes[key] += deltaCount * (requestBytes + len(query.Form)); o.queueBytes[key] == 0 {
		delete(o.queueBytes, key)
	}
}

// stopJoining makes later requests start a new execution. It requires o.mutex.
func (o *owner) stopJoining(shared *execution) {
	if o.waiting[shared.query] == shared {
		delete(o.waiting, shared.query)
		o.countQueuedRequests(shared.query, -len(shared.requests))
	}
}

func (o *owner) runExecution(ctx context.Context, shared *execution, actor string) {
	stack.Grow()
	defer close(shared.finished)
	defer shared.ticket.Release()
	defer recovery.RecoverTo(&shared.err)
	shared.err = shared.ticket.Wait(ctx)
	o.mutex.Lock()
	o.stopJoining(shared)
	o.mutex.Unlock()
	if shared.err == nil {
		shared.last, shared.err = (*o.execute.Load())(ctx, Execution{
			Query: shared.query, Actor: actor, ArrivalTime: shared.arrivalTime, ReleasePermit: shared.ticket.Release,
			Write: func(ctx context.Context, chunk Chunk) error { return o.deliverChunk(ctx, shared, chunk) },
		})
	}
}

// deliverChunk returns when each request of shared has either taken chunk or failed.
func (o *owner) deliverChunk(ctx context.Context, shared *execution, chunk Chunk) error {
	o.mutex.Lock()
	requests := slices.Clone(shared.requests)
	o.mutex.Unlock()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	results := make(chan error, len(requests))
	for _, receiver := range requests {
		select {
		case receiver.deliveries <- delivery{ctx, chunk, results}:
		case <-receiver.ctx.Done():
			results <- receiver.ctx.Err()
		}
	}
	err := errNoClient
	for range requests {
		if <-results == nil && err != nil {
			err = nil
			defer time.AfterFunc(maxSharedChunkDelay, func() { cancel(errSlowClient) }).Stop()
		}
	}
	return err
}
