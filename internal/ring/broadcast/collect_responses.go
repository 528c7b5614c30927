package broadcast

import (
	"context"
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
)

// CollectionTimeout bounds how long a node that does not answer delays an operator's listing.
const CollectionTimeout = 5 * time.Second

// CollectResponses calls method on nodes, and visit with each response. It returns the other nodes, in order.
func CollectResponses[Response any](ctx context.Context, client *transport.Client, nodes []ring.Node, method transport.Method, visit func(Response)) []model.NodeID {
	ctx, cancel := context.WithTimeout(ctx, CollectionTimeout)
	defer cancel()
	responses, failures := CallNodes(ctx, client, nodes, method)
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
