package ring

import (
	"context"

	"ringlog/internal/bucket"
)

// AdvanceVersion returns a ring whose ManifestEpoch was written after the call began. Each node that learns it reads its cached
// manifests again, because the version is a mark of every query, and ignores the copies on other nodes (T3). known is as in Read.
func AdvanceVersion(ctx context.Context, store bucket.Bucket, known Stored) (Stored, error) {
	current, err := Read(ctx, store, known)
	if err != nil || current.Ring == nil {
		// Without a ring, no query has cached a manifest.
		return current, err
	}
	for attempt := 1; ; attempt++ {
		state := current.Ring.Clone()
		state.Version++
		state.ManifestEpoch = state.Version
		written, writeErr := writeState(ctx, store, current, state)
		if writeErr == nil {
			return written, nil
		}
		if current, err = Read(ctx, store, current); err != nil || current.GetVersion() < state.Version {
			return Stored{}, writeErr
		}
		// The epoch of another writer serves as well.
		if current.Ring.ManifestEpoch >= state.ManifestEpoch {
			return current, nil
		}
		if attempt == maxConflictRetries {
			return Stored{}, writeErr
		}
	}
}
