package tenant

import (
	"context"
	"errors"

	"ringlog/internal/bucket/document"
)

// CatchUpWithBucket is Refresh, but also succeeds if the settings are damaged and this Registry has their newest version.
// Damaged settings cannot change, so that copy is current.
func (r *Registry) CatchUpWithBucket(ctx context.Context) error {
	err := r.Refresh(ctx)
	if errors.Is(err, document.ErrDamaged) && r.hasNewestVersion(ctx) {
		return nil
	}
	return err
}

// hasNewestVersion reports whether neither the root nor the version marker, unless it is damaged, is newer than r.content,
// and the marker names no other content of that version.
func (r *Registry) hasNewestVersion(ctx context.Context) bool {
	marker, markerErr := r.readMarker(ctx)
	stored, rootErr := r.root.Read(ctx, document.Snapshot[root]{})
	hasAnswered := func(err error) bool { return err == nil || errors.Is(err, document.ErrDamaged) }
	known := r.content.Load().root
	return hasAnswered(markerErr) && hasAnswered(rootErr) && max(marker.Version, stored.Version) <= known.Version && r.root.CheckHash(marker, known) == nil
}
