package table

import (
	"context"
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
)

// Claims prevent conflicts only among flushers that use the same tables, and a table that some of them omit must load their rows
// during each validation. The owner therefore chooses the table nodes for all. Each request to it carries the caller's layout, so
// a new owner continues with the tables of its predecessor.
//
// A silent table node is replaced at once. Any other move is a handover: the flushers send their claims and rows to the next
// nodes too, the owner has those load its root, and only then do they replace the current ones.

const (
	// preloadInterval is the time between two calls of PreloadTables. Each may send the whole list of a root.
	preloadInterval = 3 * time.Second
	// requiredPreloadCount successive preloads end a handover. The last one covers the objects that were committed during the others.
	requiredPreloadCount = 2
)

// layout is a tenant's table nodes. It is immutable.
type layout struct {
	// Version increases with each change.
	Version uint64 `cbor:"1,keyasint,omitempty"`
	// Nodes has an element for each range. Next replaces it at the end of a handover, and is otherwise empty.
	Nodes []model.NodeID `cbor:"2,keyasint,omitempty"`
	Next  []model.NodeID `cbor:"3,keyasint,omitempty"`
}

// listIncomingNodes returns Next, without the nodes that have their ranges already.
func (l layout) listIncomingNodes() []model.NodeID {
	incoming := slices.Clone(l.Next)
	for index := range incoming {
		if len(l.Next) == len(l.Nodes) && l.Next[index] == l.Nodes[index] {
			incoming[index] = ""
		}
	}
	return incoming
}

// visitNodeLists calls visit, concurrently, with the current nodes and with the incoming ones.
func (s *Service) visitNodeLists(known layout, visit func(nodes []model.NodeID)) {
	lists := [][]model.NodeID{known.Nodes}
	if len(known.Next) > 0 {
		lists = append(lists, known.listIncomingNodes())
	}
	_ = s.environment.RunTasks(len(lists), len(lists), func(index int) error {
		visit(lists[index])
		return nil
	})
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
			state.layout, state.preloadCount = received, 0
		}
		nodes, next := s.config.Cluster.ChooseTableNodes(tenant, state.layout.Nodes)
		if slices.Equal(next, nodes) {
			next = nil
		}
		if !slices.Equal(nodes, state.layout.Nodes) || !slices.Equal(next, state.layout.Next) {
			s.setLayout(tenant, state, nodes, next, "failure")
		}
		decided = state.layout
	})
	return decided
}

// setLayout requires Service.mutex. cause is the metric label for a change of the current nodes.
func (s *Service) setLayout(tenant string, state *tenantState, nodes, next []model.NodeID, cause string) {
	if len(state.layout.Nodes) > 0 && !slices.Equal(nodes, state.layout.Nodes) {
		s.metrics.moves.WithLabelValues(cause).Inc()
		s.config.Logger.Info("the table nodes of a tenant have changed", "tenant", tenant, "cause", cause, "nodes", nodes)
	}
	state.layout, state.preloadCount = layout{Version: state.layout.Version + 1, Nodes: nodes, Next: next}, 0
}

// listTableNodes asks the owner for the node of each range.
func (s *Service) listTableNodes(ctx context.Context, tenant string) ([]model.NodeID, error) {
	reply, err := s.sendReservation(ctx, reservationRequest{ownerRequest: ownerRequest{Tenant: tenant}})
	return reply.Layout.Nodes, err
}

// PreloadTables advances the handovers of the tenants that this node commits for.
func (s *Service) PreloadTables(ctx context.Context) {
	now, roots := s.environment.MonotonicNow(), map[string]*namedRoot{}
	s.mutex.Lock()
	for tenant, state := range s.tenants {
		if len(state.layout.Next) > 0 && len(state.namedRoots) > 0 && now.Sub(state.nextCommitTime) < idleTimeout {
			roots[tenant] = state.namedRoots[len(state.namedRoots)-1]
		}
	}
	s.mutex.Unlock()
	// A load outlasts its request.
	ctx, cancel := context.WithTimeout(ctx, preloadInterval)
	defer cancel()
	tenants := slices.Sorted(maps.Keys(roots))
	_ = s.environment.RunTasks(len(tenants), len(tenants), func(index int) error {
		if tenant := tenants[index]; s.config.Cluster.GetOwner(tenant) == s.config.NodeID {
			s.preloadRoot(ctx, tenant, roots[tenant])
		}
		return nil
	})
}

func (s *Service) preloadRoot(ctx context.Context, tenant string, named *namedRoot) {
	loaded := s.decideLayout(tenant, layout{})
	// A count of all time needs all rows.
	started, err := s.beginCountOn(ctx, loaded.listIncomingNodes(), tenant, named, model.AllTime)
	s.EndCount(ctx, &started)
	s.updateTenant(tenant, func(state *tenantState) {
		if state.preloadCount++; err != nil || state.layout.Version != loaded.Version || len(loaded.Next) == 0 {
			state.preloadCount = 0
		} else if state.preloadCount >= requiredPreloadCount {
			s.setLayout(tenant, state, loaded.Next, nil, "handover")
		}
	})
}
