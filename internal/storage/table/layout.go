package table

import (
	"context"
	"slices"
	"time"

	"ringlog/internal/model"
)

// Claims prevent conflicts only among flushers that use the same tables, and a table that some of them omit must load their rows
// during each validation. The owner therefore chooses the table nodes for all. Each request to it carries the caller's layout, so
// a new owner continues with the tables of its predecessor.
//
// Loading a table takes 5 s on an idle node, and far longer in a burst. Each range therefore has a standby: the flushers send it
// their claims and rows without waiting for it, and the owner its roots. It replaces a silent node at once, and a slow one when it has
// loaded. A change of the number of ranges uses the same mechanism.

const (
	// preloadInterval is the time between two calls of PreloadTables.
	preloadInterval = 3 * time.Second
	// requiredPreloadCount successive preloads make a standby count as loaded. By then, all flushers know it.
	requiredPreloadCount = 2
)

// layout is a tenant's table nodes. It is immutable.
type layout struct {
	// Version increases with each change.
	Version uint64 `cbor:"1,keyasint,omitempty"`
	// Nodes has an element for each range. Next has the standby of each, or "", unless the number of ranges is changing.
	// It then has the nodes of the new ranges.
	Nodes []model.NodeID `cbor:"2,keyasint,omitempty"`
	Next  []model.NodeID `cbor:"3,keyasint,omitempty"`
}

// placedTable is a range on a node.
type placedTable struct {
	digests Range
	node    model.NodeID
}

func (l layout) getNextTable(index int) placedTable {
	return placedTable{Range{Index: index, Count: len(l.Next)}, l.Next[index]}
}

// mergeLayout keeps received unless this node knows a later layout, and returns the one that it has kept.
func (s *Service) mergeLayout(tenant string, received layout) (known layout) {
	s.updateTenant(tenant, func(state *tenantState) {
		if received.Version >= state.layout.Version && len(received.Nodes) > 0 {
			state.layout = received
		}
		known = state.layout
	})
	return known
}

func (s *Service) getKnownLayout(tenant string) layout { return s.mergeLayout(tenant, layout{}) }

// decideLayout returns the layout of a tenant that this node owns. received is that of a caller.
func (s *Service) decideLayout(tenant string, received layout) (decided layout) {
	s.updateTenant(tenant, func(state *tenantState) {
		if received.Version > state.layout.Version {
			state.layout = received
		}
		previous := state.layout
		isLoaded := make([]bool, len(previous.Next))
		for index := range isLoaded {
			isLoaded[index] = state.preloadCounts[previous.getNextTable(index)] >= requiredPreloadCount
		}
		nodes, next := s.config.Cluster.ChooseTableNodes(tenant, previous.Nodes, previous.Next, isLoaded)
		if isMove := !slices.Equal(nodes, previous.Nodes); isMove || !slices.Equal(next, previous.Next) {
			state.layout = layout{Version: previous.Version + 1, Nodes: nodes, Next: next}
			if isMove && len(previous.Nodes) > 0 {
				s.metrics.moves.Inc()
				s.config.Logger.Info("the table nodes of a tenant have changed", "tenant", tenant, "previous", previous.Nodes, "nodes", nodes)
			}
		}
		decided = state.layout
	})
	return decided
}

// startOnStandbys runs send, which calls standby tables, without delaying the caller.
func (s *Service) startOnStandbys(ctx context.Context, known layout, send func(context.Context)) {
	if len(known.Next) > 0 {
		s.startTask(func() { send(context.WithoutCancel(ctx)) })
	}
}

// startTask runs task in the background, unless a simulation requires that it runs now.
func (s *Service) startTask(task func()) {
	if s.environment.IsSequential {
		task()
	} else {
		go task()
	}
}

// listTableNodes asks the owner for the node of each range.
func (s *Service) listTableNodes(ctx context.Context, tenant string) ([]model.NodeID, error) {
	reply, err := s.sendReservation(ctx, reservationRequest{ownerRequest: ownerRequest{Tenant: tenant}})
	return reply.Layout.Nodes, err
}

// PreloadTables gives the latest root of each tenant that this node commits for to its standby tables, which load what they lack.
func (s *Service) PreloadTables(ctx context.Context) {
	now := s.environment.MonotonicNow()
	tenants := s.selectTenants(func(state *tenantState) bool {
		return len(state.layout.Next) > 0 && len(state.namedRoots) > 0 && now.Sub(state.nextCommitTime) < idleTimeout
	})
	// A load outlasts its request.
	ctx, cancel := context.WithTimeout(ctx, preloadInterval)
	defer cancel()
	_ = s.environment.RunTasks(len(tenants), len(tenants), func(index int) error {
		if s.config.Cluster.GetOwner(tenants[index]) == s.config.NodeID {
			s.preloadRoot(ctx, tenants[index])
		}
		return nil
	})
}

func (s *Service) preloadRoot(ctx context.Context, tenant string) {
	known, named := s.decideLayout(tenant, layout{}), &namedRoot{}
	var base *rootDelta
	s.updateTenant(tenant, func(state *tenantState) {
		named.delta, base, state.preloadedListing = state.lastListing, state.preloadedListing, state.lastListing
	})
	if named.delta == nil {
		return
	}
	if named.listing.Store(named.delta); base != nil {
		named.delta = named.delta.subtractBase(base)
	}
	// A count of all time needs all rows. It has no ID at a table that has failed.
	started, _ := s.beginCountOn(ctx, known.Next, tenant, named, model.AllTime)
	s.EndCount(ctx, &started)
	s.updateTenant(tenant, func(state *tenantState) {
		counts := map[placedTable]int{}
		for index, id := range started.IDs {
			if standby := known.getNextTable(index); id != 0 {
				counts[standby] = state.preloadCounts[standby] + 1
			}
		}
		state.preloadCounts = counts
	})
}
