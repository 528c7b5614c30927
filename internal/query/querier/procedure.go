package querier

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/peer/hedge"
	"ringlog/internal/query/admission"
	"ringlog/internal/query/objectcache"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/recovery"
	"ringlog/internal/ring"
	"ringlog/internal/sched"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

const (
	healthPollInterval = 20 * time.Millisecond
	// A task of a query that has planned less than smallQueryWeight precedes most tasks in every queue, so a
	// late reply suggests a slow node. For a larger query it suggests a busy cluster, which hedging would load further.
	smallQueryWeight     = 256 << 20
	smallQueryHedgeDelay = 250 * time.Millisecond
	largeQueryHedgeDelay = 5 * time.Second
	// A log query runs many short tasks in sequence, and waits for the slowest each time. They are hedged after
	// shortTaskRoundTrips of the bucket, and at least minShortTaskHedgeDelay.
	shortTaskRoundTrips    = 4
	minShortTaskHedgeDelay = 100 * time.Millisecond
)

// taskHeader is the part of a request that all procedures share.
type taskHeader struct {
	Tenant string `cbor:"1,keyasint"`
	// Priority orders the tasks of one tenant, lowest first.
	Priority int64 `cbor:"2,keyasint"`
}

func (h taskHeader) getSlotRequest() sched.Request {
	request := sched.Request{Class: sched.Search, Tenant: h.Tenant, Priority: h.Priority}
	if h.Priority > smallQueryWeight {
		request.Class = sched.Scan
	}
	return request
}

type taskRequest[Parameters any] struct {
	Header     taskHeader  `cbor:"1,keyasint"`
	Parameters *Parameters `cbor:"2,keyasint"`
}

type taskReply[Result any] struct {
	Result     Result     `cbor:"1,keyasint"`
	Statistics Statistics `cbor:"2,keyasint"`
	// Stale is set instead of Result.
	Stale *snapshot.StaleError `cbor:"3,keyasint"`
}

func isStaleError(err error) bool {
	_, isStale := errors.AsType[*snapshot.StaleError](err)
	return isStale
}

// procedure is a kind of task. run must not modify its parameters, which hedged attempts share.
type procedure[Parameters, Result any] struct {
	method transport.Method
	run    func(task *task, ctx context.Context, parameters *Parameters) (Result, error)
	// isShort is set if a task takes little more than its reads.
	isShort bool
	// isCacheLookup is set if only the first node has the answer, so that another node would be faster but useless.
	isCacheLookup bool
}

func newProcedure[Parameters, Result any](
	methodID uint16, run func(*task, context.Context, *Parameters) (Result, error),
) procedure[Parameters, Result] {
	return procedure[Parameters, Result]{method: transport.Method{ID: methodID, Class: transport.ClassBulk}, run: run}
}

func (p procedure[Parameters, Result]) markShort() procedure[Parameters, Result] {
	p.isShort = true
	return p
}

func (p procedure[Parameters, Result]) markCacheLookup() procedure[Parameters, Result] {
	p.isCacheLookup = true
	return p
}

var (
	selectBlocksProcedure    = newProcedure(400, (*task).selectBlocks).markShort()
	collectEntriesProcedure  = newProcedure(401, (*task).collectEntries).markShort()
	collectValuesProcedure   = newProcedure(402, (*task).collectValues)
	aggregateCellProcedure   = newProcedure(403, (*task).aggregateCell)
	readWindowProcedure      = newProcedure(404, (*task).readWindow)
	reduceRecordsProcedure   = newProcedure(405, (*task).reduceRecords)
	measureSectionsProcedure = newProcedure(410, (*task).measureSections)
	countTimelinesProcedure  = newProcedure(411, (*task).countTimelines).markCacheLookup()
	coordinateLogsProcedure  = newProcedure(412, (*task).coordinateLogs)
	coordinateLeafProcedure  = newProcedure(413, (*task).coordinateLeaf)
)

var procedures = []interface{ register(*Querier) }{
	selectBlocksProcedure, collectEntriesProcedure, collectValuesProcedure, aggregateCellProcedure, readWindowProcedure,
	reduceRecordsProcedure, measureSectionsProcedure, countTimelinesProcedure, coordinateLogsProcedure, coordinateLeafProcedure,
}

func (p procedure[Parameters, Result]) register(q *Querier) {
	transport.HandleTyped(q.config.Server, p.method,
		func(ctx context.Context, request taskRequest[Parameters]) (taskReply[Result], error) {
			if request.Parameters == nil {
				return taskReply[Result]{}, status.Errorf(status.Internal, "the request for method %d has no parameters", p.method.ID)
			}
			return p.serve(ctx, q, request)
		})
}

func (p procedure[Parameters, Result]) serve(
	ctx context.Context, q *Querier, request taskRequest[Parameters],
) (reply taskReply[Result], err error) {
	defer recovery.RecoverTo(&err)
	ctx, cancel := context.WithTimeout(ctx, q.config.Timeout)
	defer cancel()
	running := newTask(q, request.Header)
	defer func() { reply.Statistics = running.finish() }()
	reply.Result, err = p.run(running, ctx, request.Parameters)
	if stale, isStale := errors.AsType[*snapshot.StaleError](err); isStale {
		reply.Stale, err = stale, nil
	} else if failure, isRead := errors.AsType[*objectcache.Error](err); isRead && errors.Is(err, bucket.ErrNotFound) {
		reply.Stale, err = &snapshot.StaleError{ObjectKey: failure.Key, Message: "object " + failure.Key + " is missing"}, nil
	}
	return reply, err
}

