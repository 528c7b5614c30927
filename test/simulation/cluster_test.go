package simulation

import (
	"context"
	"errors"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/query/placement"
	"ringlog/internal/replica"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/merge"
	"ringlog/internal/transport"
)

// storageTimeout stands in for the transport's health check, which ends a call to a node that has become silent.
const storageTimeout = 6 * time.Second

// storageCluster implements compactor.Cluster for one node.
type storageCluster struct{ node *node }

func (c storageCluster) GetOwners(job string, count int) (ids []model.NodeID) {
	if r := c.node.stored.Ring; r != nil {
		for _, owner := range r.GetFirstOwners(job, count) {
			ids = append(ids, owner.ID)
		}
	}
	return ids
}

func (storageCluster) IsOutlier(model.NodeID) bool { return false }

// IsReachable is sometimes wrong, so that a tenant has several owners at once.
func (c storageCluster) IsReachable(id model.NodeID) bool {
	w := c.node.world
	return w.nodes[w.getDeployment(id).host] != nil && !w.drawChance(w.unhealthyRate)
}

func (c storageCluster) GetPlacementNode(tenant string, placementKey uint64) model.NodeID {
	for _, worker := range placement.GetWorkers(c.node.stored.Ring, tenant).GetNodes(placementKey, 1) {
		return worker.ID
	}
	return ""
}

func (c storageCluster) RunMergePart(_ context.Context, id model.NodeID, part merge.Part) (merge.Output, error) {
	return callStorage(c.node, id, part, (*compactor.Compactor).RunMergePart)
}

func (c storageCluster) ListTenantsOfOwner(_ context.Context, id, owner model.NodeID) ([]string, error) {
	return callStorage(c.node, id, owner, (*compactor.Compactor).ListTenantsOfOwner)
}

func (c storageCluster) RunTask(_ context.Context, id model.NodeID, task compactor.Task) error {
	_, err := callStorage(c.node, id, task, func(storage *compactor.Compactor, ctx context.Context, task compactor.Task) (struct{}, error) {
		return struct{}{}, storage.RunTask(ctx, task)
	})
	return err
}

func (n *node) readRecords(_ context.Context, partition model.PartitionID, ids []model.ID) (fetched replica.Fetched, _ error) {
	if payload := n.world.scriptedRecords[ids[0]]; payload != nil {
		fetched.Records = []replica.FetchedRecord{{Header: replica.Header{ID: ids[0]}, Payload: payload}}
	} else if held := n.getReplica(partition); held != nil {
		fetched = held.fetchHeld(ids...)
	}
	return fetched, nil
}

// DropNotices does nothing, as if all its messages were lost.
func (storageCluster) DropNotices(context.Context) {}

// callStorage calls handle on the storage service of node id, for the current task.
func callStorage[Request, Response any](n *node, id model.NodeID, request Request,
	handle func(*compactor.Compactor, context.Context, Request) (Response, error),
) (Response, error) {
	return callService(n, id, request, func(target *node, ctx context.Context, request Request) (Response, error) {
		return handle(target.storage, ctx, request)
	})
}

// callService calls handle on node id, for the current task.
func callService[Request, Response any](n *node, id model.NodeID, request Request, handle func(*node, context.Context, Request) (Response, error),
) (response Response, err error) {
	w := n.world
	if n.stored.Ring == nil {
		return response, errors.New("the node has no ring")
	}
	member, _ := n.stored.Ring.GetNode(id)
	var decoded Request
	encoded, err := transport.Marshal(request)
	w.checkError(errors.Join(err, transport.Unmarshal(encoded, &decoded)))
	isDelivered := false
	w.await(func(resume func()) {
		callNode(w, storageMessage, w.current.owner, member.GetPeer(), storageTimeout+w.extraStorageTimeout, func(target *node, reply func(Response, error)) {
			// The transport never repeats a request.
			if !isDelivered {
				isDelivered = true
				target.startStorageJob(func() { reply(handle(target, context.Background(), decoded)) })
			}
		}, func(received Response, failure error) {
			response = received
			err = failure
			resume()
		})
	})
	return response, err
}
