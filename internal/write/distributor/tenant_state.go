package distributor

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/ingestrules"
	"ringlog/internal/push"
	"ringlog/internal/write/admission"
)

const (
	sweepInterval     = time.Minute
	tenantIdleTimeout = 10 * time.Minute
	// A tenant is large for largeTenantLifetime after its cluster-wide rate was last at least largeTenantRate bytes per second.
	// That rate jumps by up to 1 MiB with each renewed lease, so a lower threshold would make small tenants large.
	largeTenantRate     = 3 << 20
	largeTenantLifetime = time.Minute
)

// tenantState is what a node remembers about a tenant that has pushed recently. Losing it loses no data.
type tenantState struct {
	id string
	// byteCounts is indexed by outcome.
	byteCounts [outcomeCount]atomic.Int64
	group      atomic.Pointer[distributorGroup]
	// isWaiting is the latest result of quorum.WaitingTenants that has reached this node.
	isWaiting atomic.Bool
	// retries schedules the pushes that get 429 from this node.
	retries admission.RetrySchedule
	pacer   pushPacer
	// rules and otlpConfig belong to the limits of the tenant's last push.
	rules      compiledLimit[ingestrules.Set]
	otlpConfig compiledLimit[push.OTLPConfig]

	// mutex guards the fields below.
	mutex   sync.Mutex
	limiter admission.Limiter
	// lastUsed is when the limiter was last checked, or reported to.
	lastUsed time.Time
	ruleDebt ruleDebt
	// largeUntil is when the tenant becomes small.
	largeUntil time.Time
	// remoteMaxMultiple is the last forwardResponse.MaxMultiple. It applies until remoteLimitExpiry.
	remoteMaxMultiple float64
	remoteLimitExpiry time.Time
	// isRenewing is set while a renewal is queued or outstanding.
	isRenewing bool
	// expansion is that of the last decoded push.
	expansion expansion
	// width is the number of leading partitions of the shard that are in use.
	width int
	// forwardedBytes counts the bodies that were forwarded in the Unix second forwardedSecond.
	forwardedSecond, forwardedBytes int64
}

// classifySize reports whether the tenant is large, just after a push was charged to its limiter.
func (s *tenantState) classifySize(now time.Time) (isLarge bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.limiter.GetState().Rate >= largeTenantRate {
		s.largeUntil = now.Add(largeTenantLifetime)
	}
	return now.Before(s.largeUntil)
}

func (d *Distributor) getTenant(id string) *tenantState {
	d.tenantsMutex.RLock()
	state := d.tenants[id]
	d.tenantsMutex.RUnlock()
	if state != nil {
		return state
	}
	d.tenantsMutex.Lock()
	defer d.tenantsMutex.Unlock()
	if state = d.tenants[id]; state == nil {
		state = &tenantState{id: strings.Clone(id), lastUsed: time.Now(), expansion: expansion{ratio: 1}}
		d.tenants[state.id] = state
	}
	return state
}

func (d *Distributor) listTenants() []*tenantState {
	d.tenantsMutex.RLock()
	defer d.tenantsMutex.RUnlock()
	return slices.Collect(maps.Values(d.tenants))
}

// withLimiter brings the limiter of state up to now, and calls use with state.mutex held.
func (d *Distributor) withLimiter(state *tenantState, now time.Time, use func(*admission.Limiter)) {
	baseline := d.config.GetLimits(state.id).BaselineBytesPerSecond
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.limiter.Advance(now, baseline)
	use(&state.limiter)
}

func (d *Distributor) removeIdleTenants(now time.Time) {
	for _, state := range d.listTenants() {
		var isIdle bool
		d.withLimiter(state, now, func(limiter *admission.Limiter) {
			isIdle = limiter.IsFull() && now.Sub(state.lastUsed) > tenantIdleTimeout
		})
		if isIdle {
			d.tenantsMutex.Lock()
			delete(d.tenants, state.id)
			d.tenantsMutex.Unlock()
		}
	}
}
