package tenant

import (
	"context"
	"maps"
	"slices"
	"time"

	"ringlog/internal/parallel"
	"ringlog/internal/status"
)

// maxConcurrentDataChecks bounds the calls of Cluster.HasData for one change.
const maxConcurrentDataChecks = 128

// confirmedDataCheckTimeout bounds those calls for a confirmed change, for which they only avoid a cancel period.
const confirmedDataCheckTimeout = 2 * time.Second

// change is a modification of the settings as data, so that another node can commit it. It applies wholly or not at all.
type change struct {
	// Overrides are merged into those of their tenants.
	Overrides map[string]Overrides `json:"overrides,omitempty"`
	// IsConfirmed permits any shorter retention, and IsWithoutData one of each new tenant in it.
	IsConfirmed   bool            `json:"confirmed,omitzero"`
	IsWithoutData map[string]bool `json:"without_data,omitempty"`
	Tokens        []storedToken   `json:"tokens,omitempty"`
	// BaseVersion is explained in change_order.go. New tokens ignore it, since only a client that still waits gets their credentials.
	BaseVersion uint64 `json:"base_version"`
	// Expiry, if not nil, is the only member.
	Expiry *expiryRequest `json:"expiry,omitzero"`
}

func (c *change) setsRetention() bool {
	for _, overrides := range c.Overrides {
		if overrides.Retention != 0 || overrides.StreamRetention != (StreamRetention{}) {
			return true
		}
	}
	return false
}

// commitAlone commits c on this node, without other changes.
func (r *Registry) commitAlone(ctx context.Context, c *change) error {
	return r.update(ctx, func(t *transaction) error { return t.applyChange(c, r.getCurrentTime()) })
}

// mayHideLines reports whether a setting of tenant could hide its lines from Cluster.HasData.
func (c *registryContent) mayHideLines(tenant string) bool {
	_, hasLifecycle := c.pages[getPageIndex(tenant)].Lifecycles[tenant]
	overrides := c.getOverrides(tenant)
	return hasLifecycle || overrides.Retention != 0 || overrides.StreamRetention != StreamRetention{}
}

// isNewTenant reports whether tenant has neither a lifecycle nor an override.
func (c *registryContent) isNewTenant(tenant string) bool {
	return !c.mayHideLines(tenant) && c.getOverrides(tenant) == Overrides{}
}

// applyChange is idempotent. After an error, t is unchanged.
func (t *transaction) applyChange(c *change, now time.Time) error {
	for tenant, overrides := range c.Overrides {
		previous := t.getOverrides(tenant)
		if err := t.checkUnchangedSince(c.BaseVersion, tenant, previous.listDifferentKeys(previous.Merge(overrides))...); err != nil {
			return err
		}
		if previous.Merge(overrides).StreamRetention != previous.StreamRetention {
			if err := t.checkFloorLimit(tenant, now); err != nil {
				return err
			}
		}
	}
	if c.Expiry != nil {
		t.applyExpiryRequest(*c.Expiry, now)
	}
	if len(c.Overrides) > 0 {
		// The nested transaction copies the pages that it edits, so t stays intact for the comparison and after a refusal.
		nested := &transaction{registryContent: t.registryContent, registry: t.registry}
		if err := nested.admitShortening(&t.registryContent, nested.mergeOverrides(c), c.IsConfirmed); err != nil {
			return err
		}
		if err := nested.admitWithoutCutoffs(&t.registryContent, c); err != nil {
			return err
		}
		t.registryContent = nested.registryContent
		for index, isEdited := range nested.isEdited {
			t.isEdited[index] = t.isEdited[index] || isEdited
		}
	}
	for _, token := range c.Tokens {
		if _, exists := t.findToken(token.ID); !exists {
			t.editPage(getPageIndex(token.ID)).Tokens[token.ID] = token
		}
	}
	return nil
}

// mergeOverrides returns the changed tenants that may have entries, in order. It also stores empty overrides, so that
// their tenant is listed.
func (t *transaction) mergeOverrides(c *change) (protectedTenants []string) {
	before := t.registryContent
	for tenant, overrides := range c.Overrides {
		t.recordChange(tenant, overrides.listDifferentKeys(Overrides{})...)
		previous, exists := before.pages[getPageIndex(tenant)].Overrides[tenant]
		if exists && previous.Merge(overrides) == previous {
			continue
		}
		t.editPage(getPageIndex(tenant)).Overrides[tenant] = previous.Merge(overrides)
		if isExempt := c.IsWithoutData[tenant] && before.isNewTenant(tenant); !isExempt {
			protectedTenants = append(protectedTenants, tenant)
		}
	}
	slices.Sort(protectedTenants)
	return protectedTenants
}

// findTenantsWithoutData sets c.IsWithoutData for the new tenants of content whose retention c shortens or, before
// CutoffFeature, changes.
func (c *change) findTenantsWithoutData(ctx context.Context, r *Registry, hasData func(context.Context, string) (bool, error)) error {
	content, lacksCutoffs := r.content.Load(), r.lacksCutoffs(r.content.Load())
	tenants := slices.DeleteFunc(slices.Collect(maps.Keys(c.Overrides)), func(tenant string) bool {
		next := c.Overrides[tenant]
		isShortened := next.StreamRetention != (StreamRetention{}) || next.Retention != 0 && next.Retention < content.getRetention(tenant)
		return !content.isNewTenant(tenant) || !isShortened && (!lacksCutoffs || next.Retention == 0)
	})
	if c.IsConfirmed {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, confirmedDataCheckTimeout)
		defer cancel()
	}
	results := make([]bool, len(tenants))
	if err := (parallel.Runner{}).RunUntilError(ctx, len(tenants), maxConcurrentDataChecks, func(ctx context.Context, index int) (err error) {
		results[index], err = hasData(ctx, tenants[index])
		return err
	}); err != nil && c.IsConfirmed {
		return nil // The tenants get a cancel period.
	} else if err != nil {
		return status.Errorf(status.Unavailable, "cannot check whether the shorter retention deletes lines; nothing was changed: %w", err)
	}
	c.IsWithoutData = map[string]bool{}
	for index, tenant := range tenants {
		c.IsWithoutData[tenant] = !results[index]
	}
	return nil
}
