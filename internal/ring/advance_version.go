package ring

import (
	"context"

	"ringlog/internal/bucket"
)

// AdvanceVersion returns a ring whose version was written after the call began, and changes nothing else. The version is a
// mark of every query, so each node that learns it reads its cached manifests again (T3). known is as in Read.
func AdvanceVersion(ctx context.Context, store bucket.Bucket, known Stored) (Stored, error) {
	current, err := Read(ctx, store, known)
	if err != nil || current.Ring == nil {
		// Without a ring, no query has cached a manifest.
		return current, err
	}
	state := current.Ring.Clone()
	state.Version++
	written, writeErr := writeState(ctx, store, current, state)
	if writeErr == nil {
		return written, nil
	}
	// The version of another writer serves as well.
	if latest, err := Read(ctx, store, current); err == nil && latest.GetVersion() > current.GetVersion() {
		return latest, nil
	}
	return Stored{}, writeErr
}