// caller is a query, or a task that starts further tasks.
type caller interface {
	getQuerier() *Querier
	getHeader() taskHeader
	addStatistics(Statistics)
	getCallTimes(methodID uint16) *callTimes
}

func (q *Querier) getQuerier() *Querier { return q }

// call runs one task on the first of nodes, and on the following ones if that fails, is unhealthy or is slow. If none
// of them is reachable it returns a *snapshot.StaleError.
func (p procedure[Parameters, Result]) call(
	ctx context.Context, from caller, nodes []ring.Node, parameters *Parameters,
) (Result, error) {
	q, request := from.getQuerier(), taskRequest[Parameters]{from.getHeader(), parameters}
	if request.Header.Priority > smallQueryWeight {
		admission.MarkHeavy(ctx)
	}
	nodes = p.sortCandidates(q, nodes)
	times, start := from.getCallTimes(p.method.ID), time.Now()
	times.recordStart()
	policy := p.newHedgePolicy(ctx, q, nodes, request.Header.Priority, times)
	// runningAttempts has a bit for each attempt that has started and not returned.
	var runningAttempts atomic.Uint64
	reply, err := hedge.Run(ctx, policy, func(ctx context.Context, attempt int) (reply taskReply[Result], err error) {
		if attempt > 0 {
			q.metrics.redundantAttempts.Inc()
		}
		runningAttempts.Or(1 << attempt)
		defer runningAttempts.And(^uint64(1 << attempt))
		if nodes[attempt].ID == q.config.NodeID {
			reply, err = p.serve(ctx, q, request)
		} else {
			reply, err = p.callRemote(ctx, q, nodes[attempt], request)
		}
		for earlier := range attempt {
			if err == nil && !p.isCacheLookup && runningAttempts.Load()&(1<<earlier) != 0 {
				q.slowNodes.markSlow(nodes[earlier].ID)
			}
		}
		return reply, err
	})
	times.recordEnd(time.Since(start))
	from.addStatistics(reply.Statistics)
	if unreachable, isUnreachable := errors.AsType[*unreachableError](err); isUnreachable {
		err = &snapshot.StaleError{Message: unreachable.Error()}
	} else if reply.Stale != nil {
		err = reply.Stale
	}
	return reply.Result, err
}

// newHedgePolicy returns the policy of a call that tries nodes in order, and whose peers are recorded in times.
func (p procedure[Parameters, Result]) newHedgePolicy(
	ctx context.Context, q *Querier, nodes []ring.Node, priority int64, times *callTimes,
) hedge.Policy {
	delay, budget := smallQueryHedgeDelay, &q.smallQueryHedges
	if priority > smallQueryWeight {
		delay, budget = largeQueryHedgeDelay, &q.largeQueryHedges
	} else if p.isShort {
		delay = min(max(shortTaskRoundTrips*q.reader.GetMeanLatency(), minShortTaskHedgeDelay), delay)
	}
	budget.AddRequest()
	return hedge.Policy{
		MaxAttempts:  len(nodes),
		PollInterval: healthPollInterval,
		ShouldHedge: func(attempt int, elapsed time.Duration) bool {
			isLate := attempt == 0 && elapsed > delay || !p.isCacheLookup && times.isStraggler(elapsed>>attempt)
			// While the bucket is saturated, it explains the delay, and another node would only repeat the reads.
			return !q.isHealthy(nodes[attempt]) || isLate && q.reader.CountSaturatedShards() == 0 && budget.TrySpend()
		},
		IsRetryable: func(err error) bool { return ctx.Err() == nil && status.GetCode(err) != status.InvalidArgument },
	}
}

// unreachableError is a call that its node did not answer, or cannot answer until it has repaired a record.
type unreachableError struct{ error }

// Unwrap exposes the code status.Unavailable, by which the caller of a remote task recognizes the error.
func (e *unreachableError) Unwrap() error { return e.error }

// unhealthyTimeout is how long a call outlasts the suspicion of its node, which a busy node recovers from.
const unhealthyTimeout = 250 * time.Millisecond

func (p procedure[Parameters, Result]) callRemote(
	ctx context.Context, q *Querier, node ring.Node, request taskRequest[Parameters],
) (taskReply[Result], error) {
	callContext, cancel := q.config.Client.WithHealthCheck(ctx, node.GetPeer(), unhealthyTimeout)
	defer cancel()
	reply, err := transport.CallTyped[taskRequest[Parameters], taskReply[Result]](
		callContext, q.config.Client, node.GetPeer(), p.method, request)
	if err != nil && ctx.Err() == nil && (callContext.Err() != nil || status.GetCode(err) == status.Unavailable) {
		err = &unreachableError{status.Errorf(status.Unavailable, "node %s is unavailable: %v", node.ID, err)}
	}
	return reply, err
}

func (q *Querier) isHealthy(node ring.Node) bool {
	return node.ID == q.config.NodeID || q.config.Client.IsHealthy(node.GetPeer())
}

// sortCandidates returns a copy of nodes with the slow ones after the others, and the unhealthy ones last.
func (p procedure[Parameters, Result]) sortCandidates(q *Querier, nodes []ring.Node) []ring.Node {
	var fast, slow, unhealthy []ring.Node
	for _, node := range nodes {
		switch {
		case !q.isHealthy(node):
			unhealthy = append(unhealthy, node)
		case !p.isCacheLookup && q.slowNodes.isSlow(node.ID):
			slow = append(slow, node)
		default:
			fast = append(fast, node)
		}
	}
	return slices.Concat(fast, slow, unhealthy)
}
