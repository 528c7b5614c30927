package broadcast

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

var errDeclaredLost = errors.New("the replica was declared lost")

// InSyncResponse is the part of a response that lets its node stand for a quorum.
type InSyncResponse struct {
	// InSyncGenerations holds the generation of each replica that was in sync before the node began the requested work.
	InSyncGenerations map[model.PartitionID]uint64 `cbor:"2,keyasint,omitempty"`
}

// CheckQuorums returns an error that names action, unless the nodes in responses held every record that was acknowledged before
// current was read from the bucket. A partition needs two replicas, or one that is in sync and has not been superseded (T31).
// A lost replica may lack what it has voted for.
func CheckQuorums(ctx context.Context, current *ring.Ring, responses map[model.NodeID][]byte, failures map[model.NodeID]error,
	action string, checkLatestStart func(context.Context, ring.Node) error,
) error {
	for _, partition := range current.Partitions {
		var causes []error
		for rank, id := range partition.Replicas {
			if partition.Lost[rank] {
				causes = append(causes, fmt.Errorf("%s: %w", id, errDeclaredLost))
			} else if failures[id] != nil {
				causes = append(causes, fmt.Errorf("%s: %w", id, failures[id]))
			}
		}
		isSurvivor := func(id model.NodeID) bool {
			var response InSyncResponse
			if partition.IsLost() || partition.Lost[partition.GetRank(id)] || transport.Unmarshal(responses[id], &response) != nil {
				return false
			}
			member, _ := current.GetNode(id)
			member.Generation = response.InSyncGenerations[partition.ID]
			return member.Generation > 0 && checkLatestStart(ctx, member) == nil
		}
		if model.ReplicaCount-len(causes) < model.QuorumSize && !slices.ContainsFunc(partition.Replicas[:], isSurvivor) {
			return status.Errorf(status.Unavailable, "no quorum of partition %d %s: %w", partition.ID, action, errors.Join(causes...))
		}
	}
	return nil
}
