package table

import (
	"context"
	"errors"
	"fmt"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

// messageFormat wraps each request, reply and file of cached rows. The transport has no checksum of its own, and one
// wrong bit in a digest would break I13.
var messageFormat = envelope.Format{Version: 1}

func encodeMessage(message any) ([]byte, error) {
	payload, err := transport.Marshal(message)
	return messageFormat.Wrap(payload), err
}

func decodeMessage(data []byte, message any) error {
	payload, err := messageFormat.Unwrap(data)
	if err != nil {
		return err
	}
	return transport.Unmarshal(payload, message)
}

// Handler is the argument of transport.Server.Handle.
type Handler = func(ctx context.Context, request []byte) ([]byte, error)

func newHandler[Request, Reply any](serve func(context.Context, *Request) (Reply, error)) Handler {
	return func(ctx context.Context, data []byte) ([]byte, error) {
		var request Request
		if err := decodeMessage(data, &request); err != nil {
			return nil, status.Errorf(status.Unavailable, "decode a %T: %w", request, err)
		}
		reply, err := serve(ctx, &request)
		if err != nil {
			return nil, err
		}
		return encodeMessage(reply)
	}
}

func callNode[Reply any](ctx context.Context, s *Service, node model.NodeID, method transport.Method, request any) (reply Reply, _ error) {
	data, err := encodeMessage(request)
	if err == nil {
		data, err = s.config.Cluster.Call(ctx, node, method, data)
	}
	if err == nil {
		err = decodeMessage(data, &reply)
	}
	if err != nil {
		return reply, fmt.Errorf("node %s: %w", node, err)
	}
	return reply, nil
}

// tableRequest addresses one table. If it has a Root, the table adds that first.
type tableRequest[Body any] struct {
	Table tableKey   `cbor:"1,keyasint"`
	Root  *rootDelta `cbor:"2,keyasint,omitempty"`
	Body  Body       `cbor:"3,keyasint"`
}

type tableReply[Body any] struct {
	// IsRootUnknown stands for errUnknownRoot.
	IsRootUnknown bool `cbor:"1,keyasint,omitempty"`
	Body          Body `cbor:"2,keyasint"`
}

func newTableHandler[Request, Reply any](s *Service, serve func(context.Context, *servedTable, *Request) (Reply, error)) Handler {
	return newHandler(func(ctx context.Context, request *tableRequest[Request]) (reply tableReply[Reply], _ error) {
		t, err := s.ensureTable(request.Table)
		if err == nil && request.Root != nil {
			err = t.addRoot(request.Root, s.environment.MonotonicNow())
		}
		if err == nil {
			reply.Body, err = serve(ctx, t, &request.Body)
			s.limitMemory()
		}
		if reply.IsRootUnknown = errors.Is(err, errUnknownRoot); reply.IsRootUnknown {
			err = nil
		}
		return reply, err
	})
}

// tableCall is a call of one method on all table nodes of a tenant.
type tableCall[Request any] struct {
	tenant string
	// nodes has an element for each range, which is empty if the range needs no call.
	nodes  []model.NodeID
	method transport.Method
	// root, if not nil, is sent with each request.
	root *namedRoot
	// getRequest returns nil for a range that needs no call.
	getRequest func(rangeIndex int) *Request
}

// callTables returns the reply of each range. It waits for all of them, so a failed node does not cancel the loading of
// the others.
func callTables[Reply, Request any](ctx context.Context, s *Service, call tableCall[Request]) ([]Reply, error) {
	replies := make([]Reply, len(call.nodes))
	return replies, s.environment.RunTasks(len(call.nodes), len(call.nodes), func(index int) (err error) {
		request := tableRequest[*Request]{Table: tableKey{Tenant: call.tenant, Range: Range{Index: index, Count: len(call.nodes)}}}
		if call.nodes[index] == "" {
			return nil
		}
		if request.Body = call.getRequest(index); request.Body == nil {
			return nil
		}
		if !s.config.Cluster.IsReachable(call.nodes[index]) {
			// A new connection to a paused node would hang beyond the time of its replacement.
			return status.Errorf(status.Unavailable, "table node %s is unreachable", call.nodes[index])
		}
		if call.root != nil {
			request.Root = call.root.delta
		}
		reply, err := callNode[tableReply[Reply]](ctx, s, call.nodes[index], call.method, request)
		if err == nil && reply.IsRootUnknown && call.root != nil {
			if request.Root, err = call.root.listAllObjects(ctx); err == nil {
				reply, err = callNode[tableReply[Reply]](ctx, s, call.nodes[index], call.method, request)
			}
		}
		if err == nil && reply.IsRootUnknown {
			err = status.Errorf(status.Unavailable, "node %s: %w", call.nodes[index], errUnknownRoot)
		}
		replies[index] = reply.Body
		return err
	})
}
