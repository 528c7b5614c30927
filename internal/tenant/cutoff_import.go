package tenant

import (
	"context"
	"errors"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

// Each manifest records its last expiries. Those are the only evidence of the expiries that precede CutoffFeature, and
// of the cutoffs of damaged settings. They become floors once: after the upgrade, and after a repair.

// cutoffStage is the progress of that import.
type cutoffStage int

const (
	// stageUnused lets expiries commit without a stored cutoff.
	stageUnused cutoffStage = iota
	// stageImporting makes each expiry record its cutoff, but refuses longer retentions.
	stageImporting
	stageComplete
)

// errImportRequired makes Registry.update call importExpiries, and try again.
var errImportRequired = errors.New("the expiries of the manifests are not imported")

// ExpiryReader returns the expiries of tenants or, with nil, of all tenants. No other expiry of theirs can commit
// afterwards without evaluating its precondition again.
type ExpiryReader func(ctx context.Context, tenants []string) (map[string][]model.Expiry, error)

// SetExpiryReader is Config.ReadExpiries for a Registry without a Store. It must precede all other calls.
func (r *Registry) SetExpiryReader(readExpiries ExpiryReader) { r.readExpiries = readExpiries }

// startCutoffs ends stageUnused, and with it the protocol of the previous release.
func (t *transaction) startCutoffs() {
	next := &t.root.Value
	next.CutoffStage = max(next.CutoffStage, stageImporting)
	next.ExpiryHold, next.PendingFence = tenantList{}, tenantList{}
}

// checkLengthening returns nil if the floors of c cover all expiries, so that a retention may be lengthened.
func (r *Registry) checkLengthening(c *registryContent) error {
	switch {
	case r.readExpiries == nil || c.root.Value.CutoffStage == stageComplete:
		return nil
	case r.lacksCutoffs(c):
		return errCutoffsInactive
	}
	return errImportRequired
}

// importExpiries reaches stageComplete. Any number of nodes may call it, and it may be interrupted at any step.
func (r *Registry) importExpiries(ctx context.Context) error {
	if err := r.importLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.importLock.Release(1)
	err := r.commitChange(ctx, func(t *transaction) error {
		t.startCutoffs()
		return nil
	})
	if err != nil || r.content.Load().root.Value.CutoffStage == stageComplete {
		return err
	}
	byTenant, err := r.readExpiries(ctx, nil)
	if err != nil {
		return status.Errorf(status.Unavailable, "read the earlier expiries from the manifests: %w", err)
	}
	return r.commitChange(ctx, func(t *transaction) error {
		if t.root.Value.CutoffStage == stageImporting {
			t.root.Value.CutoffStage = stageComplete
			t.addImportedFloors(byTenant)
		}
		return nil
	})
}

// addImportedFloors skips the expiries that a longer retention of the previous release or a reset has followed: their
// time ranges may have imported entries.
func (t *transaction) addImportedFloors(byTenant map[string][]model.Expiry) {
	now := t.registry.getCurrentTime().UnixNano()
	for tenant, expiries := range byTenant {
		minVersion := max(t.getExpiryState(tenant).MinVersion, t.root.Value.MinExpiryVersion)
		for _, expiry := range expiries {
			_, isUnknown := expiry.GetUnknownEnd()
			if !isUnknown && expiry.SettingsVersion >= minVersion && expiry.Deletion.TimeRange.Max < now {
				t.editExpiryState(tenant, func(state *expiryState) { state.addFloors(expiry.Deletion) })
			}
		}
	}
}

// restoreCutoffs gives the repaired settings t, whose suspension lengthens every retention, a floor for each expiry.
// version is the highest one that is known to have existed.
func (r *Registry) restoreCutoffs(ctx context.Context, t *transaction, damaged root, version uint64) error {
	if r.readExpiries == nil || damaged.CutoffStage == stageUnused && !r.IsFeatureActive(CutoffFeature) {
		t.root.Value.MinExpiryVersion = version + 1
		return nil
	}
	// A node that has the damaged pages in memory may expire entries until the repair commits. The settings' owner
	// imports those expiries afterwards.
	t.root.Value.CutoffStage, t.root.Value.MinExpiryVersion = stageImporting, damaged.MinExpiryVersion
	for index := range t.pages {
		for tenant := range t.pages[index].Expired {
			t.editExpiryState(tenant, func(state *expiryState) { state.IsExpiring = false })
		}
	}
	byTenant, err := r.readExpiries(ctx, nil)
	t.addImportedFloors(byTenant)
	return err
}
