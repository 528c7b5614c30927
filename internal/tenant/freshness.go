package tenant

import (
	"context"
	"errors"
	"time"

	"ringlog/internal/bucket/document"
	"ringlog/internal/status"
)

// IsCurrent reports whether lookups see every change that was committed more than PropagationTime ago. Damaged settings
// cannot change, so a copy of their newest version stays current.
func (r *Registry) IsCurrent() bool {
	refreshTime := r.refreshTime.Load()
	// Only the wall clock counts a suspension of the machine.
	return refreshTime != nil && max(time.Since(*refreshTime), time.Since(refreshTime.Round(0))) < PropagationTime
}

// EnsureCurrent refreshes the settings unless IsCurrent. Call it before the retention hides or refuses a line: an older
// copy may lack a change that lengthened the retention. The error is status.Unavailable.
func (r *Registry) EnsureCurrent(ctx context.Context) error {
	if r.IsCurrent() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, PropagationTime)
	defer cancel()
	if err := r.Refresh(ctx); err != nil && !r.IsCurrent() {
		return status.Errorf(status.Unavailable, "the request has timestamps before the retention, which this node cannot confirm: %w", err)
	}
	return nil
}

// hasNewestVersion reports whether neither the root nor the version marker, unless it is damaged, is newer than r.content,
// and the marker names no other content of that version.
func (r *Registry) hasNewestVersion(ctx context.Context) bool {
	marker, markerErr := r.readMarker(ctx)
	stored, rootErr := r.root.Read(ctx, document.Snapshot[root]{})
	hasAnswered := func(err error) bool { return err == nil || errors.Is(err, document.ErrDamaged) }
	known := r.content.Load().root
	return hasAnswered(markerErr) && hasAnswered(rootErr) && max(marker.RootVersion, stored.Version) <= known.Version && marker.checkContent(known) == nil
}
