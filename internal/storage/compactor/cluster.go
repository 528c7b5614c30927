package compactor

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/query/placement"
	"ringlog/internal/storage/merge"
)

// Cluster connects a Compactor to those of the other nodes. A call to a node fails once that node is unreachable, and
// is never repeated.
type Cluster interface {
	// GetOwners returns the ring's first count owners of job.
	GetOwners(job string, count int) []model.NodeID
	// IsReachable takes a result of GetOwners.
	IsReachable(node model.NodeID) bool
	// IsOutlier reports whether node is so slow that it should neither own a tenant nor write a part.
	IsOutlier(node model.NodeID) bool
	// GetPlacementNode returns the node that scans the tenant's objects with placementKey, or "" if there is none.
	GetPlacementNode(tenant string, placementKey uint64) model.NodeID
	// These methods call the method with the same name on the Compactor of node.
	RunTask(ctx context.Context, node model.NodeID, task Task) error
	RunMergePart(ctx context.Context, node model.NodeID, part merge.Part) (merge.Output, error)
	ListTenantsOfOwner(ctx context.Context, node, owner model.NodeID) ([]string, error)
	// DropNotices makes the reachable replicas drop their notices of published objects, so that queries stop reading
	// those objects.
	DropNotices(ctx context.Context)
}

const (
	// level0Job adopts and deletes level-0 objects, and tenantIndexJob lists the tenants for all nodes.
	level0Job      = "level0"
	tenantIndexJob = "tenants"

	// maxOwnerCandidates is how many of a job's owners may be unreachable before this node takes the job.
	maxOwnerCandidates = 3
	// maxBackgroundOwners is how many of a background job's owners may run it. The failure of a zone leaves one of them.
	maxBackgroundOwners = 16
	// tenantIndexRefreshCount is how often the tenants are listed in one compaction interval.
	tenantIndexRefreshCount = 3

	// bucketProbeKey is never written, because no object has bucketProbeETag.
	bucketProbeKey      = "cluster/probe"
	bucketProbeETag     = "00000000000000000000000000000000"
	bucketProbeInterval = 10 * time.Second
)

// listReachableOwners returns the reachable ones of the first count owners of job, without outliers, or else this node.
func (c *Compactor) listReachableOwners(job string, count int) (owners []model.NodeID) {
	if cluster := c.config.Cluster; cluster != nil {
		owners = slices.DeleteFunc(cluster.GetOwners(job, count), func(node model.NodeID) bool {
			return !cluster.IsReachable(node) || cluster.IsOutlier(node)
		})
	}
	if len(owners) == 0 {
		return []model.NodeID{c.config.NodeID}
	}
	return owners
}

// getReachableOwner returns the node that should run job.
func (c *Compactor) getReachableOwner(job string) model.NodeID {
	return c.listReachableOwners(job, maxOwnerCandidates)[0]
}

// ownerSelector finds the nodes that run background jobs. It calls each node at most once, because a node that was
// not used recently counts as reachable. It is not safe for concurrent use.
type ownerSelector struct {
	*Compactor
	isResponsive map[model.NodeID]bool
}

func (c *Compactor) newOwnerSelector() ownerSelector {
	return ownerSelector{c, map[model.NodeID]bool{c.config.NodeID: true}}
}

// probeBucket returns nil if the bucket has accepted a read and a write within bucketProbeInterval, or accepts them now.
func (c *Compactor) probeBucket(ctx context.Context) error {
	now := c.environment.MonotonicNow()
	if last := c.lastBucketProbe.Load(); last != nil && now.Sub(*last) < bucketProbeInterval {
		return nil
	}
	readContext := bucket.WithUnverifiedAbsence(ctx, bucketProbeKey)
	if _, _, err := c.store.Bucket().Get(readContext, bucketProbeKey, ""); err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	// A store checks the permission before the condition.
	if _, err := c.store.Bucket().PutIf(ctx, bucketProbeKey, []byte("probe"), bucketProbeETag); err != nil && !errors.Is(err, bucket.ErrConditionFailed) {
		return err
	}
	c.lastBucketProbe.Store(&now)
	return nil
}

