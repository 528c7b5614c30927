package publish

import (
	"context"
	"errors"
	"slices"
	"strings"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/sched"
	"ringlog/internal/storage/merge"
)

// publishTenant commits the sections of one tenant, with one transaction for each merge, and records those that fail.
func (p *publication) publishTenant(ctx context.Context, sections []*level0Section, prefetch func()) {
	tenant := sections[0].Summary.Tenant
	var refused *catalog.Transaction
	for pending, conflictCount := slices.Clone(sections), 0; len(pending) > 0; {
		transaction, err := p.store.Begin(ctx, tenant)
		if err == nil && !p.isDeferred && transaction.CheckCompleteness() != nil {
			err = p.coverFinishedDeferrals(ctx, tenant, transaction.Manifest)
		}
		if err != nil {
			p.deferOrFail(ctx, pending, err)
			return
		}
		pending = slices.DeleteFunc(pending, func(source *level0Section) bool {
			return transaction.GetSourceIDs(source.partition).Contains(source.id)
		})
		if len(pending) == 0 {
			return
		}
		if refused != nil {
			transaction.ExtendEpoch(refused)
		}
		prefetch()
		pending, err = p.commitSections(ctx, transaction, pending)
		if err == nil {
			continue
		}
		if errors.Is(err, catalog.ErrUploadAgain) {
			refused = transaction
		}
		conflictCount++
		if !catalog.IsConflict(err) || conflictCount == catalog.MaxAttempts {
			p.deferOrFail(ctx, pending, err)
			return
		}
	}
}

// commitSections merges and commits a prefix of sections or, if that has damaged sections, records them as failed. It
// returns the sections that remain.
func (p *publication) commitSections(ctx context.Context, transaction *catalog.Transaction, sections []*level0Section,
) ([]*level0Section, error) {
	job, err := p.planMerge(ctx, transaction, sections)
	if err != nil {
		return sections, err
	}
	merged, remaining := sections[:len(job.Inputs)], sections[len(job.Inputs):]
	output, err := p.config.Merger.Run(ctx, job)
	if half := (len(merged) + 1) / 2; errors.Is(err, block.ErrMemoryLimit) && half < len(merged) {
		uncommitted, err := p.commitSections(ctx, transaction, sections[:half:half])
		return slices.Concat(uncommitted, sections[half:]), err
	}
	if err != nil {
		if dropCachedData(merged) {
			return sections, nil
		}
		if intact := p.removeDamagedSections(ctx, merged, err); len(intact) < len(merged) {
			return append(intact, remaining...), nil
		}
		return sections, err
	}
	change := catalog.Change{Add: output.Objects, Sources: collectSources(merged).ListSources(), Published: p.published}
	change.MeasureCredit = p.config.Merger.NewPublicationCredit()
	countOutput := func() { p.config.Metrics.AddOutput(output) }
	if err := p.config.Collector.CommitChange(ctx, transaction, change, p.config.DeletionDelay, countOutput); err != nil {
		return sections, err
	}
	return remaining, nil
}

func collectSources(sections []*level0Section) catalog.Level0Set {
	sources := catalog.Level0Set{}
	for _, source := range sections {
		sources.AddID(source.partition, source.id)
	}
	return sources
}

// removeDamagedSections decodes each section that the error of their merge names, records those that fail again, and
// returns all others in a new slice.
func (p *publication) removeDamagedSections(ctx context.Context, sections []*level0Section, cause error) (intact []*level0Section) {
	for _, source := range sections {
		if !strings.Contains(cause.Error(), source.Key) {
			intact = append(intact, source)
		} else if _, err := merge.CountEntries(ctx, p.store, []merge.Input{{source.Section}}, model.AllTime); err != nil {
			p.recordFailure([]*level0Section{source}, err)
		} else {
			intact = append(intact, source)
		}
	}
	return intact
}

// planMerge returns the merge of a prefix of sections. Sections are in the order of their flushes, so a prefix is a time
// slice.
func (p *publication) planMerge(ctx context.Context, transaction *catalog.Transaction, sections []*level0Section,
) (merge.Job, error) {
	job := merge.Job{Transaction: transaction, TimeRange: model.AllTime, Class: sched.Publish}
	var inputBytes int64
	for _, source := range sections {
		inputBytes += source.Summary.Length
		if inputBytes > p.budget.SliceBytes && len(job.Inputs) > 0 && !p.isForced {
			break
		}
		job.Inputs = append(job.Inputs, merge.Input{source.Section})
	}
	job.Inputs = job.Inputs[:min(len(job.Inputs), p.budget.GetMaxFanIn(job.Inputs))]
	if p.isFinal && len(job.Inputs) == len(sections) {
		hasObjects, err := hasObjectsInDaysOf(ctx, transaction.Manifest, sections)
		if err != nil {
			return merge.Job{}, err
		}
		job.IsDense = !hasObjects
	}
	if p.isForced {
		job.Workers = p.config.Merger.NewWorkerPool(sections[0].Summary.Tenant, merge.SumInputBytes(job.Inputs), false)
	}
	return job, nil
}

// hasObjectsInDaysOf reports whether manifest has an object between the first and the last day of sections.
func hasObjectsInDaysOf(ctx context.Context, manifest *catalog.Manifest, sections []*level0Section) (bool, error) {
	days := model.EmptyTimeRange
	for _, source := range sections {
		timeRange := source.Summary.TimeRange
		days = days.Union(merge.GetDayRange(merge.GetDay(timeRange.Min))).Union(merge.GetDayRange(merge.GetDay(timeRange.Max)))
	}
	for _, err := range manifest.ScanObjects(ctx, catalog.Filter{TimeRange: days}) {
		return true, err
	}
	return false, nil
}
