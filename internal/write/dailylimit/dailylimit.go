// Package dailylimit enforces the tenant limit max_bytes_per_day in a whole cluster.
//
// Each distributor reports its bytes to the tenant's coordinator, which replies with the day's total. Every figure is a
// lower bound of that total, so a node keeps the highest that it learns: from a reply, from a report, or from the usage
// counters in the bucket, which a new coordinator reads. A lost message or an unreachable bucket never refuses a push.
package dailylimit

import (
	"context"
	"fmt"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

const (
	dayDuration = 24 * time.Hour
	// reportDelay is how long a node collects bytes for one report. An active node's total is thus never older than
	// maxTotalAge, so only the first push after a pause waits for a reply, for at most defaultReportTimeout.
	reportDelay          = time.Second
	maxTotalAge          = 2 * time.Second
	defaultReportTimeout = 250 * time.Millisecond
	// A coordinator repeats the read of the bucket, since the other nodes save their counters late.
	minReadInterval, maxReadInterval = 5 * time.Second, time.Hour
	readTimeout                      = 30 * time.Second
)

// Config configures a Counter.
type Config struct {
	Server *transport.Server
	Client *transport.Client
	Now    func() time.Time
	// FindCoordinator returns the coordinator of tenant, unless that is this node.
	FindCoordinator func(tenant string) (coordinator model.Peer, isRemote bool)
	// Store may be nil.
	Store Store
}

// Store keeps the bytes of all nodes across restarts. It is implemented by *usage.Service.
type Store interface {
	CountLimitedBytes(tenant string, byteCount int64)
	ReadLimitedBytes(ctx context.Context, tenant string, day time.Time) (int64, error)
}

// Limit is the limit of one tenant.
type Limit struct {
	Tenant   string
	MaxBytes int64
	// MarginBytes is what the tenant can send in a few seconds. Within it of MaxBytes, each push asks the coordinator.
	MarginBytes int64
}

// Counter is one node's view of the tenants' totals. It is safe for concurrent use.
type Counter struct {
	config        Config
	reportTimeout time.Duration
	// mutex guards the fields below, and those of each tenantDay.
	mutex   sync.Mutex
	day     time.Time
	tenants map[string]*tenantDay
}

type tenantDay struct {
	tenant string
	day    time.Time
	// reportedBytes is a lower bound of the total without unreportedBytes and the bytes of reports in flight.
	reportedBytes, unreportedBytes int64
	lastReportTime                 time.Time
	isReportScheduled              bool

	// firstRead is nil until this node acts as the coordinator, and is closed when the wait for the Store ends.
	firstRead    <-chan struct{}
	nextReadTime time.Time
	readBackoff  wait.Backoff
}

// report is the request of transport.MethodReportDailyBytes. The reply is the total.
type report struct {
	Tenant string `cbor:"1,keyasint"`
	// Day is in Unix seconds.
	Day        int64 `cbor:"2,keyasint"`
	KnownBytes int64 `cbor:"3,keyasint,omitempty"`
	AddedBytes int64 `cbor:"4,keyasint,omitempty"`
}

// New returns a Counter, and registers its RPC method.
func New(config Config) *Counter {
	c := &Counter{config: config, reportTimeout: defaultReportTimeout}
	transport.HandleTyped(config.Server, transport.MethodReportDailyBytes, c.serveReport)
	return c
}

// lockTenant returns the state of the current day, with c.mutex held.
func (c *Counter) lockTenant(tenant string) *tenantDay {
	day := c.config.Now().UTC().Truncate(dayDuration)
	c.mutex.Lock()
	if !day.Equal(c.day) {
		c.day, c.tenants = day, map[string]*tenantDay{}
	}
	state := c.tenants[tenant]
	if state == nil {
		state = &tenantDay{tenant: tenant, day: day, readBackoff: wait.Backoff{Min: minReadInterval, Max: maxReadInterval}}
		c.tenants[tenant] = state
	}
	return state
}

func (s *tenantDay) getTotalBytes() int64 { return s.reportedBytes + s.unreportedBytes }

// Check returns a status.RateLimited error if the tenant has reached limit today.
func (c *Counter) Check(ctx context.Context, limit Limit) error {
	state := c.lockTenant(limit.Tenant)
	totalBytes, isStale := state.getTotalBytes(), time.Since(state.lastReportTime) > maxTotalAge
	c.mutex.Unlock()
	if totalBytes < limit.MaxBytes && (isStale || totalBytes+limit.MarginBytes >= limit.MaxBytes) {
		totalBytes = c.sendReport(ctx, state)
	}
	if totalBytes < limit.MaxBytes {
		return nil
	}
	nextDay := state.day.Add(dayDuration)
	return &status.Error{Code: status.RateLimited, RetryAfter: nextDay.Sub(c.config.Now()), Cause: fmt.Errorf(
		"daily limit exceeded: the tenant has stored %d bytes today, and the limit (max_bytes_per_day) is %d; "+
			"pushes are refused until %s; nothing of this push was stored",
		totalBytes, limit.MaxBytes, nextDay.Format(time.RFC3339))}
}

// AddBytes counts a stored push. Near the limit, it returns only when the coordinator has the bytes.
func (c *Counter) AddBytes(ctx context.Context, limit Limit, byteCount int64) {
	state := c.lockTenant(limit.Tenant)
	state.unreportedBytes += byteCount
	isNearLimit := state.getTotalBytes()+limit.MarginBytes >= limit.MaxBytes
	if !isNearLimit && !state.isReportScheduled {
		state.isReportScheduled = true
		time.AfterFunc(reportDelay, func() { c.sendReport(context.Background(), state) })
	}
	c.mutex.Unlock()
	if isNearLimit {
		c.sendReport(ctx, state)
	}
	if c.config.Store != nil {
		c.config.Store.CountLimitedBytes(limit.Tenant, byteCount)
	}
}

// sendReport returns the total. A failed report is not repeated, since it may have arrived: its bytes become a part of
// the KnownBytes of the next one.
func (c *Counter) sendReport(ctx context.Context, state *tenantDay) (totalBytes int64) {
	c.mutex.Lock()
	request := report{
		Tenant: state.tenant, Day: state.day.Unix(), KnownBytes: state.reportedBytes, AddedBytes: state.unreportedBytes,
	}
	state.unreportedBytes, state.lastReportTime, state.isReportScheduled = 0, time.Now(), false
	c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, c.reportTimeout)
	defer cancel()
	if coordinator, isRemote := c.config.FindCoordinator(state.tenant); isRemote {
		totalBytes, _ = transport.CallTyped[report, int64](ctx, c.config.Client, coordinator, transport.MethodReportDailyBytes, request)
	} else {
		totalBytes, _ = c.serveReport(ctx, request)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state.reportedBytes = max(state.reportedBytes, request.KnownBytes+request.AddedBytes, totalBytes)
	return state.getTotalBytes()
}

func (c *Counter) serveReport(_ context.Context, request report) (totalBytes int64, _ error) {
	state := c.lockTenant(request.Tenant)
	defer c.mutex.Unlock()
	if state.day.Unix() != request.Day {
		return 0, nil // The clocks of the two nodes are on different sides of midnight.
	}
	state.reportedBytes = max(state.reportedBytes, request.KnownBytes) + request.AddedBytes
	if now := time.Now(); c.config.Store != nil && now.After(state.nextReadTime) {
		state.nextReadTime = now.Add(state.readBackoff.Next())
		endWait := func() {}
		if state.firstRead == nil {
			// The other half of the sender's timeout is for the messages.
			waitCtx, cancel := context.WithTimeout(context.Background(), c.reportTimeout/2)
			state.firstRead, endWait = waitCtx.Done(), cancel
		}
		go c.readStore(state, endWait)
	}
	if firstRead := state.firstRead; firstRead != nil {
		c.mutex.Unlock()
		<-firstRead
		c.mutex.Lock()
	}
	return state.reportedBytes, nil
}

func (c *Counter) readStore(state *tenantDay, endWait func()) {
	defer endWait()
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	storedBytes, err := c.config.Store.ReadLimitedBytes(ctx, state.tenant, state.day)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state.reportedBytes = max(state.reportedBytes, storedBytes); err != nil {
		state.readBackoff.Reset()
	}
}
