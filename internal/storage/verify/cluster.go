package verify

import (
	"context"
	"slices"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/ring"
	"ringlog/internal/tenant"
)

// Cluster holds what the caller knows of the objects that describe the cluster.
type Cluster struct {
	// KnownRing is the latest ring that the caller has seen, or nil.
	KnownRing *ring.Ring
	Settings  *tenant.Registry
	// VerifyIdentity checks the cluster ID and the certificate authority.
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
