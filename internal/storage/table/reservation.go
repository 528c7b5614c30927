package table

import (
	"context"
	"maps"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

// The replicas of a partition divide its records by their summaries, which are late exactly when CPU time is short. Two of them
// then cut slices with common records. So a flusher first reserves its records at the owner, and encodes only those that it gets.
// A reservation is advice: the commit refuses a record that the root has.

// DefaultReservationTimeout is the default of Config.ReservationTimeout.
const DefaultReservationTimeout = 5 * time.Second

// ownerRequest is the part that all requests to the owner share.
type ownerRequest struct {
	Tenant string `cbor:"1,keyasint"`
	// Layout is the latest one that the sender knows.
	Layout      layout `cbor:"2,keyasint"`
	IsForwarded bool   `cbor:"3,keyasint,omitempty"`
}

// findOtherOwner returns the node to which this one should forward request, or "". The sender may have replaced an owner that only
// it cannot reach, and two owners would keep invalidating each other's validations.
func (s *Service) findOtherOwner(request *ownerRequest) model.NodeID {
	owner := s.config.Cluster.GetOwner(request.Tenant)
	if request.IsForwarded || owner == s.config.NodeID || !s.config.Cluster.IsReachable(owner) {
		return ""
	}
	request.IsForwarded = true
	s.metrics.forwardedCalls.Inc()
	return owner
}

func (s *Service) getReachableOwner(tenant string) (model.NodeID, error) {
	owner := s.config.Cluster.GetOwner(tenant)
	if !s.config.Cluster.IsReachable(owner) {
		return "", status.Errorf(status.Unavailable, "node %s, the owner of tenant %q, is unreachable", owner, tenant)
	}
	return owner, nil
}

// reservationRequest without a Source ends the reservation of SliceID, renews others, and gets the layout.
type reservationRequest struct {
	ownerRequest
	SliceID    uint64         `cbor:"4,keyasint,omitempty"`
	Source     catalog.Source `cbor:"5,keyasint"`
	RenewedIDs []uint64       `cbor:"6,keyasint,omitempty"`
}

type reservationReply struct {
	Layout layout `cbor:"1,keyasint"`
	// IDs holds the records of the request's Source that no other slice has reserved.
	IDs model.IDSet `cbor:"2,keyasint,omitempty"`
}

// reservation outlasts its commit, since the peers of the flusher learn of that later.
type reservation struct {
	ids     model.IDSet
	endTime time.Time
}

func (r *reservation) hasEnded(now time.Time) bool { return !now.Before(r.endTime) }

func (t *tenantState) removeEndedReservations(now time.Time) {
	maps.DeleteFunc(t.reservations, func(_ uint64, ended *reservation) bool { return ended.hasEnded(now) })
	maps.DeleteFunc(t.partitionReservations, func(_ model.PartitionID, reservations []*reservation) bool {
		return !slices.ContainsFunc(reservations, func(open *reservation) bool { return !open.hasEnded(now) })
	})
}

func (s *Service) sendReservation(ctx context.Context, request reservationRequest) (reply reservationReply, _ error) {
	owner, err := s.getReachableOwner(request.Tenant)
	if err != nil {
		return reply, err
	}
	request.Layout = s.getKnownLayout(request.Tenant)
	if reply, err = callNode[reservationReply](ctx, s, owner, transport.MethodReserveRecords, request); err == nil {
		reply.Layout = s.mergeLayout(request.Tenant, reply.Layout)
	}
	return reply, err
}

func (s *Service) serveReservation(ctx context.Context, request *reservationRequest) (reservationReply, error) {
	if owner := s.findOtherOwner(&request.ownerRequest); owner != "" {
		return callNode[reservationReply](ctx, s, owner, transport.MethodReserveRecords, request)
	}
	now, source := s.environment.MonotonicNow(), request.Source
	endTime := now.Add(s.config.ReservationTimeout)
	s.updateTenant(request.Tenant, func(state *tenantState) {
		for _, id := range request.RenewedIDs {
			if renewed := state.reservations[id]; renewed != nil {
				renewed.endTime = endTime
			}
		}
		if previous := state.reservations[request.SliceID]; previous != nil {
			delete(state.reservations, request.SliceID)
			previous.endTime = now
		}
		if len(source.IDs) == 0 {
			return
		}
		others := slices.DeleteFunc(state.partitionReservations[source.Partition], func(other *reservation) bool { return other.hasEnded(now) })
		for _, other := range others {
			source.IDs = source.IDs.Subtract(other.ids)
		}
		added := &reservation{source.IDs, endTime}
		state.reservations[request.SliceID], state.partitionReservations[source.Partition] = added, append(others, added)
	})
	return reservationReply{Layout: s.decideLayout(request.Tenant, request.Layout), IDs: source.IDs}, nil
}
