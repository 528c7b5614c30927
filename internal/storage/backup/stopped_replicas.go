package backup

import (
	"context"
	"errors"

	"ringlog/internal/bucket"
)

// CheckReplicasStopped returns nil if no node has started on store, or each replica has recorded its stop.
func CheckReplicasStopped(ctx context.Context, store bucket.Bucket) error {
	_, err := readStoppedCluster(ctx, store)
	if errors.Is(err, ErrUnflushedNode) {
		return errors.New("a node is running, or has not recorded its stop")
	}
	return err
}
