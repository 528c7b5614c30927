package compactor

import (
	"context"
	"errors"
	"fmt"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/placement"
	"ringlog/internal/storage/compact"
	"ringlog/internal/storage/purge"
)

// This file holds the steps of package erasure that work on the bucket.

const erasureJob = "erasure"

func (c *Compactor) newPurger() *purge.Purger {
	return &purge.Purger{Store: c.store, Merger: c.merger, Collector: c.collector}
}

// IsErasureOwner reports whether this node processes the delete requests of all tenants.
func (c *Compactor) IsErasureOwner(ctx context.Context) bool {
	return c.newOwnerSelector().shouldRunJob(ctx, erasureJob)
}

// GetTenantOwner returns the node that should rewrite the objects of tenant.
func (c *Compactor) GetTenantOwner(tenant string) model.NodeID {
	return c.getReachableOwner(placement.FormatTenantJob(tenant))
}

// PurgeTenant is purge.Purger.PurgeTenant, while this node runs no compaction of the tenant.
func (c *Compactor) PurgeTenant(ctx context.Context, job purge.Job) (removedCount int64, err error) {
	mode := compact.Background
	if job.IsForced {
		mode = compact.Forced
	}
	err = c.tenants.RunExclusively(ctx, job.Tenant, mode, func(ctx context.Context) (err error) {
		removedCount, err = c.newPurger().PurgeTenant(ctx, job)
		return err
	})
	return removedCount, err
}

// CheckLevel0 is that of purge.Purger.
func (c *Compactor) CheckLevel0(ctx context.Context, deletions map[string]model.Deletions) (failures map[string]error, err error) {
	return c.newPurger().CheckLevel0(ctx, deletions)
}

// FindOverlappingLevel0 is that of purge.Purger.
func (c *Compactor) FindOverlappingLevel0(ctx context.Context, deletions map[string]model.Deletions) (failures map[string]error, err error) {
	return c.newPurger().FindOverlappingLevel0(ctx, deletions)
}

// PublishAndDeleteLevel0 removes all level-0 objects that it can publish. That costs a commit for every tenant.
func (c *Compactor) PublishAndDeleteLevel0(ctx context.Context) error {
	err := c.PublishAllWithPacks(ctx)
	if c.config.Cluster != nil {
		c.dropNotices(ctx, true)
	}
	return errors.Join(err, c.DeletePublishedLevel0(ctx, 0))
}

// EraseLevel0 returns an error for each tenant of which a level-0 object still may have a deleted entry. Such an object is shared,
// so it calls publish, which must run PublishAndDeleteLevel0, instead of rewriting it. After the usual cancel period none remains.
func (c *Compactor) EraseLevel0(ctx context.Context, deletions map[string]model.Deletions, publish func(context.Context) error,
) (failures map[string]error, err error) {
	if failures, err = c.CheckLevel0(ctx, deletions); err == nil && len(failures) == 0 {
		return nil, nil
	}
	cause := publish(ctx)
	failures, err = c.CheckLevel0(ctx, deletions)
	for tenant, failure := range failures {
		failures[tenant] = errors.Join(failure, cause)
	}
	return failures, err
}

// EraseTenant returns nil if no object and no deferred section has an entry that job, which must be forced, selects.
func (c *Compactor) EraseTenant(ctx context.Context, job purge.Job) (removedCount int64, err error) {
	const maxPassCount = 8
	tenant := job.Tenant
	if err := c.PublishDeferredTenant(ctx, tenant); err != nil {
		return 0, err
	}
	// Another writer may commit a copy until its epoch is closed, so a pass that finds nothing must follow that.
	for pass := range maxPassCount {
		count, err := c.PurgeTenant(ctx, job)
		if removedCount += count; err != nil {
			return removedCount, err
		}
		if count == 0 && pass > 0 {
			return removedCount, c.checkNoDeferredSections(ctx, tenant)
		}
		if err := c.fenceAndCollect(ctx, tenant); err != nil {
			return removedCount, err
		}
	}
	return removedCount, fmt.Errorf("tenant %q keeps pushing lines that it has deleted", tenant)
}

// fenceAndCollect closes the epochs itself, because a collection does that only if it finds garbage.
func (c *Compactor) fenceAndCollect(ctx context.Context, tenant string) error {
	// Without a root, no transaction has begun.
	if manifest, err := c.store.ReadManifest(ctx, tenant); err != nil || manifest.Version() == 0 {
		return err
	}
	if err := c.store.FenceCommits(ctx, []string{tenant}); err != nil {
		return err
	}
	return c.deleteObsoleteObjects(ctx, tenant)
}

func (c *Compactor) checkNoDeferredSections(ctx context.Context, tenant string) error {
	stored, err := c.store.ListDeferred(ctx, tenant)
	if len(stored) > 0 {
		return fmt.Errorf("object %s may have deleted lines", stored[0].Key)
	}
	return err
}

// deleteObsoleteObjects deletes the unlisted objects and the committed deferred sections of tenant at once.
func (c *Compactor) deleteObsoleteObjects(ctx context.Context, tenant string) error {
	sectionKeys, err := c.store.ListCoveredSections(ctx, tenant)
	if err != nil {
		return err
	}
	if err := c.collector.CollectTenant(ctx, tenant, catalog.CollectAllEpochs, 0); err != nil {
		return err
	}
	return c.collector.DeleteAfter(ctx, sectionKeys, 0)
}
