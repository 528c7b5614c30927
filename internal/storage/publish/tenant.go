package publish

import (
	"context"
	"slices"
	"strings"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/sched"
	"ringlog/internal/storage/merge"
)

const (
	// slicesPerCommit bounds the work that a failure discards.
	slicesPerCommit = 8
	// ordinaryLateness is the delay of an entry up to which it stays in the run of the entries that arrived with it.
	ordinaryLateness = 16 * time.Second
)

// publishTenant commits the sections of one tenant, with one transaction for each merge, and records those that fail.
func (p *publication) publishTenant(ctx context.Context, sections []*level0Section, prefetch func()) {
	tenant := sections[0].Summary.Tenant
	for pending, conflictCount := slices.Clone(sections), 0; len(pending) > 0; {
		transaction, err := p.store.Begin(ctx, tenant)
		if err != nil {
			p.recordFailure(pending, err)
			return
		}
		pending = slices.DeleteFunc(pending, func(source *level0Section) bool {
			return transaction.GetSourceIDs(source.partition).Contains(source.id)
		})
		if len(pending) == 0 {
			return
		}
		prefetch()
		pending, err = p.commitSections(ctx, transaction, pending)
		if err == nil {
			continue
		}
		conflictCount++
		if !catalog.IsConflict(err) || conflictCount == catalog.MaxAttempts {
			p.recordFailure(pending, err)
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
	output, err := p.config.Merger.RunInTimeSlices(ctx, job, p.findTimeCuts(job))
	if err != nil {
		if intact := p.removeDamagedSections(ctx, merged, err); len(intact) < len(merged) {
			return append(intact, remaining...), nil
		}
		return sections, err
	}
	for index := range output.Objects {
		// Only the many objects of rounds are worth joining.
		if object := &output.Objects[index]; !p.isRound && object.IsChecked && object.Section.RawBytes >= merge.FinishedRunBytes {
			object.IsSealed = true
		}
	}
	sources := catalog.Level0Set{}
	for _, source := range merged {
		sources.AddID(source.partition, source.id)
	}
	change := catalog.Change{Add: output.Objects, Sources: sources.ListSources(), Published: p.published}
	countOutput := func() { p.config.Metrics.AddOutput(output) }
	if err := p.config.Collector.CommitChange(ctx, transaction, change, p.config.DeletionDelay, countOutput); err != nil {
		return sections, err
	}
	if unchecked := transaction.ListUncheckedObjects(); len(unchecked) > 0 {
		if err := p.recheckObjects(ctx, unchecked, transaction.Version()); err != nil {
			p.config.Logger.Info("publishing leaves objects unchecked until compaction", "error", err)
		}
	}
	return remaining, nil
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

// planMerge returns the merge of a prefix of sections. Those are in the order of their latest timestamps.
func (p *publication) planMerge(ctx context.Context, transaction *catalog.Transaction, sections []*level0Section,
) (merge.Job, error) {
	if p.isRound {
		var inputs []merge.Input
		for _, source := range sections[:min(len(sections), p.budget.GetRoundFanIn())] {
			inputs = append(inputs, merge.Input{source.Section})
		}
		return newRoundJob(transaction, inputs), nil
	}
	job := merge.Job{Transaction: transaction, TimeRange: model.AllTime, Class: sched.Publish}
	var inputBytes int64
	total := sumSections(sections)
	for _, source := range sections {
		// A short remainder joins the last merge, since it would not be finished by itself.
		isRemainderShort := total.Length-inputBytes < p.budget.SliceBytes
		inputBytes += source.Summary.Length
		if inputBytes > slicesPerCommit*p.budget.SliceBytes && len(job.Inputs) > 0 && !isRemainderShort {
			break
		}
		job.Inputs = append(job.Inputs, merge.Input{source.Section})
	}
	job.Inputs = job.Inputs[:min(len(job.Inputs), p.budget.GetMaxFanIn(job.Inputs))]
	job.IsDense = canFinish(sections[:len(job.Inputs)])
	if !job.IsDense && p.isFinal && len(job.Inputs) == len(sections) {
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

// findTimeCuts divides a final merge of several slices. Its few late entries get a slice of their own, or every search of the
// minutes before would read the first one.
func (p *publication) findTimeCuts(job merge.Job) []int64 {
	if p.isRound || !job.IsDense {
		return nil
	}
	cuts, _ := merge.FindTimeCuts(job.Inputs, p.budget.SliceBytes)
	lastIndex := int64(len(job.Inputs) - 1)
	if len(cuts) == 0 || lastIndex == 0 {
		return cuts
	}
	firstEnd, lastEnd := job.Inputs[0][0].Summary.TimeRange.Max, job.Inputs[lastIndex][0].Summary.TimeRange.Max
	flushInterval := lastEnd/lastIndex - firstEnd/lastIndex
	if start := firstEnd - flushInterval - int64(ordinaryLateness); start > 0 && start < cuts[0] {
		return slices.Insert(cuts, 0, start)
	}
	return cuts
}

// sumSections returns the total Length and RawBytes of sections, and the union of their time ranges.
func sumSections(sections []*level0Section) model.Section {
	total := model.Section{TimeRange: model.EmptyTimeRange}
	for _, source := range sections {
		total.Length += source.Summary.Length
		total.RawBytes += source.Summary.RawBytes
		total.TimeRange = total.TimeRange.Union(source.Summary.TimeRange)
	}
	return total
}

// canFinish reports whether sections have enough lines for each 24 hours to get the final encoding at once.
func canFinish(sections []*level0Section) bool {
	total := sumSections(sections)
	return total.RawBytes/max(1, merge.GetDay(total.TimeRange.Max)-merge.GetDay(total.TimeRange.Min)) >= merge.FinishedRunBytes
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
