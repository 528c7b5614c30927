package compact

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/storage/merge"
)

// This file holds every decision to expire an entry. None rests on this node's settings or clock (I10): the retention and
// the time come from the bucket, and a failed read expires nothing.

// maxConfirmationDelay is how long a pass waits for the confirmed time to reach its requestTime.
const maxConfirmationDelay = 10 * time.Second

// loadRetention sets p.retention and p.retained. After an error, those rest on the reads that have succeeded.
func (p *tenantCompaction) loadRetention(ctx context.Context) error {
	retention, err := p.config.ReadRetention(ctx, p.tenant)
	if err != nil {
		return fmt.Errorf("read the retention: %w", err)
	}
	return p.setRetention(ctx, retention)
}

func (p *tenantCompaction) setRetention(ctx context.Context, retention time.Duration) error {
	if retention <= 0 {
		return nil
	}
	p.retention = retention
	// The bucket tells its time in whole seconds, so the confirmed time lags that by which queries hide entries.
	for remainingDelay := maxConfirmationDelay; ; {
		now, err := p.config.ReadConfirmedTime(ctx)
		if err != nil {
			return fmt.Errorf("confirm the time: %w", err)
		}
		// Passes agree on the time, so that one commit of the settings records the cutoffs of all their tenants.
		if !p.isForced {
			now = now.Truncate(p.config.Interval / 2)
		} else if p.requestTime.Unix() > 0 && now.After(p.requestTime) {
			now = p.requestTime
		}
		p.retained.Min = now.UnixNano() - int64(retention)
		if !now.Before(p.requestTime) {
			return nil
		}
		lag := p.requestTime.Sub(now)
		if hasEntries, err := p.mayHaveEntries(ctx, model.TimeRange{Min: p.retained.Min, Max: p.retained.Min + int64(lag)}); err != nil || !hasEntries {
			return err
		}
		const minDelay = 10 * time.Millisecond
		if remainingDelay -= lag + minDelay; remainingDelay < 0 {
			return status.Errorf(status.Unavailable, "lines that have expired in the last %s remain stored: the clock of the bucket or of a node is behind",
				lag.Round(time.Millisecond))
		}
		if err := p.environment.Sleep(ctx, lag+minDelay); err != nil {
			return err
		}
	}
}

// mayHaveEntries reports whether an object of the tenant overlaps timeRange.
func (p *tenantCompaction) mayHaveEntries(ctx context.Context, timeRange model.TimeRange) (hasObject bool, err error) {
	err = catalog.RetryConflicts(func() error {
		manifest, err := p.store.ReadManifest(ctx, p.tenant)
		if err != nil {
			return err
		}
		for _, err := range manifest.ScanObjects(ctx, catalog.Filter{TimeRange: timeRange}) {
			hasObject = err == nil
			return err
		}
		return nil
	})
	return hasObject, err
}

// commitChange commits the replacement of removed by output. If that expires entries, each attempt first records the
// cutoff in the settings, so a longer retention cannot return a copy of them, however long the attempt is paused (I7).
func (p *tenantCompaction) commitChange(ctx context.Context, transaction *catalog.Transaction, removed []catalog.Object,
	output merge.Output,
) error {
	expiredEntryCount := sumEntryCounts(removed) - sumEntryCounts(output.Objects) - output.DuplicateCount
	change := catalog.Change{Add: output.Objects, Remove: removed, DuplicateCount: output.DuplicateCount}
	if expiredEntryCount > 0 {
		hasExpired := func(object catalog.Object) bool { return object.Section.TimeRange.Min < p.retained.Min }
		if !slices.ContainsFunc(removed, hasExpired) {
			return fmt.Errorf("refusing to drop %d entries: no input of the merge has an expired one", expiredEntryCount)
		}
		change.Expired = model.Deletions{{Query: model.AllStreamsQuery, TimeRange: p.getExpiredRange()}}
		change.MeasureCredit = p.config.Merger.NewRemovalCredit()
		change.CheckPrecondition = func(ctx context.Context) error {
			return p.config.RecordCutoff(ctx, p.tenant, p.retention, time.Unix(0, p.retained.Min).Add(p.retention))
		}
	}
	return p.config.Collector.CommitChange(ctx, transaction, change, p.deletionDelay, func() {
		p.config.Metrics.AddOutput(output)
		if expiredEntryCount == 0 {
			return
		}
		if len(output.Objects) == 0 {
			p.config.ExpiredObjectCounter.Add(float64(len(removed)))
		}
		p.config.ExpiredEntryCounter.Add(float64(expiredEntryCount))
		p.config.Logger.Info("expired entries", "tenant", p.tenant, "entry_count", expiredEntryCount, "retention", p.retention,
			"older_than", time.Unix(0, p.retained.Min).UTC())
	})
}

func (p *tenantCompaction) getExpiredRange() model.TimeRange {
	return model.TimeRange{Min: math.MinInt64, Max: p.retained.Min - 1}
}

func sumEntryCounts(objects []catalog.Object) (count int64) {
	for index := range objects {
		count += objects[index].Section.EntryCount
	}
	return count
}

func (p *tenantCompaction) listExpiredObjects(ctx context.Context, manifest *catalog.Manifest) ([]catalog.Object, error) {
	if p.retained == model.AllTime {
		return nil, nil
	}
	var expired []catalog.Object
	filter := catalog.Filter{TimeRange: p.getExpiredRange(), IsContained: true}
	for object, err := range manifest.ScanObjects(ctx, filter) {
		if err != nil {
			return nil, err
		}
		expired = append(expired, object)
		if len(expired) == maxPlannedObjects {
			break
		}
	}
	return expired, nil
}

func (p *tenantCompaction) expireObjects(ctx context.Context, transaction *catalog.Transaction) (hasMore bool, err error) {
	expired, err := p.listExpiredObjects(ctx, transaction.Manifest)
	if err != nil || len(expired) == 0 {
		return false, err
	}
	if err := p.commitChange(ctx, transaction, expired, merge.Output{}); err != nil {
		return false, err
	}
	return len(expired) == maxPlannedObjects, nil
}
