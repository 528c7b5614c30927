package backup

import (
	"context"
	"errors"
	"slices"

	"ringlog/internal/bucket"
	"ringlog/internal/ring"
)

// CheckReplicasStopped returns nil if no node has started on store, or each replica has recorded its stop.
func CheckReplicasStopped(ctx context.Context, store bucket.Bucket) error {
	_, err := readStoppedCluster(ctx, store)
	if !errors.Is(err, ErrUnflushedNode) {
		return err
	}
	state, err := ring.ReadRecoveryState(ctx, store, nil)
	if err != nil {
		return err
	}
	// The ring of a restore or a move is recovering, and has only placeholders, whose generation is 0, until a node joins.
	hasRegistered := func(node ring.Node) bool { return node.Generation > 0 }
	if state.Ring == nil || state.MayHaveRunningNode() || slices.ContainsFunc(state.Ring.Nodes, hasRegistered) {
		return errors.New("a node is running, or has not recorded its stop")
	}
	return nil
}
