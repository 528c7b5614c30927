package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/purge"
	"ringlog/internal/transport"
)

// These methods have no response.
var (
	// refreshSettingsMethod succeeds when the node has read the settings.
	refreshSettingsMethod = transport.Method{ID: 650, Class: transport.ClassControl}
	eraseRecordsMethod    = transport.Method{ID: 651, Class: transport.ClassControl}
	// eraseCacheMethod takes sorted tenant IDs.
	eraseCacheMethod = transport.Method{ID: 652, Class: transport.ClassBulk}
)

const (
	// erasureTimeout bounds how long a node that cannot flush delays a purge.
	erasureTimeout = 2 * time.Minute
)

func (n *node) newPurgeService(s *services) *purge.Service {
	s.server.Handle(refreshSettingsMethod, func(ctx context.Context, _ []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, announcedRefreshTimeout)
		defer cancel()
		return nil, s.tenants.Refresh(ctx)
	})
	transport.HandleTyped(s.server, eraseRecordsMethod, s.serveRecordErasure)
	transport.HandleTyped(s.server, eraseCacheMethod, s.serveCacheErasure)
	return &purge.Service{
		Purger: s.compactor.NewPurger(), Cluster: s, Settings: s.tenants, Now: s.clock.Now, ReadConfirmedTime: s.clock.ConfirmTime,
		Interval: cmp.Or(n.config.CompactionInterval, compactor.DefaultCompactionInterval), Logger: s.logger,
		FailureCounter: promauto.With(n.registry).NewCounter(prometheus.CounterOpts{
			Name: "ringlog_purge_failures_total", Help: "Failed attempts to remove deleted lines from the bucket and the disks.",
		}),
	}
}

// GetDeletions implements plan.DeletionSource. It adds the stream retentions to the delete requests.
func (s *services) GetDeletions(tenantID string) model.DeletionSet {
	set := s.tenants.GetDeletions(tenantID)
	set.Deletions = append(set.Deletions, s.tenants.GetRetentionPolicy(tenantID).ListDeletions(s.clock.GetEarliestTime())...)
	return set
}

// RefreshDeletions implements plan.DeletionSource.
func (s *services) RefreshDeletions(ctx context.Context, tenantID string, minVersion uint64) error {
	return s.tenants.RefreshDeletions(ctx, tenantID, minVersion)
}

func (s *services) serveRecordErasure(ctx context.Context, _ struct{}) (struct{}, error) {
	if s.ingester == nil {
		return struct{}{}, nil
	}
	return struct{}{}, s.ingester.EraseRecords(ctx)
}

func (s *services) serveCacheErasure(_ context.Context, tenantIDs []string) (struct{}, error) {
	s.diskCache.RemoveIf(func(key string) bool {
		tenantID, isTenantObject := catalog.ParseKeyTenant(key)
		_, isListed := slices.BinarySearch(tenantIDs, tenantID)
		return isListed || !isTenantObject
	})
	return struct{}{}, nil
}

func (s *services) readRing(ctx context.Context) (*ring.Ring, error) {
	if err := s.rings.Refresh(ctx); err != nil {
		return nil, err
	}
	if current := s.rings.Current(); current != nil {
		return current, nil
	}
	return nil, ring.ErrNoRing
}

// AnnounceDeletions implements api.Node.
func (s *services) AnnounceDeletions(ctx context.Context, tenantID string) error {
	const message = "the change is stored, and applies as soon as the nodes read it; "
	current, err := s.readRing(ctx)
	if err != nil {
		return status.Errorf(status.Unavailable, message+"%w", err)
	}
	readSet := current.GetReadSet(tenantID)
	replicas := slices.DeleteFunc(slices.Clone(current.Nodes), func(member ring.Node) bool {
		return !slices.ContainsFunc(readSet, func(partition ring.Partition) bool { return slices.Contains(partition.Replicas[:], member.ID) })
	})
	_, failures := s.callNodes(ctx, replicas, refreshSettingsMethod)
	if err := checkQuorums(readSet, failures, "has read it"); err != nil {
		return fmt.Errorf(message+"%w", err)
	}
	return nil
}

// callAllNodes fails unless method succeeds on every node that is expected to be running.
func callAllNodes[Request any](ctx context.Context, s *services, method transport.Method, request Request) error {
	current, err := s.readRing(ctx)
	if err != nil {
		return err
	}
	members := getServingNodes(current)
	return parallel.Runner{}.RunTasks(len(members), maxConcurrentCalls, func(index int) error {
		member := members[index]
		ctx, cancel := context.WithTimeout(ctx, erasureTimeout)
		defer cancel()
		if _, err := callPeer[struct{}](ctx, s, member.GetPeer(), method, request); err != nil {
			return fmt.Errorf("node %s: %w", member.ID, err)
		}
		return nil
	})
}

// The remaining methods implement purge.Cluster.

func (s *services) IsRequestOwner() bool { return s.compactor.IsPurgeOwner() }

func (s *services) IsTenantOwner(tenantID string) bool { return s.compactor.IsTenantOwner(tenantID) }

func (s *services) EraseRecords(ctx context.Context) error {
	return callAllNodes(ctx, s, eraseRecordsMethod, struct{}{})
}

func (s *services) PublishLevel0(ctx context.Context) error { return s.compactor.ReplaceLevel0(ctx, 0) }

func (s *services) EraseCaches(ctx context.Context, tenantIDs []string) error {
	return callAllNodes(ctx, s, eraseCacheMethod, tenantIDs)
}
