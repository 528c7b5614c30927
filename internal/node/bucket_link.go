package node

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"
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
	// endpointsPollInterval applies while the link works and the bucket has several endpoints, since each poll reads
	// from all of them.
	endpointsPollInterval = 8 * time.Second
	// peerBucketTimeout is far below ownBucketTimeout, so that a bucket that is slow for all nodes makes none of them unready.
	peerBucketTimeout = 1500 * time.Millisecond
	ownBucketTimeout  = 5 * time.Second
	// Each peer must pass peerProbeCount consecutive probes, and the node must fail ownProbeCount concurrent ones. A bucket that fails
	// a fraction of all requests hardly ever causes both.
	peerProbeCount = 4
	ownProbeCount  = 12
	// absentProbeName names no object, so its read shows only whether the bucket answers.
	absentProbeName = "ABSENT"
	// allEndpointsProbeName names none either, but its read needs an answer of every endpoint, and not just of one.
	allEndpointsProbeName = "ALLENDPOINTS"
)

var errNoBucketLink = errors.New("the node cannot read the bucket, although its peers can; check its connection and its credentials")

// watchBucketLink makes the node unready while it fails the queries that its peers can answer, until ctx ends.
func (s *services) watchBucketLink(ctx context.Context) error {
	for pollTime := time.Now(); wait.Sleep(ctx, bucketLinkPollInterval); {
		if s.tenants.CanReadBucket() && !s.readiness.lacksBucketLink.Load() &&
			time.Since(pollTime) < endpointsPollInterval {
			continue
		}
		pollTime = time.Now()
		isCut := s.lacksBucketLink(ctx, s.listServingNodes(), s.tenants.CanReadBucket())
		if wasCut := s.readiness.lacksBucketLink.Swap(isCut); isCut && !wasCut && ctx.Err() == nil {
			s.logger.Error("not ready", "reason", errNoBucketLink)
		}
	}
	return nil
}

// lacksBucketLink compares this node with members. canReadSettings says nothing about the endpoints that hold no settings.
func (s *services) lacksBucketLink(ctx context.Context, members []ring.Node, canReadSettings bool) bool {
	probeName := absentProbeName
	if s.bucket.CountEndpoints() > 1 {
		probeName = allEndpointsProbeName
	}
	probeBucket := func(ctx context.Context, node ring.Node) error {
		_, err := transport.CallTyped[string, bool](ctx, s.client, node.GetPeer(), transport.MethodFindProbeObject, probeName)
		return err
	}
	if canReadSettings {
		ctx, cancel := context.WithTimeout(ctx, ownBucketTimeout)
		defer cancel()
		if probeName != allEndpointsProbeName || s.bucket.CheckEndpoints(ctx, probeName) == nil {
			return false
		}
	}
	return isBucketLinkCut(ctx, selectProbedNodes(members, s.identity, s.client.IsHealthy), s.identity, probeBucket)
}

func (s *services) readProbeObject(ctx context.Context, probeName string) (hasProbe bool, _ error) {
	if probeName == allEndpointsProbeName {
		return false, s.bucket.CheckEndpoints(ctx, probeName)
	}
	return s.bucket.HasProbe(ctx, probeName)
}

// selectProbedNodes returns up to model.ReplicaCount nodes of members, in different zones if possible. They have the roles of self,
// since a load balancer may have no other backends; RoleCompactor serves no client, and is ignored. Within a zone, a healthy node is
// preferred, and self comes last.
func selectProbedNodes(members []ring.Node, self ring.Node, isHealthy func(model.Peer) bool) []ring.Node {
	var healthy, unhealthy []ring.Node
	offset := int(crc32.ChecksumIEEE([]byte(self.ID)) % uint32(max(len(members), 1)))
	for _, node := range slices.Concat(members[offset:], members[:offset]) {
		switch {
		case node.ID == self.ID || node.Roles&^ring.RoleCompactor != self.Roles&^ring.RoleCompactor:
		case isHealthy(node.GetPeer()):
			healthy = append(healthy, node)
		default:
			unhealthy = append(unhealthy, node)
		}
	}
	var selected, others []ring.Node
	for _, node := range slices.Concat(healthy, unhealthy, []ring.Node{self}) {
		if slices.ContainsFunc(selected, func(earlier ring.Node) bool { return earlier.Zone == node.Zone }) {
			others = append(others, node)
		} else {
			selected = append(selected, node)
		}
	}
	selected = append(selected, others...)
	return selected[:min(len(selected), model.ReplicaCount)]
}

// isBucketLinkCut reports whether a quorum of probedNodes, or the other one of two, can read the bucket, and self then cannot. One
// zone can therefore become unready, but two do not leave all pushes to the third. The order of the probes keeps the end of an outage
// from looking like a cut link.
func isBucketLinkCut(ctx context.Context, probedNodes []ring.Node, self ring.Node, probeBucket func(context.Context, ring.Node) error) bool {
	var readerCount atomic.Int64
	var probes sync.WaitGroup
	for _, node := range probedNodes {
		if node.ID == self.ID {
			continue
		}
		probes.Go(func() {
			for range peerProbeCount {
				ctx, cancel := context.WithTimeout(ctx, peerBucketTimeout)
				err := probeBucket(ctx, node)
				if cancel(); err != nil {
					return
				}
			}
			readerCount.Add(1)
		})
	}
	probes.Wait()
	if count := int(readerCount.Load()); count == 0 || count < min(model.QuorumSize, len(probedNodes)-1) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, ownBucketTimeout)
	defer cancel()
	var canRead atomic.Bool
	for range ownProbeCount {
		probes.Go(func() {
			if probeBucket(ctx, self) == nil {
				canRead.Store(true)
				cancel()
			}
		})
	}
	probes.Wait()
	return !canRead.Load()
}
