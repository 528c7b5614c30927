package ruler

import (
	"context"
	"errors"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/parallel"
	"ringlog/internal/tenant"
)

// Each writer of a tenant's rules or alerts reads the object, then checks the tenant's state, and then writes conditionally.
// DeleteTenant changes each object, so a writer that was paused after its check fails, however long the pause.

var errTenantResumed = errors.New("the tenant is no longer deleted")

// DeleteTenant removes the groups and the stored alerts of tenantID while that tenant is deleted. It is idempotent.
func (r *Ruler) DeleteTenant(ctx context.Context, tenantID string) error {
	lifecycle := r.config.GetLifecycle(tenantID)
	if lifecycle.State != tenant.StateDeleted {
		return nil
	}
	request := lifecycle.DeleteRequests[0]
	rulesVersion, err := r.deleteAllGroups(ctx, tenantID, !request.IsProcessed, func() error {
		if err := r.config.RefreshSettings(ctx); err != nil || r.config.GetLifecycle(tenantID).State == tenant.StateDeleted {
			return err
		}
		return errTenantResumed
	})
	if errors.Is(err, errTenantResumed) {
		return nil
	}
	// After the request is processed, an empty version may be the next owner's. Version 1 has no predecessor.
	if err != nil || request.IsProcessed || rulesVersion <= max(request.RulesVersion, 1) || r.config.RecordRulesVersion == nil {
		return err
	}
	return r.config.RecordRulesVersion(ctx, tenantID, request.ID, rulesVersion)
}

// deleteAllGroups also replaces a damaged document and, with fencesUploads, an empty or missing one. It calls checkPrecondition
// between each read and the writes that are based on it. It returns a version of the document that is empty.
func (r *Ruler) deleteAllGroups(ctx context.Context, tenantID string, fencesUploads bool, checkPrecondition func() error) (uint64, error) {
	rules := r.getRulesDocument(tenantID)
	emptied, err := rules.Change(ctx, func(current document.Snapshot[Namespaces], _ bool) (*Namespaces, error) {
		if len(current.Value) == 0 && !fencesUploads {
			return nil, nil
		}
		return &Namespaces{}, checkPrecondition()
	})
	if document.IsDamage(err) {
		var state document.StoredState[Namespaces, struct{}]
		if state, err = rules.ReadStoredState(ctx); err == nil {
			err = checkPrecondition()
		}
		if err == nil {
			emptied.Version = rules.GetReplacementVersion(state, r.config.Clock.Now())
			err = rules.ReplaceValue(ctx, state, emptied.Version, Namespaces{})
		}
	}
	if err != nil {
		return 0, err
	}
	r.announceChange(ctx, tenantID)
	return emptied.Version, deleteAllAlerts(ctx, r.config.Bucket, tenantID, checkPrecondition)
}

func deleteAllAlerts(ctx context.Context, store bucket.Bucket, tenantID string, checkPrecondition func() error) error {
	var keys []string
	if err := store.List(ctx, catalog.FormatTenantKey(alertsPrefix, tenantID)+"/", func(info bucket.ObjectInfo) error {
		keys = append(keys, info.Key)
		return nil
	}); err != nil {
		return err
	}
	return parallel.Runner{}.RunUntilError(ctx, len(keys), maxParallelRequests, func(ctx context.Context, index int) error {
		if err := checkPrecondition(); err != nil {
			return err
		}
		return store.Delete(ctx, keys[index])
	})
}
