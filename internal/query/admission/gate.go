// Package admission bounds the queries that each tenant runs at once.
//
// A query waits in many queues, on many nodes: for listings, memory, the bucket and CPU slots. All of them are fair by
// tenant, and none refuses a task, since that would waste the query's other tasks. The only refusal is at the gate,
// before a query has done any work. Package forward brings all queries of a tenant to one node's gate.
//
// The gate serves the newest waiter first, and refuses one that has waited for maxWait. In a lasting overload, answers
// and refusals are therefore both quick. A backlog may also end by itself: it may be a dashboard's panels, or follow
// from a fault. Unless the gate has refused a query recently, it therefore defers a bounded number of waiters instead
// of refusing them.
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

// Class is the likely cost of a query, as far as its request shows it. Each class of a tenant has its own permits and
// its own queue, so costly queries cannot lock out cheap ones. Its values are sent between nodes.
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
	// ClassRule is for the evaluation of a rule. Those start in arrival order, are never refused, and do not count
	// against max_concurrent_queries: a refused evaluation is a late alert.
	ClassRule
	classCount
)

var classNames = [classCount]string{"narrow", "search", "parsing", "long", "rule"}

// IsValid reports whether c is one of the classes.
func (c Class) IsValid() bool { return c < classCount }

func (c Class) String() string { return classNames[c] }

const (
	// minPermitCount queries keep a tenant's workers busy at any cluster size, since each query has tasks on all of
	// them.
	minPermitCount = 8
	// The further permits of a class are for the kinds of query that have fewer than maxReservedPerKind running.
	// Queries that have become slow therefore cannot hold all permits, unless they are of many kinds.
	maxReservedPerKind = 2
	// ruleLimit replaces max_concurrent_queries for ClassRule.
	ruleLimit = 64

	// maxWait is the time after which a waiter is refused or deferred.
	maxWait = 500 * time.Millisecond
	// A class defers up to maxDeferredCount waiters, unless one of those has waited for maxDeferredAge, or it has
	// refused one within overloadTime. A deferred waiter is never refused, so only the query timeout bounds its wait.
	//
	// That age does not limit the first maxSlowDeferredCount waiters while queries finish at shorter intervals. They
	// may be the slow panels of a dashboard.
	maxDeferredCount     = 64
	maxSlowDeferredCount = 32
	maxDeferredAge       = 3 * time.Second
	overloadTime         = 20 * time.Second
)

// getPermitCount returns the permits of c that any query may take, for a max_concurrent_queries of limit. A narrow
// query mostly waits for the slowest of its tenant's nodes, so a few of them keep no worker busy, and a refusal would
// cost about as much.
func (c Class) getPermitCount(limit int) int {
	if c == ClassNarrow {
		return max(limit/2, minPermitCount)
	}
	return max(limit/8, minPermitCount)
}

// getMaxRunningCount returns the part of limit for c: half for ClassNarrow, and a quarter for each other class. Those
// get up to half of a small limit, since a quarter would leave the cluster idle.
func (c Class) getMaxRunningCount(limit int) int {
	if c == ClassNarrow {
		return (limit + 1) / 2
	}
	return max(limit/4, min((limit+1)/2, minPermitCount))
}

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
	refusalTime, finishTime        time.Time
	runningCount                   int
	// runningCountsByKind has no zeros.
	runningCountsByKind map[string]int
	isTurnOfDeferred    bool
}

// Ticket is one query's position at a Gate, from Enqueue until Release.
type Ticket struct {
	gate        *Gate
	tenant      string
	class       Class
	kind        string
	arrivalTime time.Time
	admitted    chan struct{}

	// gate.mutex guards the other fields.
	isShared, isRunning, isReleased bool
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

// Enqueue adds a query of tenant. Queries with one kind are expected to become slow together. The caller must call
// Release on the result, whatever Wait returns.
func (g *Gate) Enqueue(tenant string, class Class, kind string) *Ticket {
	ticket := &Ticket{
		gate: g, tenant: tenant, class: class, kind: kind, arrivalTime: time.Now(), admitted: make(chan struct{}),
	}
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

// Wait returns nil when the query may start. Otherwise it returns the cause of ctx, or a refusal with
// status.RateLimited.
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
		}
	}
}

