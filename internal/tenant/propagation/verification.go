package propagation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

const (
	// peerVerificationDelay is how long a read of the bucket may take before peers are asked too.
	peerVerificationDelay   = time.Second
	peerVerificationTimeout = 5 * time.Second
)

// verification states that SettingsVersion includes each change that was committed before ring version RingVersion was written.
type verification struct {
	RingVersion     uint64 `cbor:"1,keyasint"`
	SettingsVersion uint64 `cbor:"2,keyasint"`
}

func (s *Service) getVerification() (result verification) {
	if _, verified := s.getRings(); verified != nil {
		result.RingVersion = verified.Version
	}
	result.SettingsVersion = s.GetVersion() // It is read last, so it includes the result of that verification.
	return result
}

// verifyWithAnySource obtains each change that was committed before latest was written, from the bucket or from a peer.
func (s *Service) verifyWithAnySource(ctx context.Context, latest *ring.Ring) error {
	attempts := []attempt{
		func(ctx context.Context) error { return retryUntilDone(ctx, s.config.Settings.CatchUpWithBucket) },
		func(ctx context.Context) error {
			return retryUntilDone(ctx, func(ctx context.Context) error { return s.verifyWithPeers(ctx, latest) })
		},
	}
	return runHedged(ctx, slices.Values(attempts), 1, peerVerificationDelay)
}

func (s *Service) verifyWithPeers(ctx context.Context, latest *ring.Ring) error {
	var peers []model.Peer
	var attempts []attempt
	for _, partition := range s.listOwnPartitions(latest) {
		for _, id := range partition.Replicas {
			node, _ := latest.GetNode(id)
			peer := node.GetPeer()
			if id != s.config.Self.ID && !slices.Contains(peers, peer) && s.network.IsHealthy(peer) {
				peers = append(peers, peer)
				attempts = append(attempts, func(ctx context.Context) error { return s.verifyWithPeer(ctx, peer, latest.Version) })
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, peerVerificationTimeout)
	defer cancel()
	return runHedged(ctx, slices.Values(attempts), 1, sourceHedgeDelay)
}

func (s *Service) verifyWithPeer(ctx context.Context, peer model.Peer, ringVersion uint64) error {
	reply, err := s.network.requestVerification(ctx, peer)
	if err != nil {
		return err
	}
	if reply.RingVersion < ringVersion {
		return fmt.Errorf("node %s has verified ring version %d, expected at least %d", peer.ID, reply.RingVersion, ringVersion)
	}
	return s.loadVersion(reply.SettingsVersion, func() error { return s.importCopy(ctx, peer) })
}
