package tenant

import (
	"strings"

	"ringlog/internal/status"
)

// Before CutoffFeature, only a node of the previous release hides expired lines from a longer retention. It
// commits root.ExpiryHold, reads the manifests' expiries, and commits them as deletions (arrival_deletions.go). No
// expiry may commit during the hold.

var errCutoffsInactive = status.Errorf(status.Unimplemented, "a change that may lengthen a retention needs cluster "+
	"version %d; run 'ringlog admin finalize-upgrade', "+
	"or pass --confirm to accept that copies of expired lines may return",
	CutoffFeature.Version)

// tenantList names the tenants of a longer retention of the previous release. The zero value names none.
type tenantList struct {
	Version uint64 `json:"version"`
	// Tenant is a comma-separated list, or defaultTenantKey for all tenants.
	Tenant string `json:"tenant,omitzero"`
}

func (c *registryContent) checkNoHold(tenant string) error {
	hold := c.root.Value.ExpiryHold
	if hold.Version > 0 && (hold.Tenant == defaultTenantKey || strings.Contains(","+hold.Tenant+",", ","+tenant+",")) {
		return status.Errorf(status.Unavailable, "no line of tenant %q expires until a node of the previous release "+
			"has lengthened its retention, or the upgrade is finalized", tenant)
	}
	return nil
}

// lacksCutoffs reports whether the expiries of the settings c record no cutoffs yet.
func (r *Registry) lacksCutoffs(c *registryContent) bool {
	return r.readExpiries != nil && c.root.Value.CutoffStage == stageUnused && !r.IsFeatureActive(CutoffFeature)
}

// isLengthenedWithoutCutoffs reports whether t may lengthen the retention of tenant while before lacks cutoffs.
func (t *transaction) isLengthenedWithoutCutoffs(before *registryContent, tenant string) bool {
	return t.registry.lacksCutoffs(before) && t.getRetentionPolicy(tenant).mayExceed(before.getRetentionPolicy(tenant))
}

// acceptLateCopies lets a confirmed change lengthen the retentions of tenants without floors, so that an operator can
// undo a shorter retention, which has no cancel period yet.
func (t *transaction) acceptLateCopies(before *registryContent, tenants []string) {
	for _, tenant := range tenants {
		if !t.isLengthenedWithoutCutoffs(before, tenant) {
			continue
		}
		if tenant == defaultTenantKey {
			t.root.Value.MinExpiryVersion = t.root.Version + 1
		} else {
			t.resetCutoffs(tenant)
		}
	}
}

// admitWithoutCutoffs lets c, which has turned before into t, lengthen the retentions of new tenants without data, and
// others only if it is confirmed. A refusal by commitChange would apply to all changes of the group.
func (t *transaction) admitWithoutCutoffs(before *registryContent, c *change) error {
	for tenant := range c.Overrides {
		if c.IsConfirmed || c.IsWithoutData[tenant] && before.isNewTenant(tenant) {
			t.acceptLateCopies(before, []string{tenant})
		} else if t.isLengthenedWithoutCutoffs(before, tenant) {
			return errCutoffsInactive
		}
	}
	return nil
}

// isFileDeferred reports whether the file has a longer retention that cannot be recorded before CutoffFeature.
func (s *Store) isFileDeferred() bool {
	return s.deferredFile.Load() == s.file.Load() && !s.IsFeatureActive(CutoffFeature)
}
