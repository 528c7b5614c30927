package compactor

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// mergeRound is merges of disjoint sorted runs of one day. They run on as many nodes as their size justifies.
type mergeRound struct {
	*tenantCompaction
	timeRange model.TimeRange
	// isLast means that the only merge gives the day its final form.
	isLast  bool
	workers *workerPool
	// commitLock orders the commits, which would otherwise conflict, and delete manifest pages that the others read.
	commitLock *semaphore.Weighted
}

// runMerges commits the first merge in transaction, and each other one in a new transaction.
func (r *mergeRound) runMerges(ctx context.Context, transaction *catalog.Transaction, merges [][]sortedRun) error {
	var failures errorSummary
	var isSuperseded atomic.Bool
	failures.runTasks(len(merges), r.workers.countSlots(), func(index int) (err error) {
		if isSuperseded.Load() {
			// Another node compacts the same runs, so the rest of the plan is probably obsolete.
			return nil
		}
		own := transaction
		if index > 0 {
			if own, err = r.store.Begin(ctx, r.tenant); err != nil {
				return err
			}
		}
		if err = r.replaceRuns(ctx, own, merges[index]); errors.Is(err, catalog.ErrSuperseded) {
			isSuperseded.Store(true)
		}
		return err
	})
	return failures.get()
}

// replaceRuns merges runs to one, and commits that.
func (r *mergeRound) replaceRuns(ctx context.Context, transaction *catalog.Transaction, runs []sortedRun) error {
	isSealed := sumRunBytes(runs) >= sealedRunBytes && (r.isLast || !r.isForced)
	output, err := r.runMerge(ctx, mergeJob{
		transaction: transaction, inputs: newMergeInputs(runs), timeRange: r.timeRange, isDense: isSealed || r.isLast,
		isSealed: isSealed, memory: r.compactionMemory, isPaced: !r.isForced, workers: r.workers,
	})
	if err != nil {
		return err
	}
	var change catalog.Change
	for _, run := range runs {
		change.Remove = append(change.Remove, run.objects...)
	}
	if err := r.commitLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.commitLock.Release(1)
	return r.commitMerge(ctx, transaction, output, change, r.metrics.compacted, r.deletionDelay)
}
