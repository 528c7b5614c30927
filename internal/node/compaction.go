package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/query/placement"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/ring/broadcast"
	"ringlog/internal/status"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/table"
	"ringlog/internal/transport"
	"ringlog/internal/write/ingester"
)

// This file implements compactor.Cluster.

func (n *node) newCompactor(s *services) *compactor.Compactor {
	return compactor.New(compactor.Config{
		Store: s.catalog.Store, Scheduler: s.scheduler, Memory: s.memory, CacheObject: s.cacheObject, ReadCached: s.readCached,
		ReadRetention: s.tenants.ReadRetention, ReadConfirmedTime: s.clock.ConfirmTime, GetEarliestTime: s.clock.GetEarliestTime,
		ListNotices: s.listNotices, ReportNotices: s.collectNoticeReports, GetCachedRetention: s.tenants.GetCachedRetention,
		CompactionInterval: n.config.CompactionInterval, PublishInterval: cmp.Or(n.config.Policy.PublishAge, compactor.DefaultCompactionInterval),
		PackInterval: n.config.Policy.PackAge, GetShortestRetention: s.tenants.GetShortestRetention, RecordCutoff: s.tenants.RecordCutoff,
		ReadIrrevocableDeletions: s.readIrrevocableDeletions, ConfirmDamage: s.confirmDamageUnlessAlone,
		DeletionDelay: max(n.config.DeletionDelay, time.Nanosecond), // 0 would select the default.
		CollectArrivals: func(ctx context.Context, tenant string) error {
			return s.firstArrivals.DeleteExpiredObjects(ctx, tenant)
		},
		GetTables: func() *table.Service { return s.tables },
		IsOwner:   s.isJobOwner, Cluster: s, ReadRecords: s.readOwnRecords, NodeID: s.identity.ID, Logger: s.logger,
		Registerer: n.registry,
	})
}

func (s *services) readOwnRecords(ctx context.Context, partition model.PartitionID, ids []model.ID) (replica.Fetched, error) {
	return s.ingester.HandleFetch(ctx, ingester.FetchRequest{Partition: partition, IDs: ids})
}

// deletionRefreshTimeout is how long refreshDeletions waits for the bucket before it asks the replicas.
const deletionRefreshTimeout = time.Second

// refreshDeletions fails with the error of readBucket, whose class decides whether a publication is repeated.
func refreshDeletions(ctx context.Context, readBucket, readQuorum func(context.Context) error) error {
	refreshCtx, cancel := context.WithTimeout(ctx, deletionRefreshTimeout)
	defer cancel()
	// An erasure confirms its requests before it purges, so a quorum of the replicas has them too.
	if readBucket(refreshCtx) == nil || readQuorum(ctx) == nil {
		return nil
	}
	return readBucket(ctx)
}

// readIrrevocableDeletions implements compactor.Config.ReadIrrevocableDeletions.
func (s *services) readIrrevocableDeletions(ctx context.Context, tenant string) (model.Deletions, error) {
	err := refreshDeletions(ctx, s.tenants.Refresh, s.propagation.CatchUp)
	deletions := s.tenants.GetLifecycle(tenant).ListIrrevocableDeletionsWithTimes()
	deletions = slices.Concat(deletions, s.tenants.GetRetentionPolicy(tenant).ListDeletions(s.clock.Now()), s.tenants.GetExpiryDeletions(tenant),
		s.tenants.ListFloors(tenant))
	if retention := s.tenants.GetCachedRetention(tenant); retention > 0 {
		expired := model.TimeRange{Min: model.AllTime.Min, Max: s.clock.Now().Add(-retention).UnixNano()}
		deletions = append(deletions, model.Deletion{Query: model.AllStreamsQuery, TimeRange: expired, IsRetention: true})
	}
	return deletions, err
}

func (s *services) registerCompactorMethods(server *transport.Server) {
	transport.HandleTyped(server, transport.MethodRunCompactionTask, func(ctx context.Context, task compactor.Task) (struct{}, error) {
		return struct{}{}, s.compactor.RunTask(ctx, task)
	})
	transport.HandleTyped(server, transport.MethodOffer, s.compactor.HandleOffer)
	transport.HandleTyped(server, transport.MethodRunMergePart, s.compactor.RunMergePart)
	transport.HandleTyped(server, transport.MethodListOwnedTenants, s.compactor.ListTenantsOfOwner)
	transport.HandleTyped(server, transport.MethodConfirmDamage, func(ctx context.Context, key string) (struct{}, error) {
		if tenantID, isManifest := catalog.ParseManifestKey(key); isManifest {
			isDamaged, err := s.catalog.NeedsMarkerReplacement(ctx, tenantID)
			if err == nil && !isDamaged {
				err = status.Errorf(status.Conflict, "object %s or its version marker is intact", key)
			}
			return struct{}{}, err
		}
		if partition, isLedger := catalog.ParseLedgerKey(key); isLedger {
			isDamaged, err := s.catalog.IsLedgerBehindMarker(ctx, partition)
			if err == nil && !isDamaged {
				err = status.Errorf(status.Conflict, "object %s is not behind its version marker", key)
			}
			return struct{}{}, err
		}
		_, err := s.inspectObject(ctx, key)
		return struct{}{}, err
	})
}

