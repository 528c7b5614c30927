package compactor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/catalog"
	"ringlog/internal/parallel"
	"ringlog/internal/query/placement"
	"ringlog/internal/sched"
	"ringlog/internal/storage/compact"
)

// These timers are in compaction intervals.
const (
	// adoptionAge is the age from which an unpublished level-0 object is assumed to have lost its notice.
	adoptionAge = 6
	// collectionPeriod is the time between garbage collections of a tenant.
	collectionPeriod = 12
)

// The deletion queue is checked twice within the deletion delay, as far as these bounds allow.
const (
	minDeletionInterval = 50 * time.Millisecond
	maxDeletionInterval = 5 * time.Second
)

// deferredSectionInterval is the mean time between attempts to publish deferred sections, whose tenants' queries fail.
const deferredSectionInterval = 15 * time.Second

// Run deletes obsolete objects, and maintains the tenants that this node owns, until ctx ends.
func (c *Compactor) Run(ctx context.Context) error {
	var loops errgroup.Group
	deletionInterval := min(max(c.config.DeletionDelay/2, minDeletionInterval), maxDeletionInterval)
	loops.Go(func() error { return c.runPeriodically(ctx, deletionInterval, c.DeleteDueObjects) })
	// Passes overlap, so that a job which takes hours delays no other. Each skips the jobs that an earlier one still runs.
	loops.Go(func() error {
		return c.runPeriodically(ctx, c.config.CompactionInterval, func(ctx context.Context) error {
			loops.Go(func() error {
				c.reportFailure(ctx, c.Maintain(ctx))
				return nil
			})
			return nil
		})
	})
	loops.Go(func() error {
		return c.runPeriodically(ctx, min(deferredSectionInterval, c.config.CompactionInterval), c.publishDeferredIfOwner)
	})
	// Collection has its own loop, because listing a very large tenant takes longer than a compaction interval.
	loops.Go(func() error {
		// It takes two collections to find the keys that a restart has removed from the deletion queue, or that it has refused.
		const recoveryCollectionCount = 2
		intervalCount, lastRecoveryInterval := 0, recoveryCollectionCount
		return c.runPeriodically(ctx, c.config.CompactionInterval, func(ctx context.Context) error {
			if c.collector.TakeOverflow() {
				lastRecoveryInterval = intervalCount + recoveryCollectionCount
			}
			intervalCount++
			if intervalCount > lastRecoveryInterval && intervalCount%collectionPeriod != 0 {
				return nil
			}
			return c.CollectGarbage(ctx)
		})
	})
	return loops.Wait()
}

func (c *Compactor) publishDeferredIfOwner(ctx context.Context) error {
	if !c.newOwnerSelector().shouldRunJob(ctx, level0Job) {
		return nil
	}
	return c.PublishDeferred(ctx)
}

// runPeriodically runs task at random intervals with the given mean, so that nodes that start together desynchronize.
func (c *Compactor) runPeriodically(ctx context.Context, interval time.Duration, task func(context.Context) error) error {
	for c.environment.Sleep(ctx, interval/2+time.Duration(c.environment.Random()%uint64(interval))) == nil {
		c.reportFailure(ctx, task(ctx))
	}
	return nil
}

func (c *Compactor) reportFailure(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		c.metrics.maintenanceErrors.Inc()
		c.config.Logger.Warn("storage maintenance failed and will be repeated", "error", err)
	}
}

// runUnlessRunning calls work unless a call with the same job is in progress.
func (c *Compactor) runUnlessRunning(job string, work func() error) error {
	if _, isRunning := c.runningJobs.LoadOrStore(job, true); isRunning {
		return nil
	}
	defer c.runningJobs.Delete(job)
	return work()
}

// DeleteDueObjects deletes the obsolete objects whose deletion delay has passed.
func (c *Compactor) DeleteDueObjects(ctx context.Context) error {
	return c.collector.DeleteDueObjects(ctx)
}

// Maintain runs one pass of adoption, retention and background compaction over the jobs that this node owns.
func (c *Compactor) Maintain(ctx context.Context) error {
	var failures parallel.ErrorSummary
	if c.newOwnerSelector().shouldRunJob(ctx, level0Job) {
		failures.Add(c.runUnlessRunning(level0Job, func() error {
			return errors.Join(c.adoptOrphans(ctx), c.publishExpiringPacks(ctx), c.DeleteOverdueLevel0(ctx, &c.lastListing))
		}))
	}
	failures.Add(c.visitOwnedTenants(ctx, func(tenant string) error {
		return c.runUnlessRunning(placement.FormatTenantJob(tenant), func() error {
			return c.tenants.CompactTenant(ctx, tenant, compact.Background, c.config.DeletionDelay)
		})
	}))
	return failures.Err()
}

// adoptOrphans compares the bucket's modification times only with a time that the bucket has confirmed.
func (c *Compactor) adoptOrphans(ctx context.Context) error {
	now, err := c.config.ReadConfirmedTime(ctx)
	if err != nil {
		return fmt.Errorf("confirm the time for adoption: %w", err)
	}
	cutoff := now.Add(-max(adoptionAge*c.config.CompactionInterval, 2*c.config.PublishInterval))
	return c.AdoptLevel0(ctx, cutoff, cutoff.Add(-c.config.PackInterval))
}

// publishExpiringPacks lets the compactions see the packed entries that a shortened retention expires. It publishes all packs, since
// each further publication would cost a commit for every tenant.
func (c *Compactor) publishExpiringPacks(ctx context.Context) error {
	isFound, err := c.HasExpiringPack(ctx)
	if isFound {
		if err = errors.Join(err, c.PublishAllWithPacks(ctx)); c.config.Cluster != nil {
			c.dropNotices(ctx, true)
		}
	}
	return err
}

// CollectGarbage runs one garbage collection of the tenants that this node owns.
func (c *Compactor) CollectGarbage(ctx context.Context) error {
	return c.visitOwnedTenants(ctx, func(tenant string) error {
		err := c.collector.CollectTenant(ctx, tenant, catalog.CollectPreviousEpochs, c.config.DeletionDelay)
		if c.config.CollectArrivals != nil {
			err = errors.Join(err, c.config.CollectArrivals(ctx, tenant))
		}
		return err
	})
}

// visitOwnedTenants calls visit with each tenant that this node owns, on one goroutine for each core.
func (c *Compactor) visitOwnedTenants(ctx context.Context, visit func(tenant string) error) error {
	tenants, err := c.listOwnedTenants(ctx)
	return errors.Join(err, c.environment.RunTasks(len(tenants), sched.GetCoreCount(), func(index int) error { return visit(tenants[index]) }))
}
