package compact

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/sched"
	"ringlog/internal/storage/merge"
)

const (
	// joinPeriod is the time within which the objects of one join end.
	joinPeriod = int64(30 * time.Minute)
	// maxJoinsPerCommit bounds the work that a failure discards.
	maxJoinsPerCommit = 128
)

func getJoinPeriod(timestamp int64) int64 { return timestamp / joinPeriod }

// isJoinDue reports whether run is finished, and old enough that searches need its time slices no longer.
func (p *tenantCompaction) isJoinDue(run merge.SortedRun) bool {
	return run.IsChecked && isFinished(run) && p.hasReachedJoinAge(run)
}

func (p *tenantCompaction) hasReachedJoinAge(run merge.SortedRun) bool {
	return !p.isForced && !run.CreatedAt.After(p.startTime) && run.TimeRange.Max <= p.getJoinCutoff()
}

func (p *tenantCompaction) getJoinCutoff() int64 {
	return p.startTime.Add(-sliceLifetime * p.config.Interval).UnixNano()
}

// PlanJoins divides objects into groups of at most maxBytes, whose members are close in time and start at nearby
// services. It reorders objects.
func PlanJoins(objects []catalog.Object, maxBytes int64) (groups [][]catalog.Object) {
	slices.SortStableFunc(objects, func(a, b catalog.Object) int {
		endA, endB := a.Section.TimeRange.Max, b.Section.TimeRange.Max
		return cmp.Or(cmp.Compare(getJoinPeriod(endA), getJoinPeriod(endB)),
			bytes.Compare(merge.GetServicePrefix(a.MinKey), merge.GetServicePrefix(b.MinKey)), cmp.Compare(endA, endB))
	})
	for len(objects) > 0 && len(groups) < maxJoinsPerCommit {
		period := getJoinPeriod(objects[0].Section.TimeRange.Max)
		count := 1
		for size := objects[0].Size; count < len(objects); count++ {
			size += objects[count].Size
			if size > maxBytes || getJoinPeriod(objects[count].Section.TimeRange.Max) != period {
				break
			}
		}
		groups = append(groups, objects[:count])
		objects = objects[count:]
	}
	return groups
}

// copyRuns performs the next split or join that runs need, and reports whether there was one.
func (p *tenantCompaction) copyRuns(ctx context.Context, transaction *catalog.Transaction, runs []merge.SortedRun) (hasCopied bool, err error) {
	var due []catalog.Object
	for _, run := range runs {
		if p.needsSplit(run) {
			return true, p.splitObjects(ctx, transaction, run.Objects)
		}
		if p.isJoinDue(run) {
			due = append(due, run.Objects...)
		}
	}
	if len(due) == 0 {
		return false, nil
	}
	maxBytes := p.config.Budget.JoinBytes
	if !p.store.IsFeatureActive(catalog.SpareFeature) {
		maxBytes = p.config.Budget.JoinedObjectBytes // A worker of an earlier release writes one object for its input.
	}
	return true, p.copyObjects(ctx, transaction, PlanJoins(due, maxBytes), merge.OperationJoin)
}

// needsSplit reports whether run is a joined object that a merge must check, or from which a forced pass must drop
// expired entries.
func (p *tenantCompaction) needsSplit(run merge.SortedRun) bool {
	return run.Objects[0].IsJoined && (!run.IsChecked || p.isForced && run.TimeRange.Min < p.retained.Min)
}

// splitObjects replaces joined objects by unchecked sorted runs.
func (p *tenantCompaction) splitObjects(ctx context.Context, transaction *catalog.Transaction, objects []catalog.Object) error {
	p.needsSecondPass = true // No merge takes the blocks that have expired entirely.
	return p.copyObjects(ctx, transaction, [][]catalog.Object{objects}, merge.OperationSplit)
}

func (p *tenantCompaction) copyObjects(ctx context.Context, transaction *catalog.Transaction, groups [][]catalog.Object,
	operation merge.Operation,
) error {
	job := merge.Job{
		Transaction: transaction, Replaced: slices.Concat(groups...), Operation: operation, IsSealed: operation == merge.OperationJoin,
		Class: sched.Compaction,
	}
	for _, group := range groups {
		job.Inputs = append(job.Inputs, merge.NewInput(group))
	}
	job.Workers = p.config.Merger.NewWorkerPool(p.tenant, merge.SumInputBytes(job.Inputs), false)
	output, err := p.config.Merger.Run(ctx, job)
	if err != nil {
		return err
	}
	return p.commitChange(ctx, transaction, job.Replaced, output)
}
