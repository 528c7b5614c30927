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

// ExpiryFencer succeeds once no expiry of a selected tenant can commit without reading the retention again, and no obsolete
// object holds an entry that has expired. With an error too, it returns the tenants for which that holds.
type ExpiryFencer func(ctx context.Context, isSelected func(tenant string) bool) (finishedTenants []string, err error)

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

// addTenants returns the fence of version that covers tenants, which is not empty, and those of f.
func (f pendingFence) addTenants(tenants tenantSet, version uint64) pendingFence {
	for tenant, isMember := range tenants {
		if !isMember {
			continue
		}
		if f.Version > 0 && f.Tenant != tenant {
			tenant = defaultTenantKey
		}
		f = pendingFence{Version: version, Tenant: tenant}
	}
	return f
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
	return r.runFence(ctx, r.getPendingFence(), tenant, map[string]bool{})
}

// runFence is finishFence for pending. It skips the tenants in isFinished, and adds those that it finishes.
func (r *Registry) runFence(ctx context.Context, pending pendingFence, tenant string, isFinished map[string]bool) error {
	selected := pending
	if tenant != defaultTenantKey {
		selected.Tenant = tenant
	}
	if r.fenceExpiries == nil || !pending.coversTenant(selected.Tenant) {
		return nil
	}
	finishedTenants, err := r.fenceExpiries(ctx, func(tenant string) bool { return selected.coversTenant(tenant) && !isFinished[tenant] })
	for _, tenant := range finishedTenants {
		isFinished[tenant] = true
	}
	if err != nil {
		return status.Errorf(status.Unavailable, "the change is stored, but a longer retention is unfinished: a running expiry may still use "+
			"the shorter one, and a rebuild may return expired lines; repeat the change: %w", err)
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
	// delay, retryTime and isFinished apply only to the fence with failedVersion. A fence makes a tenant's merges start again, so
	// the retries for one damaged manifest must omit the other tenants.
	var isFinished map[string]bool
	var failedVersion uint64
	var delay time.Duration
	var retryTime time.Time
	for wait.Sleep(ctx, recordInterval) {
		pending := s.getPendingFence()
		version := pending.Version
		if version != failedVersion {
			delay, retryTime, isFinished = 0, time.Time{}, map[string]bool{}
		}
		if version == 0 || time.Now().Before(retryTime) || version != s.lengthenedVersion.Load() && !cluster.IsSettingsOwner() {
			continue
		}
		if err := s.runFence(ctx, pending, defaultTenantKey, isFinished); err != nil && ctx.Err() == nil {
			s.reportReloadError("bucket", err)
			delay = min(max(2*delay, minFenceRetryDelay), maxFenceRetryDelay)
			failedVersion, retryTime = version, time.Now().Add(delay)
		}
	}
}
