package purge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// CheckLevel0 returns an error for each tenant of which a level-0 object has a deleted entry, or an unreadable section that may
// have one, such as a quarantined record.
func (p *Purger) CheckLevel0(ctx context.Context, deletionsByTenant map[string]model.Deletions) (failures map[string]error, err error) {
	exclusions := map[string]block.Exclusions{}
	for tenant, deletions := range deletionsByTenant {
		if exclusions[tenant], err = logql.CompileDeletions(deletions); err != nil {
			return nil, err
		}
	}
	failures = map[string]error{}
	var mutex sync.Mutex
	checkObject := func(info catalog.Level0Info) error {
		sections, err := merge.RecoverFooter(ctx, p.Store.Bucket(), info.Key, info.Size)
		for _, section := range sections {
			if err := p.checkSection(ctx, info, section, exclusions[section.Tenant]); err != nil {
				mutex.Lock()
				failures[section.Tenant] = err
				mutex.Unlock()
			}
		}
		return p.ignorePublished(ctx, info, err)
	}
	err = p.Store.VisitLevel0(ctx, func(published, unpublished []catalog.Level0Info) error {
		stored := slices.Concat(published, unpublished)
		return p.Store.Environment().RunTasks(len(stored), merge.MaxParallelReads, func(index int) error { return checkObject(stored[index]) })
	})
	return failures, err
}

func (p *Purger) checkSection(ctx context.Context, info catalog.Level0Info, section model.Section, exclusions block.Exclusions) error {
	if !exclusions.Overlaps(section.TimeRange) {
		return nil
	}
	excludedCount, err := p.Merger.CountExcludedEntries(ctx, merge.Section{Key: info.Key, Summary: section}, exclusions)
	if err == nil && excludedCount > 0 {
		return fmt.Errorf("object %s still has deleted lines of tenant %q", info.Key, section.Tenant)
	}
	return p.ignorePublished(ctx, info, err)
}

// ignorePublished returns nil if readError means that the object was published and deleted after the listing.
func (p *Purger) ignorePublished(ctx context.Context, info catalog.Level0Info, readError error) error {
	if errors.Is(readError, bucket.ErrNotFound) {
		if isPublished, err := p.Store.IsPublished(ctx, info.Partition, info.ID); isPublished || err != nil {
			return err
		}
	}
	return readError
}
