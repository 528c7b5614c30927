package propagation

import (
	"context"
	"errors"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/wait"
)

// An announcement reads the ring after the commit, and reaches a quorum of each partition in it. Three conditions on a vote
// cover the partitions that this ring lacks:
//
//   - A later partition was created after the commit. So a node reads the settings in the bucket after it has learned of a
//     partition, and before it votes for it. That also covers what an earlier process of the node has acknowledged. After the
//     first such read, that of a peer under the same ring or a later one will do.
//   - An earlier partition was retired, for which a quorum of it had to know its fence (I2). So a node does not vote for a
//     partition that is fenced in all placements.
//   - A pending placement can be abandoned without the knowledge of its replicas. So a node does not vote for a partition until
//     a placement with it is writable.
//
// A replica that is in sync can stand for a quorum in the announcement and in the retirement. Votes must therefore form a write
// quorum, which includes it. Its withdrawal names a ring from after the commit, so a node goes on requiring it until it has read
// the settings under that ring.
//
// Votes have the generations that the voter's ring lists, so a process that was replaced but still runs forms no quorum
// with a peer that knows of its successor.

const verificationTimeout = 30 * time.Second

// vote is a node's version of the settings, with the partitions in whose quorums it counts.
type vote struct {
	Version    uint64                              `cbor:"1,keyasint"`
	Partitions map[model.PartitionID]partitionView `cbor:"2,keyasint,omitempty"`
	Generation uint64                              `cbor:"3,keyasint"`
}

// partitionView holds the voter's rank, and the generations that its ring lists for all ranks.
type partitionView struct {
	Rank        int                        `cbor:"1,keyasint"`
	Generations [model.ReplicaCount]uint64 `cbor:"2,keyasint"`
	Required    replica.RankSet            `cbor:"3,keyasint,omitzero"`
}

// getReplicaVote returns a vote that is not ready unless v counts for the partition id.
func (v vote) getReplicaVote(id model.PartitionID) replica.Vote {
	view, isCounted := v.Partitions[id]
	return replica.Vote{Rank: view.Rank, Required: view.Required, IsReady: isCounted, Generation: v.Generation, Seen: view.Generations}
}

func (s *Service) getRings() (latest, verified *ring.Ring) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ring, s.verifiedRing
}

func (s *Service) getVote() vote {
	// A requirement that ends after this read names a later ring than verified, so it still counts (T30).
	latest, verified := s.getRings()
	result := vote{Version: s.GetVersion(), Partitions: map[model.PartitionID]partitionView{}, Generation: s.config.Generation}
	for _, partition := range s.listOwnPartitions(latest) {
		rank := partition.GetRank(s.config.Self.ID)
		if s.hasPartition(verified, partition.ID) && !isFenced(latest, partition.ID) && !partition.Lost[rank] && !partition.IsLost() {
			result.Partitions[partition.ID] = partitionView{rank, latest.GetGenerations(partition), s.config.GetRequired(partition.ID, verified.Version)}
		}
	}
	return result
}

// listOwnPartitions returns the partitions for which an announcement under r would call this process. r may be nil.
func (s *Service) listOwnPartitions(r *ring.Ring) []ring.Partition {
	if r == nil {
		return nil
	}
	if node, _ := r.GetNode(s.config.Self.ID); node.GetPeer() != s.config.Self {
		return nil
	}
	return r.GetNodePartitions(s.config.Self.ID)
}

func (s *Service) hasPartition(r *ring.Ring, id model.PartitionID) bool {
	return slices.ContainsFunc(s.listOwnPartitions(r), func(partition ring.Partition) bool { return partition.ID == id })
}

// isFenced reports whether no placement of r accepts writes to the partition id.
func isFenced(r *ring.Ring, id model.PartitionID) bool {
	return !slices.ContainsFunc(r.Placements, func(placement ring.Placement) bool {
		return placement.Writable && placement.Number >= r.Fence && slices.Contains(placement.Partitions, id)
	})
}

// IsVerified reports whether this node has read the settings in the bucket since it became a replica of the partition id.
func (s *Service) IsVerified(id model.PartitionID) bool {
	_, verified := s.getRings()
	return s.hasPartition(verified, id)
}

// CheckReadiness fails while this node has a partition for which it has yet to read the settings.
func (s *Service) CheckReadiness() error {
	latest, verified := s.getRings()
	for _, partition := range s.listOwnPartitions(latest) {
		if !s.hasPartition(verified, partition.ID) {
			return errors.New("the node has not read the settings since the ring assigned its partitions")
		}
	}
	return nil
}

// verifyRings reads the settings in the bucket whenever this node gets a new ring, until ctx ends.
func (s *Service) verifyRings(ctx context.Context) {
	backoff := wait.Backoff{Min: 50 * time.Millisecond, Max: 2 * time.Second}
	for ctx.Err() == nil {
		if latest, verified := s.getRings(); latest == verified || len(s.listOwnPartitions(latest)) == 0 {
			backoff.Reset()
			select {
			case <-s.ringChanges:
			case <-ctx.Done():
			}
		} else if s.verifyRing(ctx) != nil { // The polls of tenant.Store report the same errors.
			wait.Sleep(ctx, backoff.NextWithJitter())
		}
	}
}

func (s *Service) verifyRing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, verificationTimeout)
	defer cancel()
	latest, verified := s.getRings()
	catchUp := attempt(s.config.Settings.CatchUpWithBucket)
	if verified != nil { // Only this process's own read follows all that an earlier one has acknowledged.
		catchUp = func(ctx context.Context) error { return s.verifyWithAnySource(ctx, latest) }
	}
	if err := catchUp(ctx); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.verifiedRing = latest
	return nil
}
