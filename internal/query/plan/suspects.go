package plan

import (
	"context"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/query/placement"
	"ringlog/internal/query/wire"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
)

const (
	// The timeout of a ping is pingTimeoutFactor times the duration of the listing, which grows when all nodes are slow.
	pingTimeoutFactor = 3
	minPingTimeout    = 100 * time.Millisecond
	// silenceLifetime is the time in which the transport notices the unanswered ping.
	silenceLifetime = 1200 * time.Millisecond
)

// suspectFinder is a Lister that finds unreachable nodes before a task waits for them.
//
// The transport needs a second for that. In a large cluster, most queries have a coordinator that has not called the node since
// it failed, and each would lose that second. The replicas of the listing usually know, but one that was cut off itself
// suspects all others. So each suspect gets a short time to answer a ping.
type suspectFinder struct {
	lister Lister
	client *transport.Client
	// silentNodes has the model.NodeID of each suspect that has just missed a ping as a key.
	silentNodes sync.Map
}

// List implements Lister.
func (f *suspectFinder) List(ctx context.Context, request quorum.ListRequest) (quorum.Listing, error) {
	startTime := time.Now()
	listing, err := f.lister.List(ctx, request)
	if err != nil || len(listing.Suspects) == 0 {
		return listing, err
	}
	pingContext, cancel := context.WithTimeout(ctx, min(max(pingTimeoutFactor*time.Since(startTime), minPingTimeout), silenceLifetime))
	defer cancel()
	var pings sync.WaitGroup
	for id := range listTenantNodes(listing.Ring, request.Tenant) {
		node, _ := listing.Ring.GetNode(id)
		if !listing.Suspects[id] || f.isSilent(id) || !f.client.IsHealthy(node.GetPeer()) {
			continue
		}
		pings.Go(func() {
			if _, err := f.client.Call(pingContext, node.GetPeer(), wire.PingMethod, nil); err != nil && ctx.Err() == nil {
				f.silentNodes.Store(id, true)
				time.AfterFunc(silenceLifetime, func() { f.silentNodes.Delete(id) })
			}
		})
	}
	pings.Wait()
	return listing, nil
}

func (f *suspectFinder) isSilent(id model.NodeID) bool {
	_, isSilent := f.silentNodes.Load(id)
	return isSilent
}

// listTenantNodes returns the replicas and the workers of tenant.
func listTenantNodes(current *ring.Ring, tenant string) map[model.NodeID]bool {
	ids := map[model.NodeID]bool{}
	for _, partition := range current.GetReadSet(tenant) {
		for _, id := range partition.Replicas {
			ids[id] = true
		}
	}
	for _, node := range placement.GetWorkers(current, tenant).Nodes {
		ids[node.ID] = true
	}
	return ids
}
