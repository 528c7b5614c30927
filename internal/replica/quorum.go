package replica

import (
	"math/bits"
	"slices"

	"ringlog/internal/model"
)

// Vote is what a reply says about the replica that sent it.
type Vote struct {
	Rank int
	// IsReady is false until the replica has caught up (I6).
	IsReady    bool
	Generation uint64
	// Seen holds, by rank, the latest generation of each replica's node that the sender knows.
	Seen [model.ReplicaCount]uint64
	// Required holds the peers that may be in sync by a grant of the sender; see in_sync.go.
	Required RankSet `cbor:",omitzero"`
	IsInSync bool    `cbor:",omitzero"`
}

// RankSet has one bit for each rank.
type RankSet uint8

// Contains reports whether s has the bit of rank.
func (s RankSet) Contains(rank int) bool { return s&(1<<rank) != 0 }

func (s RankSet) isMajority() bool { return bits.OnesCount8(uint8(s)) >= model.QuorumSize }

// HasQuorum reports whether votes, which are from distinct ranks, are a write quorum: two valid ones whose
// required replicas have valid votes too (T17).
func HasQuorum(votes []Vote) bool {
	valid := selectValidRanks(votes)
	counted := valid
	for _, vote := range votes {
		if vote.Required&^valid != 0 {
			counted &^= 1 << vote.Rank
		}
	}
	return counted.isMajority()
}

// HasTwoValidVotes is HasQuorum without the requirements, which a read does not need.
func HasTwoValidVotes(votes []Vote) bool { return selectValidRanks(votes).isMajority() }

// FindInSyncRank returns the rank of a valid vote that is in sync, or -1.
func FindInSyncRank(votes []Vote) int {
	for _, vote := range votes {
		if vote.IsInSync && selectValidRanks(votes).Contains(vote.Rank) {
			return vote.Rank
		}
	}
	return -1
}

// selectValidRanks returns the ready replicas that no vote shows to have restarted since (T1).
func selectValidRanks(votes []Vote) (valid RankSet) {
	for _, vote := range votes {
		isSuperseded := slices.ContainsFunc(votes, func(other Vote) bool { return other.Seen[vote.Rank] > vote.Generation })
		if vote.IsReady && !isSuperseded {
			valid |= 1 << vote.Rank
		}
	}
	return valid
}

// ReadyGenerations holds, by rank, the latest generation that a reader knows to have caught up. It starts as the
// partition's creation generations.
type ReadyGenerations [model.ReplicaCount]uint64

// Observe records a vote, for reads that start later.
func (g *ReadyGenerations) Observe(vote Vote) {
	if vote.IsReady {
		g[vote.Rank] = max(g[vote.Rank], vote.Generation)
	}
}

// HasReadQuorum is HasTwoValidVotes over the replicas that were known to have caught up before the read started. Catch-up
// may move a record from the replica that is read second to the one that was read first (T4).
func (g ReadyGenerations) HasReadQuorum(votes []Vote) bool {
	votes = slices.Clone(votes)
	for i, vote := range votes {
		votes[i].IsReady = vote.IsReady && g[vote.Rank] == vote.Generation
	}
	return HasTwoValidVotes(votes)
}
