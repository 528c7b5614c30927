package distributor

import (
	"context"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/transport"
	"ringlog/internal/write/admission"
)

const (
	// renewalInterval is the least time between two rounds of renewals. A round sends one message to each coordinator.
	renewalInterval   = 100 * time.Millisecond
	renewalTimeout    = 500 * time.Millisecond
	maxQueuedRenewals = 8192
	// defaultRefreshTimeout bounds what a silent coordinator adds to the latency of a large push.
	defaultRefreshTimeout = 250 * time.Millisecond
)

// renewalRequest holds a report for each tenant.
type renewalRequest struct {
	Reports map[string]admission.Report `cbor:"2,keyasint"`
}

type renewalResponse struct {
	States map[string]admission.State `cbor:"1,keyasint"`
}

// queueRenewalIfDue requires state.mutex. If the queue is full, the tenant's next push tries again.
func (d *Distributor) queueRenewalIfDue(state *tenantState) {
	if state.isRenewing || !state.limiter.IsRenewalDue() {
		return
	}
	select {
	case d.renewals <- state:
		state.isRenewing = true
	default:
	}
}

// renewal is one tenant's part of a renewalRequest.
type renewal struct {
	state            *tenantState
	report           admission.Report
	distributorCount int
}

// renewLeases renews the leases of first and of all other queued tenants. It does not wait for the replies.
func (d *Distributor) renewLeases(first *tenantState) {
	r := d.config.Rings.Current()
	states := []*tenantState{first}
	for range len(d.renewals) {
		states = append(states, <-d.renewals)
	}
	batches := map[model.Peer][]renewal{}
	for _, state := range states {
		distributors := d.getDistributors(r, state).members
		coordinator, isRemote := d.findFirstAvailable(distributors)
		var report admission.Report
		d.withLimiter(state, time.Now(), func(limiter *admission.Limiter) {
			report = limiter.BeginRenewal()
			state.isRenewing = isRemote
		})
		if isRemote {
			batches[coordinator] = append(batches[coordinator], renewal{state, report, len(distributors)})
		}
	}
	for coordinator, batch := range batches {
		go d.sendRenewals(coordinator, batch)
	}
}

// findFirstAvailable returns the first of distributors that is reachable, unless that is this node or there is none.
func (d *Distributor) findFirstAvailable(distributors []model.Peer) (first model.Peer, isRemote bool) {
	for _, candidate := range distributors {
		if candidate.ID == d.config.NodeID {
			break
		}
		if d.config.Client.IsHealthy(candidate) {
			return candidate, true
		}
	}
	return model.Peer{}, false
}

func (d *Distributor) sendRenewals(coordinator model.Peer, batch []renewal) {
	request := renewalRequest{Reports: make(map[string]admission.Report, len(batch))}
	for _, item := range batch {
		request.Reports[item.state.id] = item.report
	}
	ctx, cancel := context.WithTimeout(context.Background(), renewalTimeout)
	defer cancel()
	response, err := transport.CallTyped[renewalRequest, renewalResponse](ctx, d.config.Client, coordinator, transport.MethodRenewRateLease, request)
	d.metrics.renewals.WithLabelValues(describeResult(err)).Inc()
	now := time.Now()
	for _, item := range batch {
		d.withLimiter(item.state, now, func(limiter *admission.Limiter) {
			if state, exists := response.States[item.state.id]; exists {
				limiter.AdoptState(state, item.distributorCount)
			}
			item.state.isRenewing = false
			d.queueRenewalIfDue(item.state)
		})
	}
}

// refreshStaleLimiter adopts the coordinator's state before a large push of about byteCount. Without a reply, this node's own
// copy decides.
func (d *Distributor) refreshStaleLimiter(ctx context.Context, state *tenantState, byteCount int64) {
	var needsRefresh bool
	var report admission.Report
	d.withLimiter(state, time.Now(), func(limiter *admission.Limiter) {
		needsRefresh, report = limiter.NeedsRefresh(byteCount), limiter.GetEmptyReport()
	})
	if !needsRefresh {
		return
	}
	distributors := d.getDistributors(d.config.Rings.Current(), state).members
	coordinator, isRemote := d.findFirstAvailable(distributors)
	if !isRemote {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, d.refreshTimeout)
	defer cancel()
	request := renewalRequest{Reports: map[string]admission.Report{state.id: report}}
	response, err := transport.CallTyped[renewalRequest, renewalResponse](ctx, d.config.Client, coordinator, transport.MethodRenewRateLease, request)
	d.metrics.renewals.WithLabelValues(describeResult(err)).Inc()
	if current, exists := response.States[state.id]; exists {
		d.withLimiter(state, time.Now(), func(limiter *admission.Limiter) { limiter.AdoptState(current, len(distributors)) })
	}
}

func (d *Distributor) serveRenewal(_ context.Context, request renewalRequest) (renewalResponse, error) {
	now := time.Now()
	response := renewalResponse{States: make(map[string]admission.State, len(request.Reports))}
	for id, report := range request.Reports {
		state := d.getTenant(id)
		d.withLimiter(state, now, func(limiter *admission.Limiter) {
			response.States[id], state.lastUsed = limiter.ServeRenewal(report), now
		})
	}
	return response, nil
}
