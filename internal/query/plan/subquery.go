package plan

import (
	"context"
	"errors"
	"sync"
	"time"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/query/control"
	"ringlog/internal/query/wire"
	"ringlog/internal/quorum"
	"ringlog/internal/recovery"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/version"
)

// A subquery is a part of a query's time range that another node coordinates, with its own snapshot. It is for work
// that passes through the coordinator, and exceeds what one node can do within the timeout.

// subqueryFeature covers the procedures of subqueries.
var subqueryFeature = version.Feature{Name: "subqueries", Version: 3}

type subqueryRequest[Parameters any] struct {
	Tenant     string           `cbor:"1,keyasint"`
	QueryBytes int64            `cbor:"2,keyasint"`
	Deletions  model.Deletions  `cbor:"3,keyasint,omitempty"`
	Parameters Parameters       `cbor:"4,keyasint"`
	Priority   control.Priority `cbor:"5,keyasint,omitempty"`
}

// ListSubqueryNodes returns the nodes that can run subqueries of q. This node is not among them, since a subquery may
// wait for the memory that q holds. There are none if q must have one snapshot, or reports the gaps of its listings.
func (q *Query) ListSubqueryNodes(ctx context.Context) (nodes []model.Peer) {
	config := &q.coordinator.config
	if q.kind == subqueryKind || q.view != nil || quorum.GetGaps(ctx) != nil || !config.Versions.IsActive(subqueryFeature) {
		return nil
	}
	for _, node := range q.newRouter().workers().Nodes {
		if node.ID != config.Self.ID && config.Peers.GetCondition(node.GetPeer()) < peer.Avoided {
			nodes = append(nodes, node.GetPeer())
		}
	}
	return nodes
}

// subqueryKind is the kind of a subquery's Query.
const subqueryKind = "subquery"

// RunSubqueries runs procedure for each of parameters on another one of nodes, or on the next if that fails. It never
// calls collect concurrently.
func RunSubqueries[Parameters, Result any](ctx context.Context, query *Query, nodes []model.Peer,
	procedure wire.Procedure[Parameters, Result], parameters []Parameters, collect func(*Result) error,
) error {
	config := &query.coordinator.config
	var mutex sync.Mutex
	group, ctx := recovery.NewGroup(ctx)
	for index := range parameters {
		group.Go(func() error {
			request, err := wire.Encode(subqueryRequest[Parameters]{
				query.tenant, query.compiledBytes, query.deletions, parameters[index], query.priority,
			})
			if err != nil {
				return err
			}
			targets := make([]model.Peer, min(maxAttempts, len(nodes)))
			for attempt := range targets {
				targets[attempt] = nodes[(index+attempt)%len(nodes)]
			}
			response, err := peer.Call(ctx, config.Peers, peer.Request[model.Peer]{
				Targets: targets, Acceptable: peer.Unreachable, IsLate: func(time.Duration) bool { return false },
				IsRetryable: func(err error) bool { return status.GetCode(err) != status.InvalidArgument },
			}, func(ctx context.Context, attempt int) ([]byte, error) {
				return config.Client.CallIfHealthy(ctx, targets[attempt], procedure.GetMethod(), request)
			})
			if err != nil {
				return err
			}
			// Only one decoded result is in memory at a time.
			mutex.Lock()
			defer mutex.Unlock()
			var reply wire.Reply[Result]
			if err := wire.Decode(response, &reply); err != nil {
				return err
			}
			query.addStatistics(reply.Statistics)
			if err := control.AddScannedBytes(ctx, reply.Statistics.ProcessedBytes); err != nil {
				return err
			}
			return collect(&reply.Result)
		})
	}
	return group.Wait()
}

// HandleSubqueries serves procedure on server. execute is called as that of Coordinator.Run is.
func HandleSubqueries[Parameters, Result any](c *Coordinator, server *transport.Server,
	procedure wire.Procedure[Parameters, Result], execute func(context.Context, *Query, Parameters) (Result, error),
) {
	server.Handle(procedure.GetMethod(), func(ctx context.Context, encoded []byte) (response []byte, err error) {
		defer recovery.RecoverTo(&err)
		var request subqueryRequest[Parameters]
		if err := wire.Decode(encoded, &request); err != nil {
			return nil, err
		}
		query := &Query{
			coordinator: c, kind: subqueryKind, tenant: request.Tenant, deletions: request.Deletions,
			compiledBytes: request.QueryBytes, priority: request.Priority, startTime: time.Now(),
		}
		err = query.runWithRestarts(ctx, memory.Aggregate, func(ctx context.Context, query *Query) error {
			result, err := execute(ctx, query, request.Parameters)
			if err == nil {
				response, err = wire.Encode(wire.Reply[Result]{Result: result, Statistics: query.getStatistics()})
			}
			return err
		})
		if errors.Is(err, errOutdatedDeletions) {
			err = status.Errorf(status.Unavailable, "%s; retry", err.Error())
		}
		return response, err
	})
}
