package ruler

import (
	"context"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

const callTimeout = 3 * time.Second

var (
	// pingMethod returns whether the node can evaluate rules.
	pingMethod = transport.Method{ID: 800, Class: transport.ClassControl}
	// reloadMethod takes a tenant whose rules have changed.
	reloadMethod = transport.Method{ID: 801, Class: transport.ClassControl}
	// statusMethod takes a tenant, and returns a []GroupStatus if the node evaluates its rules.
	statusMethod = transport.Method{ID: 802, Class: transport.ClassBulk}

	errNotEvaluating = status.Errorf(status.Unavailable, "the tenant's rules are being assigned to a node")
)

func callPeer[Response, Request any](ctx context.Context, r *Ruler, peer model.Peer, method transport.Method, request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return transport.CallTyped[Request, Response](ctx, r.config.Client, peer, method, request)
}

// announceChange makes the candidates of tenant read its rules. One that fails does so within reloadInterval.
func (r *Ruler) announceChange(ctx context.Context, tenant string) {
	candidates := getCandidates(r.config.Rings.Current(), tenant)
	_ = parallel.Runner{}.RunTasks(len(candidates), candidateCount, func(index int) error {
		_, err := callPeer[struct{}](context.WithoutCancel(ctx), r, candidates[index], reloadMethod, tenant)
		return err
	})
}

func (r *Ruler) serveReload(_ context.Context, tenant string) (struct{}, error) {
	if runner := (*r.runners.Load())[tenant]; runner != nil {
		runner.reloadSignal.Notify()
	} else {
		r.indexSignal.Notify()
	}
	return struct{}{}, nil
}

// GetStatuses returns the state of the groups of tenant, by namespace and name, from the node that evaluates them.
func (r *Ruler) GetStatuses(ctx context.Context, tenant string) ([]GroupStatus, error) {
	for _, candidate := range getCandidates(r.config.Rings.Current(), tenant) {
		if statuses, err := callPeer[[]GroupStatus](ctx, r, candidate, statusMethod, tenant); err == nil {
			return statuses, nil
		}
	}
	namespaces, err := r.ReadRules(ctx, tenant)
	if len(namespaces) > 0 {
		return nil, errNotEvaluating
	}
	return nil, err
}

func (r *Ruler) serveStatus(_ context.Context, tenant string) (statuses []GroupStatus, _ error) {
	runner := (*r.runners.Load())[tenant]
	if runner == nil || runner.getGroups() == nil {
		return nil, errNotEvaluating
	}
	for id, group := range runner.getGroups() {
		statuses = append(statuses, newGroupStatus(id.namespace, group.group, group.last.Load()))
	}
	slices.SortFunc(statuses, compareGroupStatuses)
	return statuses, nil
}
