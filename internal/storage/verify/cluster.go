package verify

import (
	"context"
	"slices"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/storage/merge"
	"ringlog/internal/tenant"
)

// Cluster holds what the caller knows of the objects that describe the cluster.
type Cluster struct {
	// KnownRing is the latest ring that the caller has seen, or nil.
	KnownRing *ring.Ring
	Settings  *tenant.Registry
	// VerifyIdentity checks the cluster ID and its binding.
	VerifyIdentity func(context.Context, bucket.Bucket) error
}

// findProblems returns one error for each of those objects that is missing, outdated or unreadable.
func (c *Cluster) findProblems(ctx context.Context, store bucket.Bucket) []error {
	problems, err := ring.Verify(ctx, store, c.KnownRing)
	problems = append(problems, err, c.Settings.Verify(ctx), c.VerifyIdentity(ctx, store), compareClusterIDs(ctx, store))
	return slices.DeleteFunc(problems, func(err error) bool { return err == nil })
}

// compareClusterIDs ignores an object that it cannot read, which the other checks report.
func compareClusterIDs(ctx context.Context, store bucket.Bucket) error {
	clusterID, _ := identity.ReadID(ctx, store)
	stored, _ := ring.ReadUnverified(ctx, store, ring.Stored{})
	if clusterID == "" || stored.Ring == nil {
		return nil
	}
	return identity.CheckRingClusterID(clusterID, stored.Ring.ClusterID)
}

// addStoppedNotices adds the level-0 objects that stop markers name to expected. It ignores an object that it cannot
// read, which findProblems reports.
func addStoppedNotices(ctx context.Context, store *catalog.Store, expected catalog.Level0Set) {
	stored, _ := ring.ReadUnverified(ctx, store.Bucket(), ring.Stored{})
	if stored.Ring == nil {
		return
	}
	partitions := stored.Ring.Partitions
	notices := make([]model.IDSet, len(partitions))
	_ = store.Environment().RunTasks(len(partitions), merge.MaxParallelReads, func(index int) (err error) {
		notices[index], err = stored.Ring.ReadStoppedNotices(ctx, store.Bucket(), partitions[index].ID)
		return err
	})
	for index, partition := range partitions {
		expected[partition.ID] = expected[partition.ID].Union(notices[index])
	}
}
