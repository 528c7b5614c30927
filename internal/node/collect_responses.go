package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
)

// collectionTimeout bounds how long a node that does not answer delays an operator's listing.
const collectionTimeout = 5 * time.Second

// collectResponses calls method on nodes, and visit with each response. It returns the other nodes, in order.
func collectResponses[Response any](ctx context.Context, s *services, nodes []ring.Node, method transport.Method, visit func(Response)) []model.NodeID {
	ctx, cancel := context.WithTimeout(ctx, collectionTimeout)
	defer cancel()
	responses, failures := s.callNodes(ctx, nodes, method)
	for id, encoded := range responses {
		var response Response
		if err := transport.Unmarshal(encoded, &response); err != nil {
			failures[id] = err
		} else {
			visit(response)
		}
	}
	return slices.Sorted(maps.Keys(failures))
}

// listRequestNodes returns the nodes that may be serving requests: this one, and the serving ones of the ring.
func (s *services) listRequestNodes() []ring.Node {
	others := slices.DeleteFunc(s.listServingNodes(), func(member ring.Node) bool { return member.ID == s.identity.ID })
	return append(others, s.identity)
}
