package ring

import (
	"context"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/version"
)

// Reset gives a copy of a bucket a rebuilt ring of the cluster clusterID. No object names a node of the original
// afterwards, so any three nodes can serve the copy, and none of them dials the original. It may be repeated.
// The ring gets clusterVersion, unless the copy records a later one.
func Reset(ctx context.Context, store bucket.Bucket, clusterID string, clusterVersion version.Cluster) error {
	recoveryState, err := ReadRecoveryStateOfCopy(ctx, store)
	if err != nil {
		return err
	}
	recoveryState.clusterVersion = max(recoveryState.clusterVersion, clusterVersion)
	obsoleteKeys := []string{LeaseKey}
	for id := range recoveryState.holders {
		obsoleteKeys = append(obsoleteKeys, registrationPrefix+string(id), positionPrefix+string(id))
	}
	clear(recoveryState.holders)
	if recoveryState.Ring != nil {
		counters := recoveryState.Ring.State
		counters.Nodes = nil
		recoveryState.Ring = &Ring{State: counters}
	}
	// The ring is written first, since the deleted objects are evidence of the partition IDs in use.
	if _, err := recoveryState.Rebuild(ctx, clusterID); err != nil {
		return err
	}
	for _, key := range obsoleteKeys {
		if err := store.Delete(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

// ReadRecoveryStateOfCopy is ReadRecoveryState for a copy that Reset will get. It first deletes the version markers of the registrations, which
// that copy does not need, and which may be corrupt.
func ReadRecoveryStateOfCopy(ctx context.Context, store bucket.Bucket) (*RecoveryState, error) {
	if err := store.List(ctx, document.MarkerPrefix+registrationPrefix, func(info bucket.ObjectInfo) error { return store.Delete(ctx, info.Key) }); err != nil {
		return nil, err
	}
	return ReadRecoveryState(ctx, store, nil)
}
