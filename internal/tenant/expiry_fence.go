package tenant

import (
	"context"
	"maps"
	"slices"
	"time"

	"ringlog/internal/status"
	"ringlog/internal/wait"
)

// The delay after a failed background fence doubles within these bounds, since a fence may rewrite every manifest.
const minFenceRetryDelay, maxFenceRetryDelay = time.Second, 10 * time.Minute

// ExpiryFencer returns once no expiry of a selected tenant can commit without reading the retention again.
type ExpiryFencer func(ctx context.Context, isSelected func(tenant string) bool) error

// pendingFence is committed with a longer retention, and removed after the ExpiryFencer has succeeded. Any node can
// therefore finish the fence. The zero value means that none is pending.
type pendingFence struct {
	// Version is that of the last root that has lengthened a retention.
	Version uint64 `json:"version"`
	// Tenant is defaultTenantKey if the fence covers all tenants.
	Tenant string `json:"tenant,omitzero"`
}

func (f pendingFence) coversTenant(tenant string) bool {
	return f.Version > 0 && (f.Tenant == defaultTenantKey || f.Tenant == tenant)
}

// GetVersion returns the version of the settings that lookups see.
func (r *Registry) GetVersion() uint64 { return r.content.Load().root.Version }

func (r *Registry) getPendingFence() pendingFence { return r.content.Load().root.Value.PendingFence }

// addPendingFence extends the pending fence to each tenant whose retention is longer in t than in previous. It reports
// whether there is one.
func (t *transaction) addPendingFence(previous *registryContent) (isLengthened bool) {
	fence := &t.root.Value.PendingFence
	for _, tenant := range slices.Concat(previous.listRetentionKeys(), t.listRetentionKeys()) {
		if t.getRetention(tenant) <= previous.getRetention(tenant) {
			continue
		}
		if fence.Version > 0 && fence.Tenant != tenant {
			tenant = defaultTenantKey
		}
		*fence, isLengthened = pendingFence{Version: t.root.Version + 1, Tenant: tenant}, true
	}
	return isLengthened
}

// listRetentionKeys returns defaultTenantKey, and the tenants with an override or a recorded retention.
func (c *registryContent) listRetentionKeys() []string {
	keys := slices.AppendSeq([]string{defaultTenantKey}, maps.Keys(c.getRecordedRetentions()))
	for index := range c.pages {
		keys = slices.AppendSeq(keys, maps.Keys(c.pages[index].Overrides))
	}
	return keys
}

// finishFence runs the pending fence for tenant or, with defaultTenantKey, for all that it covers. It does not hold
// r.updateLock meanwhile.
func (r *Registry) finishFence(ctx context.Context, tenant string) error {
	pending := r.getPendingFence()
	selected := pending
	if tenant != defaultTenantKey {
		selected.Tenant = tenant
	}
	if r.fenceExpiries == nil || !pending.coversTenant(selected.Tenant) {
		return nil
	}
	if err := r.fenceExpiries(ctx, selected.coversTenant); err != nil {
		return status.Errorf(status.Unavailable, "the longer retention is stored, but a running expiry may still use the shorter one; repeat the change: %w", err)
	}
	if selected != pending {
		return nil
	}
	return r.update(ctx, func(t *transaction) error {
		if t.root.Value.PendingFence == pending {
			t.root.Value.PendingFence = pendingFence{}
		}
		return nil
	})
}

// runFencer finishes each pending fence that this node has committed and, on the settings' owner, every other one.
func (s *Store) runFencer(ctx context.Context, cluster Cluster) {
	// delay and retryTime apply only to the fence with failedVersion.
	var failedVersion uint64
	var delay time.Duration
	var retryTime time.Time
	for wait.Sleep(ctx, recordInterval) {
		version := s.getPendingFence().Version
		if version != failedVersion {
			delay, retryTime = 0, time.Time{}
		}
		if version == 0 || time.Now().Before(retryTime) || version != s.lengthenedVersion.Load() && !cluster.IsSettingsOwner() {
			continue
		}
		if err := s.finishFence(ctx, defaultTenantKey); err != nil && ctx.Err() == nil {
			s.reportReloadError("bucket", err)
			delay = min(max(2*delay, minFenceRetryDelay), maxFenceRetryDelay)
			failedVersion, retryTime = version, time.Now().Add(delay)
		}
	}
}
