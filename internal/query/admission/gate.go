// Package admission bounds the queries that each tenant runs at once.
//
// A query waits in many queues, on many nodes: for listings, memory, the bucket and CPU slots. All of them are fair by tenant,
// and none refuses a task, since that would waste the query's other tasks. The only refusal is at the gate, before a query has
// done any work. Package forward brings all queries of a tenant to one node's gate.
//
// The gate serves the newest waiter first, and refuses one that has waited for maxWait. In a lasting overload, answers and
// refusals are therefore both quick. A backlog may also end by itself: it may be a dashboard's panels, or follow from a fault.
// Unless the gate has refused a query recently, it therefore defers a bounded number of waiters instead of refusing them.
package admission

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/status"
)

// Class is the likely cost of a query, as far as its request shows it. Each class of a tenant has its own permits and its own
// queue, so costly queries cannot lock out cheap ones. Its values are sent between nodes.
type Class uint8

// The classes.
const (
	// ClassNarrow is for a search of some seconds, such as one for a new line.
	ClassNarrow Class = iota
	// ClassSearch is for a search or count of recent data by labels and literal text.
	ClassSearch
	// ClassParsing is for a query of recent data that parses lines, or filters them by more than literal text.
	ClassParsing
	// ClassLong is for a query of a long time range, and for a page of an export.
	ClassLong
	// ClassRule is for the evaluation of a rule. Those start in arrival order, are never refused, and do not count against
	// max_concurrent_queries: a refused evaluation is a late alert.
	ClassRule
	classCount
)

var classNames = [classCount]string{"narrow", "search", "parsing", "long", "rule"}

// IsValid reports whether c is one of the classes.
func (c Class) IsValid() bool { return c < classCount }

func (c Class) String() string { return classNames[c] }

const (
	// minPermitCount queries keep a tenant's workers busy at any cluster size, since each query has tasks on all of them.
	minPermitCount = 8
	// A query that has run for permitDuration returns its permit, but still counts as running. A few slow queries therefore do
	// not block their class, and many of them raise its concurrency only up to getMaxRunningCount.
	permitDuration = time.Second
	// ruleLimit replaces max_concurrent_queries for ClassRule.
	ruleLimit = 64

	// maxWait is the time after which a waiter is refused or deferred.
	maxWait = 500 * time.Millisecond
	// A class defers up to maxDeferredCount waiters, each for at most maxDeferral, unless it has refused one within overloadTime.
	maxDeferredCount = 64
	maxDeferral      = 20 * time.Second
	overloadTime     = 5 * time.Second
)

// getPermitCount returns the permits of one class, for a max_concurrent_queries of limit.
func getPermitCount(limit int) int { return max(limit/8, minPermitCount) }

// getMaxRunningCount returns the part of limit for one class. Each of the four classes that limit covers gets a quarter. A
// class gets up to half of a small limit, since a quarter would leave the cluster idle.
func getMaxRunningCount(limit int) int { return max(limit/4, min((limit+1)/2, minPermitCount)) }

// Gate admits the queries of all tenants on one node. It is safe for concurrent use.
type Gate struct {
	getLimit func(tenant string) int
	waitTime *prometheus.HistogramVec
	refusals *prometheus.CounterVec

	mutex sync.Mutex
	// tenants holds those with a waiting or running query.
	tenants map[string]*tenantState
}

type tenantState struct {
	// limit is the latest result of Gate.getLimit.
	limit       int
	ticketCount int
	classes     [classCount]classState
}

type classState struct {
	// Both lists of waiters are in arrival order.
	recentWaiters, deferredWaiters []*Ticket
	refusalTime                    time.Time
	// heldPermitCount counts the running queries that are younger than permitDuration.
	heldPermitCount, runningCount int
	isTurnOfDeferred              bool
}

// Ticket is one query's position at a Gate, from Enqueue until Release.
type Ticket struct {
	gate        *Gate
	tenant      string
	class       Class
	arrivalTime time.Time
	admitted    chan struct{}

	// gate.mutex guards the other fields.
	isShared, holdsPermit, isReleased bool
	// permitTimer is nil while the query waits.
	permitTimer *time.Timer
}

// NewGate returns a gate. getLimit returns a tenant's max_concurrent_queries, which is positive.
func NewGate(getLimit func(tenant string) int, registerer prometheus.Registerer) *Gate {
	factory := promauto.With(registerer)
	return &Gate{
		getLimit: getLimit, tenants: map[string]*tenantState{},
		waitTime: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "ringlog_query_gate_wait_seconds", Help: "Time for which admitted queries waited at the gate.",
			Buckets: []float64{0.001, 0.1, 0.5, 1, 5},
		}, []string{"class"}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "ringlog_query_gate_refusals_total", Help: "Queries that got no permit in time.",
		}, []string{"class"}),
	}
}

// Enqueue adds a query of tenant. The caller must call Release on the result, whatever Wait returns.
func (g *Gate) Enqueue(tenant string, class Class) *Ticket {
	ticket := &Ticket{gate: g, tenant: tenant, class: class, arrivalTime: time.Now(), admitted: make(chan struct{})}
	limit := g.getLimit(tenant)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	state := g.tenants[tenant]
	if state == nil {
		state = &tenantState{}
		g.tenants[tenant] = state
	}
	state.limit = limit
	state.ticketCount++
	if queue := &state.classes[class]; class == ClassRule {
		queue.deferredWaiters = append(queue.deferredWaiters, ticket)
	} else {
		queue.recentWaiters = append(queue.recentWaiters, ticket)
	}
	state.admitWaiters()
	return ticket
}