// confirmDamageUnlessAlone is confirmDamage for a recovery, which must also finish on the only running node.
func (s *services) confirmDamageUnlessAlone(ctx context.Context, key string) error {
	err := s.confirmDamage(ctx, key)
	current := s.rings.Current()
	if current == nil || status.GetCode(err) == status.Conflict {
		return err
	}
	// A ledger is replaced by an intact copy, so its repair does not wait for nodes that cannot answer, such as those of an earlier release.
	_, isLedger := catalog.ParseLedgerKey(key)
	if isLedger || !slices.ContainsFunc(current.Nodes, func(member ring.Node) bool { return member.ID != s.identity.ID && s.IsReachable(member.ID) }) {
		return nil
	}
	return err
}

func (s *services) GetOwners(job string, count int) (ids []model.NodeID) {
	if current := s.rings.Current(); current != nil {
		for _, owner := range current.GetFirstOwners(job, count) {
			ids = append(ids, owner.ID)
		}
	}
	return ids
}

func (s *services) isJobOwner(job string) bool {
	return slices.Contains(s.GetOwners(job, 1), s.identity.ID)
}

// findNode finds no node before the first ring.
func (s *services) findNode(id model.NodeID) (member ring.Node, isListed bool) {
	if current := s.rings.Current(); current != nil {
		return current.GetNode(id)
	}
	return ring.Node{}, false
}

func (s *services) IsReachable(node model.NodeID) bool {
	member, isListed := s.findNode(node)
	return isListed && s.client.IsHealthy(member.GetPeer())
}

func (s *services) IsOutlier(node model.NodeID) bool {
	member, isListed := s.findNode(node)
	return isListed && s.peers.IsOutlier(member.GetPeer())
}

func (s *services) GetPlacementNode(tenant string, placementKey uint64) model.NodeID {
	if workers := placement.GetWorkers(s.rings.Current(), tenant); len(workers.Nodes) > 0 {
		return workers.Nodes[workers.FindFirst(placementKey, func(int) bool { return true })].ID
	}
	return ""
}

func (s *services) readCached(read block.Read) bool {
	return len(s.diskCache.Peek(read.Object, []diskcache.Range{{Offset: read.Offset, Data: read.Data}})) == 0
}

func (s *services) RunTask(ctx context.Context, node model.NodeID, task compactor.Task) error {
	_, err := callNode[struct{}](ctx, s, node, transport.MethodRunCompactionTask, task)
	return err
}

func (s *services) RunMergePart(ctx context.Context, node model.NodeID, part merge.Part) (merge.Output, error) {
	return callNode[merge.Output](ctx, s, node, transport.MethodRunMergePart, part)
}

func (s *services) ListTenantsOfOwner(ctx context.Context, node, owner model.NodeID) ([]string, error) {
	return callNode[[]string](ctx, s, node, transport.MethodListOwnedTenants, owner)
}

// callNode calls method on node, without a timeout for as long as node responds to the transport.
func callNode[Response, Request any](ctx context.Context, s *services, node model.NodeID, method transport.Method, request Request,
) (response Response, err error) {
	member, isListed := s.findNode(node)
	if !isListed {
		return response, status.Errorf(status.Unavailable, "the ring does not list node %s", node)
	}
	return callPeer[Response](ctx, s, member.GetPeer(), method, request)
}

// callPeer is callNode for a node whose address is known.
func callPeer[Response, Request any](ctx context.Context, s *services, peer model.Peer, method transport.Method, request Request,
) (response Response, err error) {
	return transport.CallTypedIfHealthy[Response](ctx, s.client, peer, method, request)
}

// DropNotices asks every ingester to publish, which for an object that a ledger lists only drops the notice. The
// notices of an unreachable node are dropped when its peers next reach it.
func (s *services) DropNotices(ctx context.Context) {
	current := s.rings.Current()
	if current == nil {
		return
	}
	_, failures := broadcast.CallReplicas(ctx, s.client, current, transport.MethodPublish)
	for id, err := range failures {
		s.logger.Warn("compacting although a node did not publish", "peer", id, "error", err)
	}
}
