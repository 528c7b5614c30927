package compact

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/sched"
	"ringlog/internal/storage/merge"
)

// mergeSet is merges of disjoint sorted runs of one day. They run on as many nodes as their size justifies.
type mergeSet struct {
	*tenantCompaction
	timeRange model.TimeRange
	// isLast means that the only merge gives the day its final form.
	isLast  bool
	workers *merge.WorkerPool
	// commitLock orders the commits, which would otherwise conflict, and delete manifest pages that the others read.
	commitLock *semaphore.Weighted
}

// runMerges commits the first merge in transaction, and each other one in a new transaction.
func (r *mergeSet) runMerges(ctx context.Context, transaction *catalog.Transaction, merges [][]merge.SortedRun) error {
	var isSuperseded atomic.Bool
	return r.environment.RunTasks(len(merges), r.workers.CountSlots(), func(index int) (err error) {
		if isSuperseded.Load() {
			// Another node compacts the same runs, so the rest of the plan is probably obsolete.
			return nil
		}
		own := transaction
		if index > 0 {
			if own, err = r.beginTransaction(ctx); err != nil {
				return err
			}
		}
		if err = r.replaceRuns(ctx, own, merges[index]); errors.Is(err, catalog.ErrSuperseded) {
			isSuperseded.Store(true)
		}
		return err
	})
}

// replaceRuns merges runs to one, and commits that. If their stream keys exceed the memory, it merges only the first half.
func (r *mergeSet) replaceRuns(ctx context.Context, transaction *catalog.Transaction, runs []merge.SortedRun) error {
	var removed []catalog.Object
	var rawBytes int64
	for _, run := range runs {
		removed = append(removed, run.Objects...)
		rawBytes += run.RawBytes
	}
	isSealed := r.isLast && rawBytes >= merge.FinishedRunBytes || !r.isForced && merge.SumRunBytes(runs) >= merge.SealedRunBytes
	isSealed = isSealed || runs[0].IsSpare
	// Counts rely on the summaries of checked objects, so their entries never return to the fast encoding.
	isDense := isSealed || r.isLast || slices.ContainsFunc(runs, func(run merge.SortedRun) bool { return run.IsChecked })
	output, err := r.config.Merger.Run(ctx, merge.Job{
		Transaction: transaction, Inputs: merge.NewInputs(runs), Replaced: removed, TimeRange: r.timeRange, IsDense: isDense,
		IsSealed: isSealed, IsSpare: runs[0].IsSpare, Class: sched.Compaction, Workers: r.workers,
	})
	if errors.Is(err, block.ErrMemoryLimit) && len(runs) > block.MinMergeSources {
		if r.isLast {
			r.isLast = false // No other merge reads it: the last one runs alone.
		}
		return r.replaceRuns(ctx, transaction, runs[:(len(runs)+1)/2])
	}
	if err != nil {
		return err
	}
	if runs[0].IsSpare {
		hasOnlyLaterCopies := !slices.ContainsFunc(removed,
			func(object catalog.Object) bool { return !object.HasOnlyLaterCopies })
		for index := range output.Objects {
			output.Objects[index].HasOnlyLaterCopies = hasOnlyLaterCopies
		}
	}
	if err := r.commitLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.commitLock.Release(1)
	err = r.commitChange(ctx, transaction, removed, output)
	r.needsSecondPass = r.needsSecondPass || len(transaction.ListUncheckedObjects()) > 0
	return err
}
