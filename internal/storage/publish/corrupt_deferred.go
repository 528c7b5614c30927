package publish

import (
	"context"
	"errors"
	"maps"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// A copy of the bucket may have a level-0 object, but not its deferred sections. The object is therefore kept while one
// of those is missing or corrupt, and the section is copied from it again once an operator has restored it.

// readTenantSection returns the tenant's section of a level-0 or deferred object, or block.ErrCorrupt unless it is intact.
func (p *Publisher) readTenantSection(ctx context.Context, tenant string, info catalog.Level0Info) (merge.Section, error) {
	sections, err := merge.RecoverFooter(bucket.WithRepeatedReads(ctx), p.store.Bucket(), info.Key, info.Size)
	if err != nil {
		return merge.Section{}, err
	}
	summary, err := findTenantSection(sections, tenant, info.Key)
	if err != nil {
		return merge.Section{}, err
	}
	return p.readIntactSection(ctx, info.Key, summary)
}

// listDamagedDeferred returns the missing deferred sections of tenant, and the corrupt ones that are in candidates.
func (p *Publisher) listDamagedDeferred(ctx context.Context, tenant string, candidates catalog.Level0Set) (catalog.Level0Set, error) {
	missing, err := p.store.ListMissingSections(ctx, tenant)
	if err != nil {
		return nil, err
	}
	damaged := catalog.Level0Set{}
	maps.Copy(damaged, missing)
	if len(candidates) == 0 {
		return damaged, nil
	}
	// A section that the listing lacks counts as intact, and its source is then deleted.
	stored, err := p.store.ListDeferred(bucket.WithRepeatedReads(ctx), tenant)
	if err != nil {
		return nil, err
	}
	for _, info := range stored {
		if !candidates[info.Partition].Contains(info.ID) {
			continue
		}
		if _, err := p.readTenantSection(ctx, tenant, info); errors.Is(err, block.ErrCorrupt) {
			damaged.AddID(info.Partition, info.ID)
		} else if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return nil, err
		}
	}
	return damaged, nil
}

// RepairDeferred copies the tenant's missing deferred sections, and the corrupt ones in candidates, from the level-0 objects that
// have them intact. It returns the sections that it has found damaged, and whether it has repaired one.
func (p *Publisher) RepairDeferred(ctx context.Context, tenant string, candidates catalog.Level0Set,
) (damaged catalog.Level0Set, hasRepaired bool, err error) {
	if damaged, err = p.listDamagedDeferred(ctx, tenant, candidates); err != nil {
		return nil, false, err
	}
	for _, source := range damaged.ListSources() {
		stored, err := p.store.ListPartitionLevel0(ctx, source.Partition)
		if err != nil {
			return nil, false, err
		}
		for _, info := range stored {
			if !source.IDs.Contains(info.ID) {
				continue
			}
			section, err := p.readTenantSection(ctx, tenant, info)
			if errors.Is(err, block.ErrCorrupt) || errors.Is(err, bucket.ErrNotFound) {
				continue
			}
			if err == nil {
				err = p.uploadDeferredSection(ctx, info.Partition, info.ID, section)
			}
			if err != nil {
				return nil, false, err
			}
			hasRepaired = true
		}
	}
	return damaged, hasRepaired, nil
}

// repairAllDeferred calls RepairDeferred for every tenant, and publishes what that repairs. It returns the level-0 objects that
// must be kept, because a deferred section of theirs may be damaged.
func (p *Publisher) repairAllDeferred(ctx context.Context, published catalog.Level0Set) (catalog.Level0Set, error) {
	tenants, err := p.store.ListTenantsWithDeferrals(ctx)
	if err != nil {
		return nil, err
	}
	kept := catalog.Level0Set{}
	for _, tenant := range tenants {
		damaged, hasRepaired, err := p.RepairDeferred(ctx, tenant, published)
		if catalog.IsUnreadable(err) {
			damaged, err = p.selectUncopiedObjects(ctx, tenant, published)
		}
		if err != nil {
			return nil, err
		}
		for partition, ids := range damaged {
			kept[partition] = kept[partition].Union(ids)
		}
		if !hasRepaired {
			continue
		}
		if err := p.PublishDeferredTenant(ctx, tenant); err != nil {
			p.config.Logger.Warn("a repaired deferred section is not yet published", "tenant", tenant, "error", err)
		}
	}
	return kept, nil
}

