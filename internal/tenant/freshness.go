package tenant

import (
	"context"
	"time"

	"ringlog/internal/status"
)

// IsCurrent reports whether lookups see every change that was committed more than PropagationTime ago.
func (r *Registry) IsCurrent() bool {
	refreshTime := r.refreshTime.Load()
	return refreshTime != nil && time.Since(*refreshTime) < PropagationTime
}

// EnsureCurrent refreshes the settings unless IsCurrent. Call it before the retention hides or refuses a line: an older
// copy may lack a change that lengthened the retention. The error is status.Unavailable.
func (r *Registry) EnsureCurrent(ctx context.Context) error {
	if r.IsCurrent() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, PropagationTime)
	defer cancel()
	if err := r.Refresh(ctx); err != nil {
		return status.Errorf(status.Unavailable, "the request has timestamps before the retention, which this node cannot confirm: %w", err)
	}
	return nil
}
