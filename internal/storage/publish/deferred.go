package publish

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
	"ringlog/internal/storage/merge"
)

// This file writes and publishes deferred sections; see catalog/deferred.go.

// deferOrFail defers the sections of one tenant if cause is damage of its manifest, and records the others as failed.
func (p *publication) deferOrFail(ctx context.Context, sections []*level0Section, cause error) {
	if p.isDeferred || !catalog.IsDamage(cause) {
		p.recordFailure(sections, cause)
		return
	}
	var copied []*level0Section
	for _, source := range sections {
		if err := p.copySection(ctx, source); err != nil {
			p.recordFailure([]*level0Section{source}, errors.Join(cause, err))
		} else {
			copied = append(copied, source)
		}
	}
	if len(copied) == 0 {
		return
	}
	tenant := sections[0].Summary.Tenant
	if err := p.store.RecordSections(ctx, tenant, collectSources(copied)); err != nil {
		p.recordFailure(copied, errors.Join(cause, err))
		return
	}
	p.config.Logger.Warn("a tenant's flushed lines are deferred until its manifest is repaired", "tenant", tenant, "error", cause)
}

// copySection uploads a deferred section, unless source is damaged.
func (p *publication) copySection(ctx context.Context, source *level0Section) error {
	// The prefetch of another tenant may be writing source.Data.
	stored, err := p.readIntactSection(ctx, source.Key, source.Summary)
	if err != nil {
		return err
	}
	return p.uploadDeferredSection(ctx, source.partition, source.id, stored)
}

// readIntactSection is readSection, and decodes every entry.
func (p *Publisher) readIntactSection(ctx context.Context, key string, summary model.Section) (merge.Section, error) {
	stored, err := p.readSection(ctx, key, summary)
	if err == nil {
		_, err = merge.CountEntries(ctx, p.store, []merge.Input{{stored}}, model.AllTime)
	}
	return stored, err
}

// readSection returns a section for a copy, which also has the bytes that decoding its entries does not verify.
func (p *Publisher) readSection(ctx context.Context, key string, summary model.Section) (merge.Section, error) {
	stored := merge.Section{Key: key, Summary: summary, Data: make([]byte, summary.Length)}
	return stored, p.store.Bucket().ReadRange(bucket.WithRepeatedReads(ctx), key, summary.Offset, stored.Data)
}

func (p *Publisher) uploadDeferredSection(ctx context.Context, partition model.PartitionID, id model.ID, stored merge.Section) error {
	key := catalog.DeferredKey(stored.Summary.Tenant, partition, id)
	return p.store.Bucket().Put(ctx, key, block.AppendSectionFooter(stored.Data, stored.Summary))
}

func findTenantSection(sections []model.Section, tenant, key string) (model.Section, error) {
	index := slices.IndexFunc(sections, func(summary model.Section) bool { return summary.Tenant == tenant })
	if index < 0 {
		return model.Section{}, fmt.Errorf("object %s: %w: it has no section of tenant %q", key, block.ErrCorrupt, tenant)
	}
	return sections[index], nil
}

// PublishDeferred publishes the deferred sections of every tenant. It fails for a manifest that is still damaged.
func (p *Publisher) PublishDeferred(ctx context.Context) error {
	tenants, err := p.store.ListDeferredTenants(ctx)
	return errors.Join(err, p.environment.RunTasks(len(tenants), maxParallelGroups, func(index int) error {
		return p.PublishDeferredTenant(ctx, tenants[index])
	}))
}

// PublishDeferredTenant commits the deferred sections of tenant, lets its queries resume, and schedules the deletion of
// the sections.
func (p *Publisher) PublishDeferredTenant(ctx context.Context, tenant string) error {
	manifest, err := p.store.ReadManifest(ctx, tenant)
	if err != nil {
		return fmt.Errorf("publish the deferred sections of tenant %q: %w", tenant, err)
	}
	if manifest.CheckCompleteness() != nil {
		if _, _, err := p.RepairDeferred(ctx, tenant, nil); err != nil {
			return err
		}
	}
	return manifest.CoverDeferrals(ctx, func(stored []catalog.Level0Info) (bool, error) {
		var failures parallel.ErrorSummary
		for batch := range slices.Chunk(p.removeCommitted(stored), merge.MaxInputs) {
			failures.Add(p.commitDeferred(ctx, tenant, batch))
		}
		return true, failures.Err()
	})
}

// removeCommitted removes the deferred sections that this process has committed, which await their deletion.
func (p *Publisher) removeCommitted(stored []catalog.Level0Info) []catalog.Level0Info {
	return slices.DeleteFunc(stored, func(info catalog.Level0Info) bool { return p.config.Collector.IsQueued(info.Key) })
}

// coverFinishedDeferrals lets the queries of tenant resume if it has no pending deferred section. That state follows if
// a rebuild or a restore has recorded a deferral, and has not covered it.
func (p *Publisher) coverFinishedDeferrals(ctx context.Context, tenant string, manifest *catalog.Manifest) error {
	return manifest.CoverDeferrals(ctx, func(stored []catalog.Level0Info) (bool, error) {
		return len(p.removeCommitted(stored)) == 0, nil
	})
}

// commitDeferred commits deferred sections of one tenant, and schedules the deletion of those that it has committed.
func (p *Publisher) commitDeferred(ctx context.Context, tenant string, stored []catalog.Level0Info) error {
	pass := publication{Publisher: p, isDeferred: true, failed: catalog.Level0Set{}}
	objects, err := p.readLevel0Objects(ctx, stored)
	pass.failures.Add(err)
	var sections []*level0Section
	for _, object := range objects {
		// An operator may have replaced a corrupt section by the whole level-0 object from a backup.
		key := catalog.DeferredKey(tenant, object.Partition, object.ID)
		summary, err := findTenantSection(object.Sections, tenant, key)
		if err != nil {
			pass.failures.Add(err)
			continue
		}
		sections = append(sections, &level0Section{Section: merge.Section{Key: key, Summary: summary},
			partition: object.Partition, id: object.ID})
	}
	if len(sections) > 0 {
		pass.publishTenant(ctx, sections, func() {})
	}
	sections = slices.DeleteFunc(sections, func(source *level0Section) bool { return pass.failed[source.partition].Contains(source.id) })
	committed, uncommitted := collectSources(sections), catalog.Level0Set{}
	for _, info := range stored {
		if !committed[info.Partition].Contains(info.ID) {
			uncommitted.AddID(info.Partition, info.ID)
		}
	}
	if len(uncommitted) > 0 {
		// The next attempt publishes what this repairs.
		_, _, err := p.RepairDeferred(ctx, tenant, uncommitted)
		pass.failures.Add(err)
	}
	if err := p.store.CoverSections(ctx, tenant, committed); err != nil {
		return errors.Join(err, pass.failures.Err())
	}
	var keys []string
	for _, source := range sections {
		keys = append(keys, source.Key)
	}
	pass.failures.Add(p.config.Collector.DeleteAfter(ctx, keys, p.config.DeletionDelay))
	return pass.failures.Err()
}
