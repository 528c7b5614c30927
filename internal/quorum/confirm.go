package quorum

import (
	"context"
	"slices"

	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/status"
)

// The reply of a replica that is in sync proves the content of its partition, under two conditions that it cannot know itself:
//
//   - No later process has its node ID (T31). The bucket shows that.
//   - The reader's ring is current (T29). Such a replica may be the only one that knows the next ring, so only replies that would
//     make a write quorum confirm a ring. Fewer than ring.MinShardSize partitions lag behind a writable placement (I2). So that
//     many of the write shard must confirm the ring, as they normally all do, or else the bucket. Other partitions do not show
//     that the replica was declared lost, which releases it, so its reply alone always needs the bucket.

// confirmSurvivor checks the first condition for the only response of p.
func (c *Client) confirmSurvivor(ctx context.Context, r *ring.Ring, p *ring.Partition, vote replica.Vote) error {
	node, _ := r.GetNode(p.Replicas[vote.Rank])
	node.Generation = vote.Generation
	return c.rings.CheckLatestStart(ctx, node)
}

// confirmRing checks the second condition. responses is parallel to the tenant's read set.
func (c *Client) confirmRing(ctx context.Context, r *ring.Ring, tenant string, responses [][]listResponse) error {
	_, shard := r.GetWriteShard(tenant)
	missingCount, hasSurvivor := min(ring.MinShardSize, len(shard)), false
	for index, p := range r.GetReadSet(tenant) {
		if p.IsLost() {
			return nil // checkLostPartitions has read the bucket.
		}
		if hasSurvivor = hasSurvivor || len(responses[index]) == 1; missingCount == 0 {
			continue
		}
		votes := make([]replica.Vote, 0, len(p.Replicas))
		for responseIndex := range responses[index] {
			votes = append(votes, responses[index][responseIndex].Listing.Vote)
		}
		if replica.HasQuorum(votes) && slices.Contains(shard, p) {
			missingCount--
		}
	}
	if missingCount == 0 && !hasSurvivor {
		return nil
	}
	if GetGaps(ctx).Describe() != "" {
		return nil // The answer does not claim to be complete.
	}
	return c.confirmRingInBucket(ctx, r)
}

// confirmRingInBucket returns a newerRingError unless r is the latest ring.
func (c *Client) confirmRingInBucket(ctx context.Context, r *ring.Ring) error {
	if err := c.rings.Refresh(ctx); err != nil {
		return status.Errorf(status.Unavailable, "confirm ring version %d, which has a partition without a write quorum: %w", r.Version, err)
	}
	if latest := c.rings.Current(); latest.Version > r.Version {
		return newerRingError{latest.Version}
	}
	return nil
}