// selectUncopiedObjects returns those of published that may have a section of tenant without a commit or an intact
// deferred copy. A corrupt version marker may name any of them as deferred.
func (p *Publisher) selectUncopiedObjects(ctx context.Context, tenant string, published catalog.Level0Set) (catalog.Level0Set, error) {
	deferred, err := p.store.ListDeferred(ctx, tenant)
	if err != nil {
		return nil, err
	}
	copied, uncopied := catalog.Level0Set{}, catalog.Level0Set{}
	if manifest, err := p.store.ReadUnverifiedManifest(ctx, tenant); err == nil {
		for partition := range published {
			copied[partition] = slices.Clone(manifest.GetSourceIDs(partition))
		}
	}
	for _, info := range deferred {
		if !published[info.Partition].Contains(info.ID) {
			continue
		}
		if _, err := p.readTenantSection(ctx, tenant, info); err == nil {
			copied.AddID(info.Partition, info.ID)
		}
	}
	return uncopied, p.store.VisitStoredLevel0(ctx, func(stored []catalog.Level0Info) error {
		for _, info := range stored {
			if !published[info.Partition].Contains(info.ID) || copied[info.Partition].Contains(info.ID) {
				continue
			}
			sections, err := merge.RecoverFooter(ctx, p.store.Bucket(), info.Key, info.Size)
			if _, absence := findTenantSection(sections, tenant, info.Key); err != nil || absence == nil {
				uncopied.AddID(info.Partition, info.ID)
			}
		}
		return nil
	})
}

// DeferObject defers the sections of a corrupt level-0 object, and adds the object to its ledger. A corrupt section then
// fails only the queries of its tenant.
func (p *Publisher) DeferObject(ctx context.Context, object model.Level0Object) error {
	err := p.environment.RunUntilError(ctx, len(object.Sections), merge.MaxParallelReads, func(ctx context.Context, index int) error {
		summary := object.Sections[index]
		stored, err := p.readIntactSection(ctx, catalog.Level0Key(object.Partition, object.ID), summary)
		if errors.Is(err, block.ErrCorrupt) {
			if isCommitted, err := p.isSectionCommitted(ctx, summary.Tenant, object); isCommitted || err != nil {
				return err
			}
			err = p.uploadUnlessDeferred(ctx, object, stored)
		} else if err == nil {
			err = p.uploadDeferredSection(ctx, object.Partition, object.ID, stored)
		}
		if err != nil {
			return err
		}
		return p.store.RecordSections(ctx, summary.Tenant, catalog.Level0Set{object.Partition: model.NewIDSet(object.ID)})
	})
	if err != nil {
		return err
	}
	return p.store.MarkPublished(ctx, object.Partition, model.NewIDSet(object.ID))
}

// isSectionCommitted reports whether the manifest of tenant proves that it covers object. A ledger does not: in a copy of the
// bucket, it may be newer than the manifest.
func (p *Publisher) isSectionCommitted(ctx context.Context, tenant string, object model.Level0Object) (bool, error) {
	manifest, err := p.store.ReadManifest(ctx, tenant)
	if catalog.IsDamage(err) {
		return false, nil
	}
	return err == nil && manifest.GetSourceIDs(object.Partition).Contains(object.ID), err
}

// uploadUnlessDeferred keeps a stored deferred object, which may have the corrupt section intact.
func (p *Publisher) uploadUnlessDeferred(ctx context.Context, object model.Level0Object, corrupt merge.Section) error {
	stored, err := p.store.ListDeferred(ctx, corrupt.Summary.Tenant)
	if err != nil || slices.ContainsFunc(stored, func(info catalog.Level0Info) bool { return info.Partition == object.Partition && info.ID == object.ID }) {
		return err
	}
	return p.uploadDeferredSection(ctx, object.Partition, object.ID, corrupt)
}
