package node

import (
	"context"
	"errors"
	"hash/crc32"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

const (
	bucketLinkPollInterval = 2 * time.Second
	// peerBucketTimeout is far below ownBucketTimeout, so that a bucket that is slow for all nodes makes none of them unready.
	peerBucketTimeout = 1500 * time.Millisecond
	ownBucketTimeout  = 5 * time.Second
	// absentProbeName names no object, so its read shows only whether the bucket answers.
	absentProbeName = "ABSENT"
)

var errNoBucketLink = errors.New("the node cannot read the bucket, although its peers can; check its connection and its credentials")

// watchBucketLink makes the node unready while it fails the queries that its peers can answer, until ctx ends.
func (s *services) watchBucketLink(ctx context.Context) error {
	probeBucket := func(ctx context.Context, node ring.Node) error {
		_, err := transport.CallTyped[string, bool](ctx, s.client, node.GetPeer(), transport.MethodFindProbeObject, absentProbeName)
		return err
	}
	for wait.Sleep(ctx, bucketLinkPollInterval) {
		current := s.rings.Current()
		isCut := current != nil && !s.tenants.CanReadBucket() && isBucketLinkCut(ctx, current, s.identity, probeBucket)
		if wasCut := s.readiness.lacksBucketLink.Swap(isCut); isCut && !wasCut && ctx.Err() == nil {
			s.logger.Error("not ready", "reason", errNoBucketLink)
		}
	}
	return nil
}

// isBucketLinkCut reports whether a quorum of one partition can read the bucket, and self then cannot. Replicas are in different
// zones, so one zone can become unready, but two do not leave all pushes to the third. The order of the probes keeps the end of
// an outage from looking like a cut link.
func isBucketLinkCut(ctx context.Context, current *ring.Ring, self ring.Node, probeBucket func(context.Context, ring.Node) error) bool {
	canRead := func(node ring.Node, timeout time.Duration) bool {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return probeBucket(ctx, node) == nil
	}
	partitions := current.GetPlacementPartitions(current.GetWritePlacement())
	if len(partitions) == 0 {
		return false
	}
	var readerCount atomic.Int64
	var probes sync.WaitGroup
	for _, id := range partitions[crc32.ChecksumIEEE([]byte(self.ID))%uint32(len(partitions))].Replicas {
		probes.Go(func() {
			if node, found := current.GetNode(id); found && id != self.ID && canRead(node, peerBucketTimeout) {
				readerCount.Add(1)
			}
		})
	}
	probes.Wait()
	return readerCount.Load() >= model.QuorumSize && !canRead(self, ownBucketTimeout)
}
