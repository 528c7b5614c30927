package compact

import (
	"context"
	"fmt"
	"math"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// This file holds every decision to expire an entry. None rests on this node's settings or clock (I10): the retention and
// the time come from the bucket, and a failed read expires nothing.

// loadRetention sets p.retention, p.retained and p.expiry. After an error, the pass keeps every entry.
func (p *tenantCompaction) loadRetention(ctx context.Context) error {
	retention, err := p.config.ReadRetention(ctx, p.tenant)
	if err != nil {
		return fmt.Errorf("read the retention: %w", err)
	}
	if retention <= 0 {
		return nil
	}
	now, err := p.config.ReadConfirmedTime(ctx)
	if err != nil {
		return fmt.Errorf("confirm the time: %w", err)
	}
	p.retention = retention
	p.retained.Min = now.UnixNano() - int64(retention)
	// The confirmed time is a lower bound. Within its uncertainty, the local clock compares better with arrivals.
	const maxConfirmedTimeLag = 2 * time.Second
	lag := min(max(p.environment.Now().Sub(now), 0), maxConfirmedTimeLag)
	p.expiry = catalog.Expiry{MinTimestamp: p.retained.Min, Time: now.Add(lag).UnixMicro()}
	return nil
}

// commitChange commits the replacement of removed by output. If that expires entries, each attempt reads the retention
// again after the root. A change that lengthens the retention then fences the root, so no paused attempt applies (I7).
func (p *tenantCompaction) commitChange(ctx context.Context, transaction *catalog.Transaction, removed []catalog.Object,
	output merge.Output,
) error {
	expiredEntryCount := sumEntryCounts(removed) - sumEntryCounts(output.Objects) - output.DuplicateCount
	change := catalog.Change{Add: output.Objects, Remove: removed}
	if expiredEntryCount > 0 {
		change.Expiry = &p.expiry
		change.CheckPrecondition = func(ctx context.Context) error { return p.confirmRetention(ctx, expiredEntryCount) }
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

// confirmRetention returns an error if the bucket has a longer retention than p.retention.
func (p *tenantCompaction) confirmRetention(ctx context.Context, expiredEntryCount int64) error {
	retention, err := p.config.ReadRetention(ctx, p.tenant)
	if err != nil {
		return fmt.Errorf("read the retention again: %w", err)
	}
	if retention <= 0 || retention > p.retention {
		return fmt.Errorf("refusing to drop %d entries: the retention was %s and is now %s", expiredEntryCount, p.retention, retention)
	}
	return nil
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
	filter := catalog.Filter{TimeRange: model.TimeRange{Min: math.MinInt64, Max: p.retained.Min - 1}, IsContained: true}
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
