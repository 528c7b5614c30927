package node

import (
	"context"
	"errors"
	"fmt"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/broadcast"
	"ringlog/internal/status"
	"ringlog/internal/storage/repair"
	"ringlog/internal/storage/verify"
	"ringlog/internal/transport"
)

// Verify implements api.Storage.
func (s *services) Verify(ctx context.Context, reportProgress func(verify.Progress)) (verify.Report, error) {
	expected, err := s.listNotices(ctx)
	if err != nil {
		return verify.Report{}, err
	}
	return verify.Run(ctx, s.catalog.Store, verify.Options{
		Memory:         s.memory,
		ExpectedLevel0: expected, ReportProgress: reportProgress,
		Cluster: &verify.Cluster{KnownRing: s.rings.Current(), Settings: s.tenants.Registry, VerifyIdentity: s.cluster.Verify},
	})
}

// Rebuild implements api.Storage.
func (s *services) Rebuild(ctx context.Context, key string) error {
	if partition, isLedger := catalog.ParseLedgerKey(key); isLedger {
		// A ledger is evidence that the ring has had its partition.
		current := s.rings.Current()
		if current == nil {
			return ring.ErrNoRing
		}
		if partition == 0 || partition >= current.NextPartitionID {
			return status.Errorf(status.NotFound, "partition %d has never existed: expected 1 to %d", partition, current.NextPartitionID-1)
		}
	}
	if tenantID, isManifest := catalog.ParseManifestKey(key); isManifest {
		return s.usage.MeasureAroundRebuild(ctx, tenantID, func() error { return s.compactor.Rebuild(ctx, key) })
	}
	return s.compactor.Rebuild(ctx, key)
}

// FindDamagedObject implements api.Storage.
func (s *services) FindDamagedObject(ctx context.Context, key string) (*repair.DamagedObject, error) {
	object, err := s.inspectObject(ctx, key)
	if err != nil {
		return nil, err
	}
	return object, s.confirmDamage(ctx, key)
}

// confirmDamage returns nil if another node finds key damaged, and none that was asked finds it intact. A cache on this node's path
// to the bucket can repeat a corrupt response, so it asks the nodes of other zones first.
func (s *services) confirmDamage(ctx context.Context, key string) error {
	const maxConfirmations = 2
	current := s.rings.Current()
	if current == nil {
		return ring.ErrNoRing
	}
	var otherZones, ownZone []model.NodeID
	own, _ := current.GetNode(s.identity.ID)
	for _, member := range current.Nodes {
		switch {
		case member.ID == s.identity.ID || !s.IsReachable(member.ID):
		case member.Zone == own.Zone:
			ownZone = append(ownZone, member.ID)
		default:
			otherZones = append(otherZones, member.ID)
		}
	}
	confirmationCount, lastError := 0, errors.New("no other node is reachable")
	for _, node := range append(otherZones, ownZone...) {
		_, err := callNode[struct{}](ctx, s, node, transport.MethodConfirmDamage, key)
		if status.GetCode(err) == status.Conflict {
			return status.Errorf(status.Conflict, "node %s reads damage where node %s does not, so check its path to the bucket: %w",
				s.identity.ID, node, err)
		}
		if err != nil {
			lastError = fmt.Errorf("node %s: %w", node, err)
		} else if confirmationCount++; confirmationCount == maxConfirmations {
			break
		}
	}
	if confirmationCount == 0 {
		return status.Errorf(status.Unavailable, "a second node must confirm the damage of object %s: %w", key, lastError)
	}
	return nil
}

// inspectObject is repair.FindDamagedObject on this node alone.
func (s *services) inspectObject(ctx context.Context, key string) (*repair.DamagedObject, error) {
	expected, err := s.listNotices(ctx)
	if err != nil {
		return nil, err
	}
	if partition, _, isLevel0 := catalog.ParseLevel0Key(key); isLevel0 && s.rings.Current() != nil {
		stopped, err := s.rings.Current().ReadStoppedNotices(ctx, s.bucket, partition)
		if err != nil {
			return nil, err
		}
		expected[partition] = expected[partition].Union(stopped)
	}
	return repair.FindDamagedObject(ctx, s.catalog.Store, key, expected)
}

// listNotices returns the level-0 objects that must exist, because a reachable replica has their notices.
func (s *services) listNotices(ctx context.Context) (map[model.PartitionID]model.IDSet, error) {
	var responses map[model.NodeID][]byte
	if current := s.rings.Current(); current != nil {
		responses, _ = broadcast.CallNodes(ctx, s.client, broadcast.GetReplicaNodes(current), transport.MethodListNotices)
	}
	return mergeNotices(responses)
}

func mergeNotices(responses map[model.NodeID][]byte) (catalog.Level0Set, error) {
	merged := catalog.Level0Set{}
	for _, response := range responses {
		var notices noticesResponse
		if err := transport.Unmarshal(response, &notices); err != nil {
			return nil, fmt.Errorf("decode a node's notice IDs: %w", err)
		}
		for partition, ids := range notices.IDs {
			merged[partition] = merged[partition].Union(ids)
		}
	}
	return merged, nil
}
