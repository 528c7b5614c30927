package publish

import (
	"context"
	"errors"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// DeferObject also defers corrupt sections, under keys that no backup has. Their level-0 object is therefore kept, and a
// section is copied from it again once an operator has restored it.

// readTenantSection returns the tenant's section of a level-0 or deferred object, or block.ErrCorrupt unless it is intact.
func (p *Publisher) readTenantSection(ctx context.Context, tenant string, info catalog.Level0Info) (merge.Section, error) {
	sections, err := merge.ReadFooter(ctx, p.store.Bucket(), info.Key, info.Size)
	if err != nil {
		return merge.Section{}, err
	}
	summary, err := findTenantSection(sections, tenant, info.Key)
	if err != nil {
		return merge.Section{}, err
	}
	return p.readIntactSection(ctx, info.Key, summary)
}

// listCorruptDeferred returns the corrupt deferred sections of tenant that are in candidates.
func (p *Publisher) listCorruptDeferred(ctx context.Context, tenant string, candidates catalog.Level0Set) (corrupt []catalog.Level0Info, _ error) {
	stored, err := p.store.ListDeferred(ctx, tenant)
	if err != nil {
		return nil, err
	}
	for _, info := range stored {
		if !candidates[info.Partition].Contains(info.ID) {
			continue
		}
		if _, err := p.readTenantSection(ctx, tenant, info); errors.Is(err, block.ErrCorrupt) {
			corrupt = append(corrupt, info)
		} else if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return nil, err
		}
	}
	return corrupt, nil
}

// selectObjectsToKeep returns those of published that have a corrupt deferred section.
func (p *Publisher) selectObjectsToKeep(ctx context.Context, published catalog.Level0Set) (catalog.Level0Set, error) {
	tenants, err := p.store.ListDeferredTenants(ctx)
	if err != nil {
		return nil, err
	}
	kept := catalog.Level0Set{}
	for _, tenant := range tenants {
		corrupt, err := p.listCorruptDeferred(ctx, tenant, published)
		if err != nil {
			return nil, err
		}
		for _, info := range corrupt {
			kept.AddID(info.Partition, info.ID)
		}
	}
	return kept, nil
}

// replaceCorruptDeferred copies each corrupt section in failed from its level-0 object, if that has it intact. The next
// attempt publishes it.
func (p *Publisher) replaceCorruptDeferred(ctx context.Context, tenant string, failed catalog.Level0Set) error {
	corrupt, err := p.listCorruptDeferred(ctx, tenant, failed)
	if err != nil {
		return err
	}
	for _, deferred := range corrupt {
		stored, err := p.store.ListPartitionLevel0(ctx, deferred.Partition)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(stored, func(info catalog.Level0Info) bool { return info.ID == deferred.ID })
		if index < 0 {
			continue
		}
		section, err := p.readTenantSection(ctx, tenant, stored[index])
		if err == nil {
			err = p.uploadDeferredSection(ctx, deferred.Partition, deferred.ID, section)
		}
		if err != nil && !errors.Is(err, block.ErrCorrupt) {
			return err
		}
	}
	return nil
}

// DeferObject defers the sections of a corrupt level-0 object, and adds the object to its ledger. A corrupt section then
// fails only the queries of its tenant. If the ledger lists the object already, it omits the corrupt sections: the manifests
// have them, unless they are older than the ledger.
func (p *Publisher) DeferObject(ctx context.Context, object model.Level0Object) error {
	isPublished, err := p.store.IsPublished(ctx, object.Partition, object.ID)
	if err != nil {
		return err
	}
	readSection := p.readSection
	if isPublished {
		readSection = p.readIntactSection
	}
	err = p.environment.RunUntilError(ctx, len(object.Sections), merge.MaxParallelReads, func(ctx context.Context, index int) error {
		summary := object.Sections[index]
		stored, err := readSection(ctx, catalog.Level0Key(object.Partition, object.ID), summary)
		if errors.Is(err, block.ErrCorrupt) && isPublished {
			return nil
		}
		if err != nil {
			return err
		}
		if err := p.uploadDeferredSection(ctx, object.Partition, object.ID, stored); err != nil {
			return err
		}
		return p.store.RecordSections(ctx, summary.Tenant, catalog.Level0Set{object.Partition: model.NewIDSet(object.ID)})
	})
	if err != nil {
		return err
	}
	return p.store.MarkPublished(ctx, object.Partition, model.NewIDSet(object.ID))
}
