package distributor

import (
	"context"
	"math"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/write/admission"
)

const (
	// renewalInterval is the least time between two rounds of renewals. A round sends one message to each coordinator.
	renewalInterval   = 100 * time.Millisecond
	renewalTimeout    = 500 * time.Millisecond
	maxQueuedRenewals = 8192
)

var renewMethod = transport.Method{ID: 301, Class: transport.ClassControl}

// renewalRequest holds a report for each tenant.
type renewalRequest struct {
	Version int                         `cbor:"1,keyasint"`
	Reports map[string]admission.Report `cbor:"2,keyasint"`
}

type renewalResponse struct {
	Balances map[string]admission.Balance `cbor:"1,keyasint"`
}

// queueRenewalIfDue requires state.mutex. If the queue is full, the tenant's next push tries again.
func (d *Distributor) queueRenewalIfDue(state *tenantState, maxUsage float64) {
	if state.isRenewing || !state.account.IsRenewalDue(!math.IsInf(maxUsage, 1)) {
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
		distributors := state.getDistributors(r)
		coordinator, isRemote := d.findFirstAvailable(distributors)
		state.mutex.Lock()
		report := state.account.BeginRenewal()
		state.isRenewing = isRemote
		state.mutex.Unlock()
		if isRemote {
			distributorCount := len(distributors)
			if d.findSelf(distributors) < 0 {
				// Every node may be a delegate.
				distributorCount = len(r.Nodes)
			}
			batches[coordinator] = append(batches[coordinator], renewal{state, report, distributorCount})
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
	request := renewalRequest{Version: protocolVersion, Reports: make(map[string]admission.Report, len(batch))}
	for _, item := range batch {
		request.Reports[item.state.id] = item.report
	}
	ctx, cancel := context.WithTimeout(context.Background(), renewalTimeout)
	defer cancel()
	response, err := transport.CallTyped[renewalRequest, renewalResponse](ctx, d.config.Client, coordinator, renewMethod, request)
	d.metrics.renewals.WithLabelValues(describeResult(err)).Inc()
	now := time.Now()
	maxUsage := d.shedder.GetMaxUsage(now)
	for _, item := range batch {
		d.withAccount(item.state, now, func(account *admission.Account) {
			if balance, exists := response.Balances[item.state.id]; exists {
				account.CompleteRenewal(balance, item.distributorCount)
				item.state.recordBurst(account.GetBurst(), balance, now)
			}
			item.state.isRenewing = false
			d.queueRenewalIfDue(item.state, maxUsage)
		})
	}
}

func (d *Distributor) serveRenewal(_ context.Context, request renewalRequest) (renewalResponse, error) {
	if err := checkProtocolVersion(request.Version); err != nil {
		return renewalResponse{}, err
	}
	now := time.Now()
	response := renewalResponse{Balances: make(map[string]admission.Balance, len(request.Reports))}
	for id, report := range request.Reports {
		state := d.getTenant(id)
		d.withAccount(state, now, func(account *admission.Account) {
			response.Balances[id], state.lastUsed = account.ServeRenewal(report), now
		})
	}
	return response, nil
}

// protocolVersion is the version of the messages between distributors.
const protocolVersion = 1

func checkProtocolVersion(version int) error {
	if version != protocolVersion {
		return status.Errorf(status.Unimplemented, "distributor protocol version %d is not supported; this build speaks version %d", version, protocolVersion)
	}
	return nil
}
