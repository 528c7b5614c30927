package tenant

import (
	"context"

	"ringlog/internal/status"
)

// ExpiryFencer returns once no expiry of a selected tenant can commit without reading the retention again.
type ExpiryFencer func(ctx context.Context, isSelected func(tenant string) bool) error

// GetVersion returns the version of the settings that lookups see.
func (r *Registry) GetVersion() uint64 { return r.content.Load().root.Version }

// fenceLengthenedRetentions calls r.fenceExpiries if a retention is longer than in an element of r.unfenced. After an
// error, the next update repeats that. The caller holds r.updateLock.
func (r *Registry) fenceLengthenedRetentions(ctx context.Context) error {
	current := r.content.Load()
	for ; len(r.unfenced) > 0; r.unfenced = r.unfenced[1:] {
		previous := r.unfenced[0]
		isLengthened := func(tenant string) bool { return current.getRetention(tenant) > previous.getRetention(tenant) }
		if r.fenceExpiries == nil || !previous.hasTenant(isLengthened) && !current.hasTenant(isLengthened) {
			continue
		}
		if err := r.fenceExpiries(ctx, isLengthened); err != nil {
			return status.Errorf(status.Unavailable, "the longer retention is stored, but a running expiry may still use the shorter one; repeat the change: %w", err)
		}
	}
	r.unfenced = nil
	return nil
}

// hasTenant reports whether isSelected holds for defaultTenantKey, or for a tenant with an override or a recorded retention.
func (c *registryContent) hasTenant(isSelected func(tenant string) bool) bool {
	for tenant := range c.getRecordedRetentions() {
		if isSelected(tenant) {
			return true
		}
	}
	for index := range c.pages {
		for tenant := range c.pages[index].Overrides {
			if isSelected(tenant) {
				return true
			}
		}
	}
	return isSelected(defaultTenantKey)
}
