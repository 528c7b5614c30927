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
	"ringlog/internal/parallel"
	"ringlog/internal/storage/merge"
)

var errDeletedEntries = errors.New("still has deleted lines")

// CheckLevel0 returns an error for each tenant of which a level-0 object has a deleted entry, or an unreadable section that may
// have one, such as a quarantined record.
func (p *Purger) CheckLevel0(ctx context.Context, deletionsByTenant map[string]model.Deletions) (failures map[string]error, err error) {
	exclusions := map[string]block.Exclusions{}
	for tenant, deletions := range deletionsByTenant {
		if exclusions[tenant], err = logql.CompileDeletions(deletions); err != nil {
			return nil, err
		}
	}
	return p.checkAllSections(ctx, func(info catalog.Level0Info, section model.Section) error {
		return p.checkSection(ctx, info, section, exclusions[section.Tenant])
	})
}

// FindOverlappingLevel0 returns an error for each tenant for which CheckLevel0 could. It reads only footers and evaluates no query, so
// its duration does not depend on deletionsByTenant.
func (p *Purger) FindOverlappingLevel0(ctx context.Context, deletionsByTenant map[string]model.Deletions) (failures map[string]error, err error) {
	return p.checkAllSections(ctx, func(info catalog.Level0Info, section model.Section) error {
		if slices.ContainsFunc(deletionsByTenant[section.Tenant], func(deletion model.Deletion) bool {
			return deletion.TimeRange.Overlaps(section.TimeRange)
		}) {
			return fmt.Errorf("object %s may have deleted lines of tenant %q", info.Key, section.Tenant)
		}
		return nil
	})
}

// Level0Search holds the sections of the level-0 objects that overlap a deletion of their tenant. It is safe for concurrent use.
type Level0Search struct {
	purger    *Purger
	deletions map[string]model.Deletions
	sections  map[string][]level0Section
}

type level0Section struct {
	object  catalog.Level0Info
	summary model.Section
}

// StartLevel0Search reads only footers, and nothing if deletionsByTenant is empty. After an error, the result lacks some objects.
func (p *Purger) StartLevel0Search(ctx context.Context, deletionsByTenant map[string]model.Deletions) (*Level0Search, error) {
	search := &Level0Search{p, deletionsByTenant, map[string][]level0Section{}}
	if len(deletionsByTenant) == 0 {
		return search, nil
	}
	var mutex sync.Mutex
	_, err := p.checkAllSections(ctx, func(info catalog.Level0Info, section model.Section) error {
		if deletionsByTenant[section.Tenant].Overlaps(section.TimeRange) {
			mutex.Lock()
			defer mutex.Unlock()
			search.sections[section.Tenant] = append(search.sections[section.Tenant], level0Section{info, section})
		}
		return nil
	})
	return search, err
}

// HasDeletedEntry evaluates the deletions of tenant on its sections. If none has a match, the error names those that are unreadable.
func (s *Level0Search) HasDeletedEntry(ctx context.Context, tenant string) (bool, error) {
	if len(s.sections[tenant]) == 0 {
		return false, nil
	}
	exclusions, err := logql.CompileDeletions(s.deletions[tenant])
	if err != nil {
		return false, err
	}
	var failures parallel.ErrorSummary
	for _, stored := range s.sections[tenant] {
		err := s.purger.checkSection(ctx, stored.object, stored.summary, exclusions)
		if errors.Is(err, errDeletedEntries) {
			return true, nil
		}
		failures.Add(err)
	}
	return false, failures.Err()
}

// checkAllSections returns, by tenant, an error of check for a section of a level-0 object.
func (p *Purger) checkAllSections(ctx context.Context, check func(catalog.Level0Info, model.Section) error) (failures map[string]error, err error) {
	failures = map[string]error{}
	var mutex sync.Mutex
	checkObject := func(info catalog.Level0Info) error {
		sections, err := merge.RecoverFooter(ctx, p.Store.Bucket(), info.Key, info.Size)
		for _, section := range sections {
			if err := check(info, section); err != nil {
				mutex.Lock()
				failures[section.Tenant] = err
				mutex.Unlock()
			}
		}
		return p.ignorePublished(ctx, info, err)
	}
	err = p.visitLevel0AndNewPacks(ctx, func(stored []catalog.Level0Info) error {
		return p.Store.Environment().RunTasks(len(stored), merge.MaxParallelReads, func(index int) error { return checkObject(stored[index]) })
	})
	return failures, err
}

// visitLevel0AndNewPacks passes each stored level-0 object to visit once. A listing can miss both a pack and the objects that it
// replaces, and visit can find those deleted. It therefore lists again while a ledger requires a pack that it has not looked for.
func (p *Purger) visitLevel0AndNewPacks(ctx context.Context, visit func([]catalog.Level0Info) error) error {
	const maxListingCount = 16
	// A pack of previouslyRequired that the next listing lacks is missing, so it has no deleted entry.
	known, previouslyRequired := catalog.Level0Set{}, catalog.Level0Set{}
	for listingIndex := range maxListingCount {
		if err := p.Store.VisitLevel0(ctx, func(published, unpublished []catalog.Level0Info) error {
			stored := slices.DeleteFunc(slices.Concat(published, unpublished), func(info catalog.Level0Info) bool {
				return listingIndex > 0 && (!info.ID.IsPack() || known[info.Partition].Contains(info.ID))
			})
			for _, info := range stored {
				known.AddID(info.Partition, info.ID)
			}
			return visit(stored)
		}); err != nil {
			return err
		}
		required, err := p.Store.ListRequiredPacks(ctx)
		// The second listing finds a pack that is published already, and awaits its deletion.
		isComplete := listingIndex > 0
		for partition, ids := range required {
			isComplete = isComplete && len(ids.Subtract(known[partition]).Subtract(previouslyRequired[partition])) == 0
		}
		if previouslyRequired = required; isComplete || err != nil {
			return err
		}
	}
	return fmt.Errorf("new packs appeared during each of %d listings of the level-0 objects", maxListingCount)
}

func (p *Purger) checkSection(ctx context.Context, info catalog.Level0Info, section model.Section, exclusions block.Exclusions) error {
	if !exclusions.Overlaps(section.TimeRange) {
		return nil
	}
	excludedCount, err := p.Merger.CountExcludedEntries(ctx, merge.Section{Key: info.Key, Summary: section}, exclusions)
	if err == nil && excludedCount > 0 {
		return fmt.Errorf("object %s %w of tenant %q", info.Key, errDeletedEntries, section.Tenant)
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
