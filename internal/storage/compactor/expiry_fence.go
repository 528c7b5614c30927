package compactor

import (
	"context"
	"fmt"
	"slices"

	"ringlog/internal/catalog"
)

// FenceExpiries follows a change that has lengthened the retention of the selected tenants; it is a tenant.ExpiryFencer.
//
// An entry expires when a commit removes it from the manifest. Obsolete objects keep it for the deletion delay, and a rebuild
// or a salvage lists all stored objects again. While the retention is unchanged, that entry stays hidden and expires again.
// A longer retention would return it. So this first stops the expiries in progress, and then deletes at once all that may hold
// an expired entry: the published level-0 objects, and each tenant's unlisted objects and committed deferred sections.
//
// No correct result depends on the deletion delay (I7). A query or a backup that misses an object reads the manifest again, and
// a paused writer finds its epoch closed.
func (c *Compactor) FenceExpiries(ctx context.Context, isSelected func(tenant string) bool) (finishedTenants []string, _ error) {
	tenants, err := c.store.ListTenants(ctx)
	tenants = slices.DeleteFunc(tenants, func(tenant string) bool { return !isSelected(tenant) })
	if err != nil || len(tenants) == 0 {
		return nil, err
	}
	if err := c.store.FenceCommits(ctx, tenants); err != nil {
		return nil, err
	}
	if err := c.DeletePublishedLevel0(ctx, 0); err != nil {
		return nil, fmt.Errorf("delete the published level-0 objects: %w", err)
	}
	finished := make([][]string, len(tenants))
	err = c.environment.RunTasks(len(tenants), maxParallelTenants, func(index int) error {
		if err := c.deleteObsoleteObjects(ctx, tenants[index]); err != nil {
			return fmt.Errorf("delete the obsolete objects of tenant %q: %w", tenants[index], err)
		}
		finished[index] = tenants[index : index+1]
		return nil
	})
	return slices.Concat(finished...), err
}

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
