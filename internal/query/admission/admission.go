// Package admission refuses the queries of a tenant that exceed what the cluster can answer in time.
//
// A query waits in many queues, on many nodes: for listings, memory, the bucket and CPU slots. All of them are fair by
// tenant, so they grow only for a tenant that sends more than its share of the capacity, and the age of its running queries
// is the sum of those delays. Clients use random nodes, so no coordinator sees more than a few of those queries. One node for
// each tenant, its owner, therefore counts them all in a window, and each coordinator holds a lease for its query there.
//
// A query starts without a lease, and most finish before they need one, so admission costs them no message and no round
// trip. After a refusal, the coordinator asks first, so that further refusals waste no work. An owner that is unreachable
// refuses nothing, and its successor learns of the running queries from their renewals.
//
// A tenant has one window for each cost class, so that no query is refused because of far more expensive ones. A query begins
// as a cheap one, and moves up before it sends the tasks that make it a scan, or by PredictCost. A heavy query is slow without any queue, and is late
// only after a longer time.
package admission

import (
	"context"
	"sync"
	"time"
)

type runningQuery struct {
	controller *Controller
	// ctx outlasts the contexts of the query's steps.
	ctx       context.Context
	startTime time.Time
	cancel    context.CancelCauseFunc

	mutex     sync.Mutex
	key       windowKey
	costBytes int64
	// signature is 0 before PredictCost.
	signature uint64
	// releaseLease is nil once the query is finished.
	releaseLease func()
	// checkHeavy is nil without SetHeavyCheck.
	checkHeavy func() error
}

type queryKey struct{}

// Admit returns the context of a new query. A refusal, which has status.RateLimited, is either its error or cancels that
// context soon afterwards. The caller must call MarkFinished, and later end ctx.
func (c *Controller) Admit(ctx context.Context, tenant string) (context.Context, error) {
	query := &runningQuery{controller: c, startTime: time.Now(), key: windowKey{Tenant: tenant, Class: classCheap}}
	ctx, query.cancel = context.WithCancelCause(context.WithValue(ctx, queryKey{}, query))
	query.ctx = ctx
	query.releaseLease = c.acquireLease(ctx, query.key, eventAcquire, query.cancel)
	return ctx, context.Cause(ctx)
}

// MarkHeavy records that the query of ctx, if there is one, may take far longer than a search. If its tenant has too many
// heavy queries, or the check of SetHeavyCheck fails, the refusal cancels ctx.
func MarkHeavy(ctx context.Context) {
	updateQuery(ctx, func(query *runningQuery) {
		if query.key.Class != classHeavy && query.checkHeavy != nil {
			if err := query.checkHeavy(); err != nil {
				query.cancel(err)
			}
		}
		query.raiseClass(classHeavy)
	})
}

// SetHeavyCheck makes MarkHeavy refuse the query of ctx with the error of check, which must not block.
func SetHeavyCheck(ctx context.Context, check func() error) {
	updateQuery(ctx, func(query *runningQuery) { query.checkHeavy = check })
}

// maxCheapBytes is a scan of some tens of milliseconds, which is about what the rest of a query costs.
const maxCheapBytes = 128 << 20

// AddCost records that the query of ctx, if there is one, is about to scan the equivalent of byteCount uncompressed bytes. If
// that makes it a scan, and its tenant has too many of those, the refusal cancels ctx.
func AddCost(ctx context.Context, byteCount int64) {
	updateQuery(ctx, func(query *runningQuery) {
		if query.costBytes+byteCount > maxCheapBytes {
			query.controller.recentScans.addSignature(query.signature)
			query.raiseClass(classScan)
		}
		query.costBytes += byteCount
	})
}

// A query that has sent tasks, and becomes a scan after maxRefusalAge, counts as one without asking. A refusal would be late, and
// waste its work. Before its first tasks it always asks, since under overload every listing can take that long.
const maxRefusalAge = 500 * time.Millisecond

// raiseClass requires q.mutex.
func (q *runningQuery) raiseClass(class costClass) {
	if classRanks[q.key.Class] < classRanks[class] {
		q.releaseLease()
		q.key.Class = class
		event := eventAcquire
		if class == classScan && q.costBytes > 0 && time.Since(q.startTime) > maxRefusalAge {
			event = eventRenew
		}
		q.releaseLease = q.controller.acquireLease(q.ctx, q.key, event, q.cancel)
	}
}

// IsHeavy reports whether MarkHeavy was called for the running query of ctx.
func IsHeavy(ctx context.Context) (isHeavy bool) {
	updateQuery(ctx, func(query *runningQuery) { isHeavy = query.key.Class == classHeavy })
	return isHeavy
}

// MarkFinished records that the query of ctx has its result, so that a slow client does not make it late. Further calls do
// nothing.
func MarkFinished(ctx context.Context) {
	updateQuery(ctx, func(query *runningQuery) {
		query.releaseLease()
		query.releaseLease = nil
	})
}

func updateQuery(ctx context.Context, update func(*runningQuery)) {
	query, isAdmitted := ctx.Value(queryKey{}).(*runningQuery)
	if !isAdmitted {
		return
	}
	query.mutex.Lock()
	defer query.mutex.Unlock()
	if query.releaseLease != nil {
		update(query)
	}
}
