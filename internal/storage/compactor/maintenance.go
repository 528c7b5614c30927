package compactor

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/catalog"
	"ringlog/internal/sched/cpuload"
)

const (
	// maintenanceInterval is the mean time between passes over a node's tenants. It equals the publish interval.
	maintenanceInterval = 30 * time.Minute
	// collectionInterval is the time between garbage collections of a tenant. They find only the objects of failed writers.
	collectionInterval = 6 * time.Hour
	deletionInterval   = 5 * time.Second
)

// Run deletes obsolete objects, and maintains the tenants that this node owns, until ctx ends.
func (c *Compactor) Run(ctx context.Context) error {
	var loops errgroup.Group
	loops.Go(func() error { return c.runPeriodically(ctx, deletionInterval, c.deleteDueObjects) })
	loops.Go(func() error { return c.runPeriodically(ctx, maintenanceInterval, c.maintainOwnedJobs) })
	// Collection has its own loop, because listing a very large tenant takes longer than maintenanceInterval.
	loops.Go(func() error {
		var lastCollection time.Time
		return c.runPeriodically(ctx, maintenanceInterval, func(ctx context.Context) error {
			if c.environment.Now().Sub(lastCollection) < collectionInterval {
				return nil
			}
			lastCollection = c.environment.Now()
			return c.collectOwnedTenants(ctx)
		})
	})
	return loops.Wait()
}

// runPeriodically runs task at random intervals with the given mean, so that nodes that start together desynchronize.
func (c *Compactor) runPeriodically(ctx context.Context, interval time.Duration, task func(context.Context) error) error {
	for c.environment.Sleep(ctx, interval/2+time.Duration(c.environment.Random()%uint64(interval))) == nil {
		if err := task(ctx); err != nil && ctx.Err() == nil {
			c.metrics.maintenanceErrors.Inc()
			c.config.Logger.Warn("storage maintenance failed and will be repeated", "error", err)
		}
	}
	return nil
}

func (c *Compactor) maintainOwnedJobs(ctx context.Context) error {
	var failures errorSummary
	if c.config.IsOwner(level0Job) {
		failures.add(c.adoptLevel0(ctx, adoptionAge))
		failures.add(c.deletePublishedLevel0(ctx, c.config.DeletionDelay))
	}
	failures.add(c.visitOwnedTenants(ctx, func(tenant string) error {
		return c.compactTenant(ctx, tenant, backgroundPass, c.config.DeletionDelay)
	}))
	return failures.get()
}

func (c *Compactor) collectOwnedTenants(ctx context.Context) error {
	return c.visitOwnedTenants(ctx, func(tenant string) error {
		return c.collectGarbage(ctx, tenant, catalog.CollectPreviousEpochs, c.config.DeletionDelay)
	})
}

// visitOwnedTenants calls visit with each tenant that this node owns, on one goroutine for each core.
func (c *Compactor) visitOwnedTenants(ctx context.Context, visit func(tenant string) error) error {
	var failures errorSummary
	tenants, err := c.listOwnedTenants(ctx)
	failures.add(err)
	failures.runTasks(len(tenants), cpuload.GetCoreCount(), func(index int) error { return visit(tenants[index]) })
	return failures.get()
}

func (c *Compactor) collectGarbage(ctx context.Context, tenant string, mode catalog.CollectionMode,
	deletionDelay time.Duration,
) error {
	const batchSize = 1024
	return retryConflicts(func() error {
		var keys []string
		err := c.store.CollectGarbage(ctx, tenant, mode, func(key string) error {
			if keys = append(keys, key); len(keys) < batchSize {
				return nil
			}
			batch := keys
			keys = nil
			return c.deleteAfter(ctx, batch, deletionDelay)
		})
		return errors.Join(err, c.deleteAfter(ctx, keys, deletionDelay))
	})
}