// Wait returns nil when the query may start. Otherwise it returns the cause of ctx, or a refusal with status.RateLimited.
func (t *Ticket) Wait(ctx context.Context) error {
	var timeout <-chan time.Time
	if t.class != ClassRule {
		timeout = time.After(maxWait)
	}
	for {
		select {
		case <-t.admitted:
			t.gate.waitTime.WithLabelValues(t.class.String()).Observe(time.Since(t.arrivalTime).Seconds())
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-timeout:
			if err := t.deferOrRefuse(); err != nil {
				return err
			}
			timeout = time.After(maxDeferral)
		}
	}
}

func (t *Ticket) deferOrRefuse() error {
	t.gate.mutex.Lock()
	defer t.gate.mutex.Unlock()
	if t.permitTimer != nil {
		return nil
	}
	state := t.gate.tenants[t.tenant]
	class := &state.classes[t.class]
	mayDefer := t.isShared || len(class.deferredWaiters) < maxDeferredCount && time.Since(class.refusalTime) >= overloadTime
	// A query beyond max_concurrent_queries itself is never deferred.
	if mayDefer && state.countRunningQueries() < state.limit && slices.Contains(class.recentWaiters, t) {
		class.recentWaiters, class.deferredWaiters = removeTicket(class.recentWaiters, t), append(class.deferredWaiters, t)
		return nil
	}
	class.refusalTime = time.Now()
	t.gate.refusals.WithLabelValues(t.class.String()).Inc()
	return status.Errorf(status.RateLimited, "tenant %s has %d running queries, %d of them in this query's class %q, and its "+
		"max_concurrent_queries is %d; retry later", t.tenant, state.countRunningQueries(), class.runningCount, t.class, state.limit)
}

// MarkShared records that the query answers several requests. It may then always be deferred: viewers who repeat a dashboard
// keep the queue from ever being empty, but they cannot make it longer than the dashboard.
func (t *Ticket) MarkShared() {
	t.gate.mutex.Lock()
	defer t.gate.mutex.Unlock()
	t.isShared = true
}

// Release removes the query from the gate, whether it waits or runs. Further calls do nothing.
func (t *Ticket) Release() {
	t.gate.mutex.Lock()
	defer t.gate.mutex.Unlock()
	if t.isReleased {
		return
	}
	t.isReleased = true
	state := t.gate.tenants[t.tenant]
	class := &state.classes[t.class]
	if t.permitTimer == nil {
		class.recentWaiters, class.deferredWaiters = removeTicket(class.recentWaiters, t), removeTicket(class.deferredWaiters, t)
	} else {
		t.permitTimer.Stop()
		class.runningCount--
		t.returnPermit()
		state.admitWaiters()
	}
	if state.ticketCount--; state.ticketCount == 0 {
		delete(t.gate.tenants, t.tenant)
	}
}

func (t *Ticket) expirePermit() {
	t.gate.mutex.Lock()
	defer t.gate.mutex.Unlock()
	if t.holdsPermit {
		t.returnPermit()
		t.gate.tenants[t.tenant].admitWaiters()
	}
}

// The remaining methods require the gate's mutex.

func (t *Ticket) returnPermit() {
	if t.holdsPermit {
		t.holdsPermit = false
		t.gate.tenants[t.tenant].classes[t.class].heldPermitCount--
	}
}

// admitWaiters starts all queries that the limits allow, those of the cheapest class first.
func (s *tenantState) admitWaiters() {
	for class := range classCount {
		for state := &s.classes[class]; len(state.recentWaiters)+len(state.deferredWaiters) > 0 && s.canStart(class); {
			ticket := state.takeNextWaiter()
			state.runningCount++
			state.heldPermitCount++
			ticket.holdsPermit = true
			ticket.permitTimer = time.AfterFunc(permitDuration, ticket.expirePermit)
			close(ticket.admitted)
		}
	}
}

// countRunningQueries omits the evaluations of rules.
func (s *tenantState) countRunningQueries() (count int) {
	for class := range ClassRule {
		count += s.classes[class].runningCount
	}
	return count
}

func (s *tenantState) canStart(class Class) bool {
	limit, totalCount := ruleLimit, 0
	if class != ClassRule {
		limit, totalCount = s.limit, s.countRunningQueries()
	}
	state := &s.classes[class]
	return totalCount < limit && state.runningCount < getMaxRunningCount(limit) && state.heldPermitCount < getPermitCount(limit)
}

// takeNextWaiter removes and returns the newest recent waiter and the oldest deferred one, in turns.
func (s *classState) takeNextWaiter() (next *Ticket) {
	s.isTurnOfDeferred = len(s.recentWaiters) == 0 || len(s.deferredWaiters) > 0 && !s.isTurnOfDeferred
	if s.isTurnOfDeferred {
		next, s.deferredWaiters = s.deferredWaiters[0], s.deferredWaiters[1:]
	} else {
		last := len(s.recentWaiters) - 1
		next, s.recentWaiters = s.recentWaiters[last], s.recentWaiters[:last]
	}
	return next
}

func removeTicket(tickets []*Ticket, removed *Ticket) []*Ticket {
	return slices.DeleteFunc(tickets, func(ticket *Ticket) bool { return ticket == removed })
}