func (t *Ticket) deferOrRefuse() error {
	t.gate.mutex.Lock()
	defer t.gate.mutex.Unlock()
	if t.isRunning {
		return nil
	}
	state := t.gate.tenants[t.tenant]
	class := &state.classes[t.class]
	// A query beyond max_concurrent_queries itself is never deferred.
	if (t.isShared || class.mayDefer()) && state.countRunningQueries() < state.limit {
		class.removeWaiter(t)
		class.deferredWaiters = append(class.deferredWaiters, t)
		return nil
	}
	class.removeWaiter(t)
	class.refusalTime = time.Now()
	t.gate.refusals.WithLabelValues(t.class.String()).Inc()
	return status.Errorf(status.RateLimited, "tenant %s has %d running queries, %d of them in this query's class %q, and its "+
		"max_concurrent_queries is %d; retry later", t.tenant, state.countRunningQueries(), class.runningCount, t.class,
		state.limit)
}

// MarkShared records that the query answers several requests. It may then always be deferred: viewers who repeat a
// dashboard keep the queue from ever being empty, but they cannot make it longer than the dashboard.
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
	if !t.isRunning {
		class.removeWaiter(t)
	} else {
		class.countRunning(t.kind, -1)
		class.finishTime = time.Now()
		state.admitWaiters()
	}
	if state.ticketCount--; state.ticketCount == 0 {
		delete(t.gate.tenants, t.tenant)
	}
}

// The remaining methods require the gate's mutex.

func (s *classState) mayDefer() bool {
	isDraining := len(s.deferredWaiters) == 0 || time.Since(s.deferredWaiters[0].arrivalTime) < maxDeferredAge ||
		len(s.deferredWaiters) < maxSlowDeferredCount && time.Since(s.finishTime) < maxDeferredAge
	return isDraining && len(s.deferredWaiters) < maxDeferredCount && time.Since(s.refusalTime) >= overloadTime
}

func (s *classState) countRunning(kind string, deltaCount int) {
	if s.runningCountsByKind == nil {
		s.runningCountsByKind = map[string]int{}
	}
	s.runningCount += deltaCount
	if s.runningCountsByKind[kind] += deltaCount; s.runningCountsByKind[kind] == 0 {
		delete(s.runningCountsByKind, kind)
	}
}

// admitWaiters starts all queries that the limits allow, those of the cheapest class first.
func (s *tenantState) admitWaiters() {
	for class := range classCount {
		for ticket := s.takeNextWaiter(class); ticket != nil; ticket = s.takeNextWaiter(class) {
			s.classes[class].countRunning(ticket.kind, 1)
			ticket.isRunning = true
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

// takeNextWaiter removes and returns the next waiter of class that may start, or nil. The newest recent one and the
// oldest deferred one take turns.
func (s *tenantState) takeNextWaiter(class Class) *Ticket {
	state, limit, totalCount := &s.classes[class], ruleLimit, 0
	if class != ClassRule {
		limit, totalCount = s.limit, s.countRunningQueries()
	}
	if totalCount >= limit || state.runningCount >= class.getMaxRunningCount(limit) {
		return nil
	}
	mayStart := func(ticket *Ticket) bool {
		return state.runningCount < class.getPermitCount(limit) ||
			state.runningCountsByKind[ticket.kind] < maxReservedPerKind
	}
	var next *Ticket
	for _, ticket := range slices.Backward(state.recentWaiters) {
		if mayStart(ticket) {
			next = ticket
			break
		}
	}
	if index := slices.IndexFunc(state.deferredWaiters, mayStart); index >= 0 {
		if state.isTurnOfDeferred = next == nil || !state.isTurnOfDeferred; state.isTurnOfDeferred {
			next = state.deferredWaiters[index]
		}
	}
	state.removeWaiter(next)
	return next
}

func (s *classState) removeWaiter(removed *Ticket) {
	isRemoved := func(ticket *Ticket) bool { return ticket == removed }
	s.recentWaiters = slices.DeleteFunc(s.recentWaiters, isRemoved)
	s.deferredWaiters = slices.DeleteFunc(s.deferredWaiters, isRemoved)
}
