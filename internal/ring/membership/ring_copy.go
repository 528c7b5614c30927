package membership

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

// ringCopyDelay is how long a read of the bucket may take before peers are asked too. It is below pollRefreshTimeout.
const ringCopyDelay = 500 * time.Millisecond

// loadVersion obtains minVersion of the ring from the bucket, or from a peer if the bucket fails or is slow. It returns the
// error of the bucket, unless a copy has ended that read.
func (s *Service) loadVersion(ctx context.Context, minVersion uint64) error {
	readContext, cancelRead := context.WithCancel(ctx)
	var hedge sync.WaitGroup
	hedge.Go(func() {
		for wait.Sleep(readContext, ringCopyDelay) {
			if s.copyRing(readContext, minVersion) {
				cancelRead()
			}
		}
	})
	err := s.Refresh(readContext)
	isCanceled := readContext.Err() != nil
	cancelRead()
	hedge.Wait()
	if isCanceled {
		return ctx.Err()
	}
	// A bucket that lacks the version needs a repair, or is not that of the peers.
	if err != nil && !errors.Is(err, document.ErrDamaged) {
		s.copyRing(ctx, minVersion)
	}
	return err
}

// copyRing asks some peers for a newer ring, and reports whether this node then has minVersion. The first ring always comes from
// the bucket, so a copy is newer than one that was read after the registration (T5).
func (s *Service) copyRing(ctx context.Context, minVersion uint64) bool {
	current := s.Current()
	if current == nil {
		return false
	}
	peers := slices.DeleteFunc(current.GetServingNodes(), func(node ring.Node) bool {
		return node.ID == s.config.Node.ID || !s.config.Client.IsHealthy(node.GetPeer())
	})
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	for _, peer := range peers[:min(len(peers), model.ReplicaCount)] {
		if s.getVersion() >= minVersion {
			break
		}
		if stored, err := s.requestRing(ctx, peer); err != nil {
			s.config.Logger.Debug("cannot copy the ring", "peer", peer.ID, "error", err)
		} else if stored.Ring.ClusterID == current.ClusterID && stored.GetVersion() > s.getVersion() {
			s.installRing(stored)
		}
	}
	return s.getVersion() >= minVersion
}

func (s *Service) requestRing(ctx context.Context, peer ring.Node) (ring.Stored, error) {
	ctx, cancel := context.WithTimeout(ctx, rpcTimeout)
	defer cancel()
	transfer, err := transport.CallTyped[versionMessage, ring.Transfer](
		ctx, s.config.Client, peer.GetPeer(), transport.MethodCopyRing, versionMessage{s.getVersion()})
	if err != nil {
		return ring.Stored{}, err
	}
	return transfer.Import()
}

func (s *Service) handleCopyRing(_ context.Context, request versionMessage) (ring.Transfer, error) {
	stored := s.stored.Load()
	if stored.GetVersion() <= request.RingVersion {
		return ring.Transfer{}, status.Errorf(status.NotFound, "node %q has no ring after version %d", s.config.Node.ID, request.RingVersion)
	}
	return stored.Export()
}