// cutAtResponsiveNode returns owners up to and including the first one that responds, and can read and write the bucket.
func (s ownerSelector) cutAtResponsiveNode(ctx context.Context, owners []model.NodeID) []model.NodeID {
	for index, node := range owners {
		if _, isKnown := s.isResponsive[node]; !isKnown {
			s.isResponsive[node] = s.config.Cluster.IsReachable(node) && s.config.Cluster.RunTask(ctx, node, Task{IsProbe: true}) == nil
		}
		if s.isResponsive[node] {
			return owners[:index+1]
		}
	}
	return owners
}

// shouldRunJob reports whether this node is the first owner of job that responds.
func (s ownerSelector) shouldRunJob(ctx context.Context, job string) bool {
	if isFirst := s.config.IsOwner(job); isFirst || s.config.Cluster == nil {
		return isFirst
	}
	owners := s.config.Cluster.GetOwners(job, maxBackgroundOwners)
	return slices.Contains(owners, s.config.NodeID) && slices.Contains(s.cutAtResponsiveNode(ctx, owners), s.config.NodeID)
}

// listWorkers returns at least one and at most count nodes for work on tenant. The first one is its owner.
func (c *Compactor) listWorkers(tenant string, count int) []model.NodeID {
	owners := c.listReachableOwners(placement.FormatTenantJob(tenant), max(count, maxOwnerCandidates))
	return owners[:min(count, len(owners))]
}

func (c *Compactor) getPlacementNode(tenant string, placementKey uint64) (node model.NodeID, isReachable bool) {
	cluster := c.config.Cluster
	if cluster == nil {
		return c.config.NodeID, true
	}
	node = cluster.GetPlacementNode(tenant, placementKey)
	return node, node != "" && cluster.IsReachable(node) && !cluster.IsOutlier(node)
}

func (c *Compactor) runRemotePart(ctx context.Context, node model.NodeID, part merge.Part) (merge.Output, error) {
	return c.config.Cluster.RunMergePart(ctx, node, part)
}

// RunMergePart runs a part of another node's merge.
func (c *Compactor) RunMergePart(ctx context.Context, part merge.Part) (merge.Output, error) {
	return c.merger.RunPart(ctx, part)
}

// tenantIndex caches the bucket's tenants by owner, so that one node lists them instead of every node.
type tenantIndex struct {
	// lock guards the other fields, and is held while they are refreshed.
	lock           *semaphore.Weighted
	tenantsByOwner map[model.NodeID][]string
	listedAt       time.Time
}

// ListTenantsOfOwner returns the tenants that owner had to consider at the last refresh of the index. Config.Cluster must be set.
func (c *Compactor) ListTenantsOfOwner(ctx context.Context, owner model.NodeID) ([]string, error) {
	index := &c.tenantIndex
	if err := index.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer index.lock.Release(1)
	if now := c.environment.Now(); now.Sub(index.listedAt).Abs() >= c.config.CompactionInterval/tenantIndexRefreshCount {
		tenants, err := c.store.ListTenants(ctx)
		if err != nil {
			return nil, err
		}
		index.tenantsByOwner, index.listedAt = map[model.NodeID][]string{}, now
		selector := c.newOwnerSelector()
		selector.isResponsive[c.config.NodeID] = c.probeBucket(ctx) == nil
		for _, tenant := range tenants {
			// An owner that does not respond to this node keeps its tenants too, since the next owner may reach it.
			for _, node := range selector.cutAtResponsiveNode(ctx, c.config.Cluster.GetOwners(placement.FormatTenantJob(tenant), maxBackgroundOwners)) {
				index.tenantsByOwner[node] = append(index.tenantsByOwner[node], tenant)
			}
		}
	}
	return slices.Clone(index.tenantsByOwner[owner]), nil
}

// listOwnedTenants asks the owner of tenantIndexJob for this node's tenants, and lists the bucket only if that fails.
func (c *Compactor) listOwnedTenants(ctx context.Context) (tenants []string, err error) {
	cluster := c.config.Cluster
	if cluster != nil {
		tenants, err = cluster.ListTenantsOfOwner(ctx, c.getReachableOwner(tenantIndexJob), c.config.NodeID)
	}
	if cluster == nil || err != nil {
		tenants, err = c.store.ListTenants(ctx)
	}
	selector := c.newOwnerSelector()
	return slices.DeleteFunc(tenants, func(tenant string) bool { return !selector.shouldRunJob(ctx, placement.FormatTenantJob(tenant)) }), err
}
