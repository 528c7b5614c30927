// Package admission refuses a tenant's queries while its earlier ones are late.
//
// A query waits in many queues, on many nodes: for listings, memory, the bucket and CPU slots. All of them are fair by
// tenant, so they grow only for a tenant that sends more than its share of the capacity, and the age of its running queries
// is the sum of those delays. A node therefore needs no message to detect the overload. It refuses before any work is done,
// and only while enough of the tenant's queries remain to keep the workers busy, so goodput stays at the capacity.
//
// A heavy query is slow without any queue. It is counted apart and is late only after a longer time, so that a tenant's
// heavy queries never cause the refusal of its searches.
package admission

import (
	"context"
	"sync"
	"time"

	"ringlog/internal/status"
)

const (
	// lateSearchAge is the latency target of a search.
	lateSearchAge = time.Second
	// A heavy query is late after heavyFactor times that age, and twice as many of them may be late.
	heavyFactor = 8
	// A timer that fires more than maxTimerDelay after its time shows that the process was paused.
	maxTimerDelay = time.Second
)

// Controller admits the queries that one node receives. It is safe for concurrent use.
type Controller struct {
	// mutex guards the counts, and the fields of every runningQuery.
	mutex                  sync.Mutex
	searches, heavyQueries queryGroup
}

type queryGroup struct {
	name         string
	lateAge      time.Duration
	maxLateCount int
	// lateCounts is by tenant, and has no zero values.
	lateCounts map[string]int
}

func (g *queryGroup) checkTenant(tenant string) error {
	if count := g.lateCounts[tenant]; count >= g.maxLateCount {
		return status.Errorf(status.RateLimited, "%d %s of tenant %s have been running for over %s on this node; retry when they have finished",
			count, g.name, tenant, g.lateAge)
	}
	return nil
}

type runningQuery struct {
	controller *Controller
	tenant     string
	cancel     context.CancelCauseFunc
	// group is nil once the query is finished.
	group  *queryGroup
	timer  *time.Timer
	isLate bool
}

type queryKey struct{}

// NewController returns the controller of a node with coreCount cores.
func NewController(coreCount int) *Controller {
	maxLateCount := coreCount + 5
	return &Controller{
		searches:     queryGroup{"searches", lateSearchAge, maxLateCount, map[string]int{}},
		heavyQueries: queryGroup{"heavy queries", heavyFactor * lateSearchAge, 2 * maxLateCount, map[string]int{}},
	}
}

// Admit returns the context of a new query, or an error with status.RateLimited. The caller must call MarkFinished, and
// later end ctx.
func (c *Controller) Admit(ctx context.Context, tenant string) (context.Context, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.searches.checkTenant(tenant); err != nil {
		return nil, err
	}
	query := &runningQuery{controller: c, tenant: tenant}
	ctx, query.cancel = context.WithCancelCause(context.WithValue(ctx, queryKey{}, query))
	query.joinGroup(&c.searches)
	return ctx, nil
}

// MarkHeavy records that the query of ctx, if there is one, may take far longer than a search. If too many of its tenant's
// heavy queries are late, it cancels ctx with the refusal as the cause.
func MarkHeavy(ctx context.Context) {
	updateQuery(ctx, func(query *runningQuery) {
		heavyQueries := &query.controller.heavyQueries
		if query.group == heavyQueries {
			return
		}
		query.leaveGroup()
		query.joinGroup(heavyQueries)
		if err := heavyQueries.checkTenant(query.tenant); err != nil {
			query.cancel(err)
		}
	})
}

// IsHeavy reports whether MarkHeavy was called for the running query of ctx.
func IsHeavy(ctx context.Context) (isHeavy bool) {
	updateQuery(ctx, func(query *runningQuery) { isHeavy = query.group == &query.controller.heavyQueries })
	return isHeavy
}

// MarkFinished records that the query of ctx has its result, so that a slow client does not make it late. Further calls do
// nothing.
func MarkFinished(ctx context.Context) { updateQuery(ctx, (*runningQuery).leaveGroup) }

func updateQuery(ctx context.Context, update func(*runningQuery)) {
	query, isAdmitted := ctx.Value(queryKey{}).(*runningQuery)
	if !isAdmitted {
		return
	}
	query.controller.mutex.Lock()
	defer query.controller.mutex.Unlock()
	if query.group != nil {
		update(query)
	}
}

func (q *runningQuery) joinGroup(group *queryGroup) {
	start := time.Now()
	q.group = group
	q.timer = time.AfterFunc(group.lateAge, func() { q.handleTimer(group, time.Since(start)-group.lateAge) })
}

func (q *runningQuery) handleTimer(group *queryGroup, timerDelay time.Duration) {
	q.controller.mutex.Lock()
	defer q.controller.mutex.Unlock()
	switch {
	case q.group != group:
	case timerDelay > maxTimerDelay:
		q.joinGroup(group)
	default:
		q.isLate = true
		group.lateCounts[q.tenant]++
	}
}

func (q *runningQuery) leaveGroup() {
	q.timer.Stop()
	if q.isLate {
		q.group.lateCounts[q.tenant]--
		if q.group.lateCounts[q.tenant] == 0 {
			delete(q.group.lateCounts, q.tenant)
		}
	}
	q.group = nil
	q.isLate = false
}
