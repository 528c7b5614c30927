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
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/membership"
	"ringlog/internal/transport"
)

const findProbeTimeout = time.Second

func (s *services) loadClusterIdentity(ctx context.Context) (err error) {
	diskClusterID := ""
	if s.disk != nil {
		diskClusterID = s.disk.GetIdentity().ClusterID
	}
	s.cluster, err = identity.Load(ctx, s.bucket, diskClusterID)
	return err
}

// checkNotMoved follows the registration. `admin move` marks the bucket, and then reads the registrations, so one of the
// two always sees the other.
func (s *services) checkNotMoved(ctx context.Context) error {
	return identity.CheckNotMoved(ctx, s.bucket)
}

// checkDirectoryBucket fails if the data directory has run on another copy of the bucket, as after a move and a start
// with the former --bucket. Both copies have the cluster ID that the directory records.
func (n *node) checkDirectoryBucket(ctx context.Context, s *services) error {
	if s.disk == nil {
		return nil
	}
	holder, err := ring.ReadHolder(ctx, s.bucket, s.identity.ID)
	recorded := s.disk.GetIdentity()
	if err != nil || recorded.RPCName == "" || recorded.RPCName == s.cluster.GetRPCName() {
		return err
	}
	if !recorded.HasRunOnOtherBucket(s.cluster.GetRPCName(), holder.Node.Generation, holder.StartToken) {
		return n.checkMoveIsComplete(ctx, s)
	}
	return fmt.Errorf("%w: data directory %s has run on another copy of this bucket, as cluster %s instead of %s; correct --bucket if it "+
		"names the location before a move; otherwise keep the directory and that copy, and start with an empty directory while the node's peers are running",
		membership.ErrIDConflict, n.config.DataDirectory, recorded.RPCName, s.cluster.GetRPCName())
}

// checkMoveIsComplete fails if the bucket lacks a publication that the data directory records, because it was copied
// before the node stopped. The replicas have dropped the notices of those objects, so no query would miss their lines.
// It matters only if an operator has confirmed `admin rebind` on a copy.
func (n *node) checkMoveIsComplete(ctx context.Context, s *services) error {
	noticesByPartition, err := s.disk.ReadLastPublishedNotices()
	if err != nil {
		return err
	}
	store := catalog.NewStore(catalog.Config{Bucket: s.bucket})
	for partition, notices := range noticesByPartition {
		missing, err := store.FindMissingPublications(ctx, partition, notices)
		if catalog.IsDamage(err) {
			continue // Its repair needs a running node, and the node's own reads report the damage.
		}
		if err != nil {
			return err
		}
		for id := range missing.All() {
			return fmt.Errorf("%w: data directory %s records the publication of object %s, which this bucket lacks, so it was copied before "+
				"the node stopped; other nodes may have accepted pushes on this bucket, so stop all nodes with SIGTERM, and keep it and their directories: "+
				"'ringlog admin restore --salvage' on a copy of it recovers those lines (see docs/backup.md)",
				membership.ErrIDConflict, n.config.DataDirectory, catalog.Level0Key(partition, id))
		}
	}
	return nil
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
	client := newAnonymousClient(s.cluster.GetRPCName(), peers...)
	defer client.Close()
	conflicts := make([]error, len(peers))
	err = s.bucket.WithProbe(ctx, func(probeName string) {
		ctx, cancel := context.WithTimeout(ctx, findProbeTimeout)
		defer cancel()
		var calls sync.WaitGroup
		for index, peer := range peers {
			calls.Go(func() {
				hasProbe, err := transport.CallTyped[string, bool](ctx, client, peer.GetPeer(), transport.MethodFindProbeObject, probeName)
				if err == nil && !hasProbe {
					conflicts[index] = fmt.Errorf("%w: node %s at %s runs on another copy of it; if this is the copy, run `ringlog admin restore --salvage --force` on it",
						bucket.ErrUnsafe, peer.ID, peer.RPCAddress)
				}
			})
		}
		calls.Wait()
	})
	return errors.Join(append(conflicts, err)...)
}
