package tail

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/logql"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
	"ringlog/internal/ring"
	"ringlog/internal/sched"
	"ringlog/internal/status"
)

const (
	// MaxTailsPerTenant is the number of tails that one tenant may have open on one node.
	MaxTailsPerTenant = 10
	// MaxDelay is the largest Request.Delay.
	MaxDelay = 5 * time.Second
	// minTailCount tails fit on every node.
	minTailCount = 2 * MaxTailsPerTenant
	// maxTailBytes bounds Service.tailBytes. An idle tail needs under 100 KB.
	maxTailBytes = 4 << 20
)

// Config configures a Service.
type Config struct {
	Querier   *query.Services
	Memory    *memory.Manager
	Scheduler *sched.Scheduler
	// MemoryBytes bounds the unreserved entries of all tails. It determines their number and, on a small node, their size.
	MemoryBytes int64
	Registerer  prometheus.Registerer
}

// Service opens the tails of one node. It is safe for concurrent use.
type Service struct {
	querier                     *query.Services
	memory                      *memory.Manager
	scheduler                   *sched.Scheduler
	memoryBytes                 int64
	maxTailCount                int
	openTails                   prometheus.Gauge
	sentEntries, droppedEntries prometheus.Counter
	// tailBytes is the memory of a tail whose history and queue are full.
	tailBytes int64

	// mutex guards the counts. tailCount is the sum of tenantTailCounts, which has no zero values.
	mutex            sync.Mutex
	tailCount        int
	tenantTailCounts map[string]int
}

// New returns a service without tails.
func New(config Config) *Service {
	factory := promauto.With(config.Registerer)
	return &Service{
		querier: config.Querier, memory: config.Memory, maxTailCount: max(int(config.MemoryBytes/maxTailBytes), minTailCount),
		scheduler: config.Scheduler, memoryBytes: config.MemoryBytes, tenantTailCounts: map[string]int{},
		tailBytes: min(cmp.Or(config.MemoryBytes/minTailCount, maxTailBytes), maxTailBytes),
		openTails: factory.NewGauge(prometheus.GaugeOpts{Name: "ringlog_tail_open", Help: "Live tails that are open."}),
		sentEntries: factory.NewCounter(prometheus.CounterOpts{
			Name: "ringlog_tail_sent_entries_total", Help: "Entries that live tails sent.",
		}),
		droppedEntries: factory.NewCounter(prometheus.CounterOpts{
			Name: "ringlog_tail_dropped_entries_total", Help: "Entries that live tails dropped.",
		}),
	}
}

// Request asks for the newest Limit entries since Start, and then for every entry that is pushed.
type Request struct {
	Tenant string
	// Query must be a log query.
	Query *logql.Query
	// Start is in Unix nanoseconds.
	Start int64
	Limit int
	// Delay is how long a new entry waits for others with earlier timestamps.
	Delay time.Duration
	// IsResumable adds a Cursor to messages. ResumeFrom, unless it is empty, is such a Cursor, and replaces Start and Limit.
	IsResumable bool
	ResumeFrom  string
}

// Open returns a tail that covers every push that begins after Open returns. The caller must Close it.
func (s *Service) Open(ctx context.Context, request Request) (*Tail, error) {
	if request.Delay < 0 || request.Delay > MaxDelay {
		return nil, status.Errorf(status.InvalidArgument, "delay_for is %s; it must be from 0s to %s", request.Delay, MaxDelay)
	}
	currentRing := s.querier.Rings.Current()
	if currentRing == nil {
		return nil, ring.ErrNoRing
	}
	scope := newCursorScope(currentRing.ClusterID, &request)
	if err := s.acquireSlot(request.Tenant); err != nil {
		return nil, err
	}
	limits := Limits{GetPageBytes: s.getPageBytes, ObjectReservation: s.memory.NewReservation(memory.Tail, request.Tenant)}
	deletions := s.getDeletions(request.Tenant)
	backlog, follower, err := s.startFollower(ctx, request, scope, limits)
	if err != nil {
		s.releaseSlot(request.Tenant)
		return nil, err
	}
	opened := s.newTail(request, backlog, follower)
	opened.scope, opened.objectReservation, opened.backlogDeletions = scope, limits.ObjectReservation, deletions
	opened.queryBytes = syntax.EstimateMemory(request.Query.String())
	size := opened.queryBytes
	for _, entry := range backlog {
		size += int64(entryOverheadBytes + len(entry.Line) + len(entry.Metadata))
	}
	if !opened.reservation.TryGrow(size) {
		opened.Close()
		return nil, status.Errorf(status.Unavailable, "this node's tails have no memory for a query and its first entries of %d bytes; lower the limit", size)
	}
	return opened, nil
}

func (s *Service) startFollower(ctx context.Context, request Request, scope cursorScope, limits Limits) ([]logs.StoredEntry, *Follower, error) {
	search := logs.Request{
		Tenant: request.Tenant, Query: request.Query, TimeRange: model.TimeRange{Min: request.Start, Max: math.MaxInt64},
		Direction: logs.Backward, Limit: request.Limit,
	}
	if request.ResumeFrom == "" {
		return Follow(ctx, s.querier, search, limits)
	}
	cursor, err := scope.parseCursor(request.ResumeFrom)
	if err != nil {
		return nil, nil, err
	}
	return Resume(ctx, s.querier, search, cursor, limits)
}

// getPageBytes divides half of the tails' memory among the open ones, because all of them may replay at once.
func (s *Service) getPageBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(max(s.memoryBytes/2/int64(max(s.tailCount, 1)), minPageBytes), maxPageBytes)
}

func (s *Service) acquireSlot(tenant string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tenantTailCounts[tenant] == MaxTailsPerTenant {
		return status.Errorf(status.RateLimited, "tenant %s already has %d open tails on this node, which is the limit", tenant, MaxTailsPerTenant)
	}
	if s.tailCount == s.maxTailCount {
		return status.Errorf(status.Unavailable, "this node has reached its limit of %d open tails", s.maxTailCount)
	}
	// A third of the slots is only for the first tail of a tenant, so that a few tenants cannot exclude all others.
	if maxCount := s.maxTailCount * 2 / 3; s.tenantTailCounts[tenant] > 0 && s.tailCount-len(s.tenantTailCounts) >= maxCount {
		return status.Errorf(status.Unavailable, "this node has reached its limit of %d open tails beyond the first of each tenant", maxCount)
	}
	s.tenantTailCounts[tenant]++
	s.tailCount++
	s.openTails.Inc()
	s.memory.AddUnreservedBytes(s.tailBytes)
	return nil
}

func (s *Service) releaseSlot(tenant string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tenantTailCounts[tenant]--
	if s.tenantTailCounts[tenant] == 0 {
		delete(s.tenantTailCounts, tenant)
	}
	s.tailCount--
	s.openTails.Dec()
	s.memory.AddUnreservedBytes(-s.tailBytes)
}
