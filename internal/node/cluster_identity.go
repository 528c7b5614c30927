package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
)

// findProbeMethod takes the name of a probe object, and reports whether the receiver's bucket has it.
var findProbeMethod = transport.Method{ID: 630, Class: transport.ClassControl}

const findProbeTimeout = time.Second

func (s *services) loadClusterIdentity(ctx context.Context) (err error) {
	diskClusterID := ""
	if s.disk != nil {
		diskClusterID = s.disk.GetIdentity().ClusterID
	}
	s.cluster, err = identity.Load(ctx, s.bucket, diskClusterID)
	return err
}

// checkDirectoryBucket fails if the data directory has run on another copy of the bucket, as after a move and a start
// with the former --bucket. Both copies have the cluster ID that the directory records.
func (n *node) checkDirectoryBucket(ctx context.Context, s *services) error {
	if s.disk == nil {
		return nil
	}
	holder, err := ring.ReadHolder(ctx, s.bucket, s.identity.ID)
	recorded := s.disk.GetIdentity()
	if err != nil || !recorded.HasRunOnOtherBucket(s.cluster.GetRPCName(), holder.Node.Generation, holder.StartToken) {
		return err
	}
	return fmt.Errorf("%w: data directory %s has run on another copy of this bucket, as cluster %s instead of %s; correct --bucket if it "+
		"names the location before a move; otherwise keep the directory and that copy, and start with an empty directory while the node's peers are running",
		errIDConflict, n.config.DataDirectory, recorded.RPCName, s.cluster.GetRPCName())
}

// checkPeersShareBucket fails if a running node of the ring uses another bucket. It finds the copy that has the URL of
// its original, as when a host name resolves to another store in another network.
func (s *services) checkPeersShareBucket(ctx context.Context) error {
	stored, err := ring.ReadUnverified(ctx, s.bucket, ring.Stored{})
	if err != nil || stored.Ring == nil {
		return err
	}
	if err := identity.CheckRingClusterID(s.cluster.ID, stored.Ring.ClusterID); err != nil {
		return err
	}
	peers := slices.DeleteFunc(stored.Ring.GetServingNodes(), func(peer ring.Node) bool { return peer.ID == s.identity.ID })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	peers = peers[:min(len(peers), model.ReplicaCount)]
	conflicts := make([]error, len(peers))
	err = s.bucket.WithProbe(ctx, func(probeName string) {
		ctx, cancel := context.WithTimeout(ctx, findProbeTimeout)
		defer cancel()
		var calls sync.WaitGroup
		for index, peer := range peers {
			calls.Go(func() {
				hasProbe, err := transport.CallTyped[string, bool](ctx, s.client, peer.GetPeer(), findProbeMethod, probeName)
				if err == nil && !hasProbe {
					conflicts[index] = fmt.Errorf("%w: node %s at %s runs on another copy of it; if this is the copy, run `ringlog admin restore --force` on it",
						bucket.ErrUnsafe, peer.ID, peer.RPCAddress)
				}
			})
		}
		calls.Wait()
	})
	return errors.Join(append(conflicts, err)...)
}
