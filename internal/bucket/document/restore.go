package document

import (
	"context"
	"slices"
	"strings"
	"time"

	"ringlog/internal/bucket"
)

// ListVersionedKeys returns the sorted keys under prefix that have a document or a version marker.
func ListVersionedKeys(ctx context.Context, store bucket.Bucket, prefix string) (keys []string, _ error) {
	for _, listedPrefix := range []string{prefix, MarkerPrefix + prefix} {
		if err := store.List(ctx, listedPrefix, func(info bucket.ObjectInfo) error {
			keys = append(keys, strings.TrimPrefix(info.Key, MarkerPrefix))
			return nil
		}); err != nil {
			return nil, err
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

// AcceptRestoredVersion marks the value that a restored bucket holds, also if the copy of its marker is newer. A document
// that is missing or corrupt stays damaged.
func (d VersionedWithPayload[Value, Payload]) AcceptRestoredVersion(ctx context.Context, now time.Time) error {
	if _, err := d.ReadAndMark(ctx, Snapshot[Value]{}); !IsDamage(err) {
		return err
	}
	state, err := d.ReadStoredState(ctx)
	if err != nil || state.Document.Version == 0 {
		return err
	}
	return d.ReplaceValue(ctx, state, d.GetReplacementVersion(state, now), state.Document.Value)
}
