package compactor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/catalog"
	"ringlog/internal/parallel"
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

// Run deletes obsolete objects, and maintains the tenants that this node owns, until ctx ends.
func (c *Compactor) Run(ctx context.Context) error {
	var loops errgroup.Group
	deletionInterval := min(max(c.config.DeletionDelay/2, minDeletionInterval), maxDeletionInterval)
	loops.Go(func() error { return c.runPeriodically(ctx, deletionInterval, c.DeleteDueObjects) })
	loops.Go(func() error { return c.runPeriodically(ctx, c.config.CompactionInterval, c.Maintain) })
	loops.Go(func() error {
		c.createMissingMarkers(ctx)
		return nil
	})
	// Collection has its own loop, because listing a very large tenant takes longer than a compaction interval.
	loops.Go(func() error {
		intervalCount := 0
		return c.runPeriodically(ctx, c.config.CompactionInterval, func(ctx context.Context) error {
			intervalCount++
			// A restart empties the deletion queue, and it takes two collections to find those keys again.
			if intervalCount > 2 && intervalCount%collectionPeriod != 0 {
				return nil
			}
			return c.CollectGarbage(ctx)
		})
	})
	return loops.Wait()
}

// createMissingMarkers upgrades the catalog of the first release, if this node owns level0Job.
func (c *Compactor) createMissingMarkers(ctx context.Context) {
	const retryInterval = time.Minute
	for c.config.IsOwner(level0Job) {
		err := c.store.CreateMissingMarkers(ctx)
		if err == nil || c.environment.Sleep(ctx, retryInterval) != nil {
			return
		}
		c.config.Logger.Warn("creating version markers failed and is repeated", "error", err)
	}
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

// DeleteDueObjects deletes the obsolete objects whose deletion delay has passed.
func (c *Compactor) DeleteDueObjects(ctx context.Context) error {
	return c.collector.DeleteDueObjects(ctx)
}

// Maintain runs one pass of adoption, retention and background compaction over the jobs that this node owns.
func (c *Compactor) Maintain(ctx context.Context) error {
	var failures parallel.ErrorSummary
	if c.config.IsOwner(level0Job) {
		failures.Add(c.adoptOrphans(ctx))
		failures.Add(c.DeletePublishedLevel0(ctx, c.config.DeletionDelay))
	}
	failures.Add(c.visitDueTenants(ctx, &c.compactionSchedules, func(tenant string) (compact.Schedule, error) {
		return c.tenants.CompactAndSchedule(ctx, tenant, compact.Background, c.config.DeletionDelay)
	}))
	return failures.Err()
}

// adoptOrphans compares the bucket's modification times only with a time that the bucket has confirmed.
func (c *Compactor) adoptOrphans(ctx context.Context) error {
	now, err := c.config.ReadConfirmedTime(ctx)
	if err != nil {
		return fmt.Errorf("confirm the time for adoption: %w", err)
	}
	return c.AdoptLevel0(ctx, now.Add(-max(adoptionAge*c.config.CompactionInterval, 2*c.config.PublishInterval)))
}

// CollectGarbage runs one garbage collection of the tenants that this node owns, and whose manifests have changed since
// the last one. A failed writer leaves the manifest as it was, but the repetition of its work does not.
func (c *Compactor) CollectGarbage(ctx context.Context) error {
	return c.visitDueTenants(ctx, &c.collectionSchedules, func(tenant string) (schedule compact.Schedule, err error) {
		// Two collections during one long merge would close its epoch, and it would start again.
		err = c.tenants.RunExclusively(ctx, tenant, compact.Background, func(ctx context.Context) error {
			err := c.collector.CollectTenant(ctx, tenant, catalog.CollectPreviousEpochs, c.config.DeletionDelay)
			if err == nil {
				schedule = compact.NeverDue
			}
			return err
		})
		return schedule, err
	})
}

// tenantSchedules holds the results of the last pass over the tenants. The map is immutable.
type tenantSchedules = atomic.Pointer[map[catalog.ListedTenant]compact.Schedule]

// visitDueTenants calls visit, on one goroutine for each core, with each tenant that this node owns, unless its manifest
// is unchanged and its schedule is not due. An idle or expired tenant thus costs no request of its own.
func (c *Compactor) visitDueTenants(ctx context.Context, schedules *tenantSchedules, visit func(tenant string) (compact.Schedule, error)) error {
	tenants, listError := c.listOwnedTenants(ctx)
	previous := *cmp.Or(schedules.Load(), new(map[catalog.ListedTenant]compact.Schedule))
	results := make([]compact.Schedule, len(tenants))
	visitError := c.environment.RunTasks(len(tenants), sched.GetCoreCount(), func(index int) (err error) {
		tenant := tenants[index]
		results[index] = previous[tenant]
		if tenant.RootETag == "" || results[index].IsDue(c.environment.Now(), c.config.GetKnownRetention(tenant.ID)) {
			results[index], err = visit(tenant.ID)
		}
		return err
	})
	next := make(map[catalog.ListedTenant]compact.Schedule, len(tenants))
	for index, tenant := range tenants {
		next[tenant] = results[index]
	}
	schedules.Store(&next)
	return errors.Join(listError, visitError)
}
