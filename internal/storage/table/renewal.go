package table

import (
	"context"
	"maps"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/transport"
)

// A flusher renews the reservations and the claims of its slices, and repeats each claim that a table lacks. A table that has
// restarted or moved would otherwise give those rows to other slices, and one of each pair would be encoded again.

const (
	// renewalAge exceeds the life of most claims.
	// renewalTimeout keeps a silent node from delaying later renewals.
	renewalAge, renewalTimeout = 4 * time.Second, time.Second
	// maxReservationAge ends the renewals of a reservation, so that a peer can take over from a flusher that is stuck.
	maxReservationAge = 3 * time.Minute
)

// openSlice is what the renewals need of a running call of PublishSlice. Service.mutex guards it.
type openSlice struct {
	id        uint64
	startTime time.Time
	source    catalog.Source
	// claimedRows is immutable, and nil while the slice has no claim. The tables of layoutVersion have had it at renewalTime.
	claimedRows   batch
	layoutVersion uint64
	renewalTime   time.Time
}

func (s *Service) renewSlices(ctx context.Context) {
	tenants := s.selectTenants(func(state *tenantState) bool { return len(state.openSlices) > 0 })
	_ = s.environment.RunTasks(len(tenants), len(tenants), func(index int) error {
		s.renewReservations(ctx, tenants[index])
		s.renewClaims(ctx, tenants[index])
		return nil
	})
}

// renewReservations also updates the layout.
func (s *Service) renewReservations(ctx context.Context, tenant string) {
	request, now := reservationRequest{ownerRequest: ownerRequest{Tenant: tenant}}, s.environment.MonotonicNow()
	s.updateTenant(tenant, func(state *tenantState) {
		for id, open := range state.openSlices {
			if now.Sub(open.startTime) < maxReservationAge {
				request.RenewedIDs = append(request.RenewedIDs, id)
			}
		}
	})
	slices.Sort(request.RenewedIDs)
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	_, _ = s.sendReservation(ctx, request) // The next renewal follows within the reservation's timeout.
}

func (s *Service) renewClaims(ctx context.Context, tenant string) {
	known, now, due := s.getKnownLayout(tenant), s.environment.MonotonicNow(), map[uint64]openSlice{}
	s.updateTenant(tenant, func(state *tenantState) {
		for id, open := range state.openSlices {
			if open.claimedRows != nil && (now.Sub(open.renewalTime) >= renewalAge || open.layoutVersion != known.Version) {
				open.renewalTime, open.layoutVersion = now, known.Version
				due[id] = *open
			}
		}
	})
	if len(due) == 0 {
		return
	}
	ids, nodes := slices.Sorted(maps.Keys(due)), known.Nodes
	renewalContext, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	// A claim that is not renewed only makes other slices encode its entries.
	unknownIDs, _ := callTables[[]uint64](renewalContext, s, tableCall[[]uint64]{
		tenant: tenant, nodes: nodes, method: transport.MethodRenewClaims, getRequest: func(int) *[]uint64 { return &ids },
	})
	_ = s.environment.RunTasks(len(ids), len(ids), func(index int) error {
		lackingNodes := make([]model.NodeID, len(nodes))
		for rangeIndex := range nodes {
			if slices.Contains(unknownIDs[rangeIndex], ids[index]) {
				lackingNodes[rangeIndex] = nodes[rangeIndex]
			}
		}
		if slices.Max(lackingNodes) != "" {
			s.metrics.restoredClaims.Inc()
			s.restoreClaim(ctx, tenant, due[ids[index]], lackingNodes)
		}
		return nil
	})
}

// restoreClaim gives the claim of open to those of nodes that are not empty.
func (s *Service) restoreClaim(ctx context.Context, tenant string, open openSlice, nodes []model.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	divided := open.claimedRows.divideByRange(len(nodes))
	_, _ = callTables[struct{}](ctx, s, tableCall[claimRequest]{
		tenant: tenant, nodes: nodes, method: transport.MethodRestoreClaim, getRequest: func(index int) *claimRequest {
			return &claimRequest{SliceID: open.id, Source: open.source, Rows: divided[index]}
		},
	})
}
