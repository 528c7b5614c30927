package tenant

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"ringlog/internal/status"
	"ringlog/internal/wait"
)

// The delay after a failed background fence doubles within these bounds, since a fence may rewrite every manifest.
const minFenceRetryDelay, maxFenceRetryDelay = time.Second, 10 * time.Minute

// maxFenceListBytes bounds pendingFence.Tenant, and so the root. A fence of more tenants covers all, which rewrites every manifest.
const maxFenceListBytes = 16 << 10

// ExpiryFencer succeeds once no expiry of a selected tenant can commit without reading the retention again, and no obsolete
// object holds an entry that has expired. With an error too, it returns the tenants for which that holds.
type ExpiryFencer func(ctx context.Context, isSelected func(tenant string) bool) (finishedTenants []string, err error)

// pendingFence is committed with a longer retention, and removed after the ExpiryFencer has succeeded. Any node can
// therefore finish the fence. The zero value means that none is pending.
type pendingFence struct {
	// Version is that of the last root that has lengthened a retention.
	Version uint64 `json:"version"`
	// Tenant is a comma-separated list, or defaultTenantKey if the fence covers all tenants.
	Tenant string `json:"tenant,omitzero"`
}

func (f pendingFence) coversTenant(tenant string) bool {
	return f.Version > 0 && (f.Tenant == defaultTenantKey || strings.Contains(","+f.Tenant+",", ","+tenant+","))
}

// getTenants returns the tenants that f covers.
func (f pendingFence) getTenants() tenantSet {
	tenants := tenantSet{defaultTenantKey: false}
	for tenant := range strings.SplitSeq(f.Tenant, ",") {
		tenants[tenant] = f.Version > 0
	}
	return tenants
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
		switch {
		case f.coversTenant(tenant):
		case f.Version == 0:
			f.Tenant = tenant
		case tenant == defaultTenantKey || len(f.Tenant)+len(tenant) >= maxFenceListBytes:
			f.Tenant = defaultTenantKey
		default:
			f.Tenant += "," + tenant
		}
		f.Version = version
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

// listAffectedTenants returns the tenants whose retention t may change otherwise than the default one. It may repeat some.
func (t *transaction) listAffectedTenants(previous *registryContent) (tenants []string) {
	if t.isEdited[retentionPageIndex] || t.root.Value.Suspension != previous.root.Value.Suspension {
		return slices.Concat(previous.listRetentionKeys(), t.listRetentionKeys())
	}
	appendChanged := func(first, second map[string]Overrides) {
		for tenant, overrides := range first {
			if second[tenant] != overrides {
				tenants = append(tenants, tenant)
			}
		}
	}
	for index, isEdited := range t.isEdited {
		if isEdited {
			appendChanged(previous.pages[index].Overrides, t.pages[index].Overrides)
			appendChanged(t.pages[index].Overrides, previous.pages[index].Overrides)
		}
	}
	return tenants
}

// finishFence runs the pending fence for tenants or, with defaultTenantKey, for all that it covers. It does not hold
// r.updateLock meanwhile.
func (r *Registry) finishFence(ctx context.Context, tenants ...string) error {
	return r.runFence(ctx, r.getPendingFence(), tenants, map[string]bool{})
}

// runFence is finishFence for pending. It skips the tenants in isFinished, and adds those that it finishes.
func (r *Registry) runFence(ctx context.Context, pending pendingFence, tenants []string, isFinished map[string]bool) error {
	covered, selected := pending.getTenants(), tenantSet{defaultTenantKey: false}
	for _, tenant := range tenants {
		if tenant == defaultTenantKey {
			maps.Copy(selected, covered)
		} else if covered.containsTenant(tenant) {
			selected[tenant] = true
		}
	}
	if r.fenceExpiries == nil || len(selected) == 1 && !selected[defaultTenantKey] {
		return nil
	}
	finishedTenants, err := r.fenceExpiries(ctx, func(tenant string) bool { return selected.containsTenant(tenant) && !isFinished[tenant] })
	for _, tenant := range finishedTenants {
		isFinished[tenant] = true
	}
	if err != nil {
		return status.Errorf(status.Unavailable, "the change is stored, but a longer retention is unfinished: a running expiry may still use "+
			"the shorter one, and a rebuild may return expired lines; repeat the change: %w", err)
	}
	if !maps.Equal(selected, covered) {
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
	// backoff, retryTime and isFinished apply only to the fence with failedVersion. A fence makes a tenant's merges start again, so
	// the retries for one damaged manifest must omit the other tenants.
	var isFinished map[string]bool
	var failedVersion uint64
	backoff := wait.Backoff{Min: minFenceRetryDelay, Max: maxFenceRetryDelay}
	var retryTime time.Time
	for wait.Sleep(ctx, recordInterval) {
		pending := s.getPendingFence()
		version := pending.Version
		if version != failedVersion {
			backoff.Reset()
			retryTime, isFinished = time.Time{}, map[string]bool{}
		}
		if version == 0 || time.Now().Before(retryTime) || version != s.lengthenedVersion.Load() && !cluster.IsSettingsOwner() {
			continue
		}
		if err := s.runFence(ctx, pending, []string{defaultTenantKey}, isFinished); err != nil && ctx.Err() == nil {
			s.reportReloadError("bucket", err)
			failedVersion, retryTime = version, time.Now().Add(backoff.Next())
		}
	}
}
