package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"ringlog/internal/admin"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/query/control"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

const runningQueriesTimeout = 5 * time.Second

var (
	// listQueriesMethod returns a []control.Status.
	listQueriesMethod = transport.Method{ID: 810, Class: transport.ClassBulk}
	// cancelQueryMethod takes the ID of a request, and returns whether the node was running it.
	cancelQueryMethod = transport.Method{ID: 811, Class: transport.ClassControl}
)

func (s *services) newQueryRegistry() *control.Registry {
	registry := &control.Registry{Node: s.identity.ID, GetLimits: s.tenants.GetLimits, Logger: s.logger, CountScannedBytes: s.usage.CountScannedBytes}
	transport.HandleTyped(s.server, listQueriesMethod, func(context.Context, struct{}) ([]control.Status, error) { return registry.ListRequests(), nil })
	transport.HandleTyped(s.server, cancelQueryMethod, func(_ context.Context, id string) (bool, error) { return registry.CancelRequest(id), nil })
	return registry
}

// collectResponses calls method on every node that is not removed.
func collectResponses[Response, Request any](ctx context.Context, s *services, method transport.Method, request Request,
) (responses []Response, unreachable []model.NodeID, _ error) {
	current := s.rings.Current()
	if current == nil {
		return nil, nil, ring.ErrNoRing
	}
	members := slices.DeleteFunc(slices.Clone(current.Nodes), func(member ring.Node) bool { return member.State == ring.StateRemoved })
	var mutex sync.Mutex
	err := parallel.Runner{}.RunTasks(len(members), maxConcurrentCalls, func(index int) error {
		callContext, cancel := context.WithTimeout(ctx, runningQueriesTimeout)
		defer cancel()
		response, err := callPeer[Response](callContext, s, members[index].GetPeer(), method, request)
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			unreachable = append(unreachable, members[index].ID)
		} else {
			responses = append(responses, response)
		}
		return ctx.Err()
	})
	slices.Sort(unreachable)
	return responses, unreachable, err
}

// ListQueries implements api.Node.
func (s *services) ListQueries(ctx context.Context) (admin.QueryList, error) {
	responses, unreachable, err := collectResponses[[]control.Status](ctx, s, listQueriesMethod, struct{}{})
	queries := append([]control.Status{}, slices.Concat(responses...)...)
	slices.SortFunc(queries, func(a, b control.Status) int { return a.StartTime.Compare(b.StartTime) })
	return admin.QueryList{Queries: queries, UnreachableNodes: unreachable}, err
}

// CancelQuery implements api.Node.
func (s *services) CancelQuery(ctx context.Context, id string) error {
	responses, _, err := collectResponses[bool](ctx, s, cancelQueryMethod, id)
	if err == nil && !slices.Contains(responses, true) {
		return status.Errorf(status.NotFound, "no reachable node is running query %.100q", id)
	}
	return err
}
