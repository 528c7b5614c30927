package compactor

import (
	"context"
	"errors"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
)

// maxAttempts bounds the retries of a step that other writers or garbage collection invalidate.
const maxAttempts = 8

// isConflict reports whether another process may have caused err, so that a retry on the current state may succeed.
func isConflict(err error) bool {
	return errors.Is(err, catalog.ErrSuperseded) || errors.Is(err, catalog.ErrUploadAgain) ||
		errors.Is(err, bucket.ErrNotFound)
}

// retryConflicts calls step until it returns something other than a conflict, at most maxAttempts times.
func retryConflicts(step func() error) error {
	for attempt := 1; ; attempt++ {
		if err := step(); !isConflict(err) || attempt == maxAttempts {
			return err
		}
	}
}

// mergeAndCommit runs job, and commits change with the job's output as its additions.
func (c *Compactor) mergeAndCommit(ctx context.Context, job mergeJob, change catalog.Change, stage stageMetrics,
	deletionDelay time.Duration,
) error {
	output, err := c.runMerge(ctx, job)
	if err != nil {
		return err
	}
	return c.commitMerge(ctx, job.transaction, output, change, stage, deletionDelay)
}

// runMerge uploads the output of job, and returns it ready for a commit.
func (c *Compactor) runMerge(ctx context.Context, job mergeJob) (output MergeOutput, err error) {
	if job.workers != nil {
		output, err = job.workers.writeParts(ctx, job)
	} else {
		output, err = c.writeMerge(ctx, job, job.transaction.NewObject)
	}
	runIDs, createdAt := map[int64]uint64{}, c.environment.Now().Unix()
	for index := range output.Objects {
		object := &output.Objects[index]
		day := getDay(object.Section.TimeRange.Min)
		if runIDs[day] == 0 {
			runIDs[day] = max(c.environment.Random(), 1)
		}
		object.SortedRun, object.CreatedAt, object.IsDense, object.IsSealed = runIDs[day], createdAt, job.isDense, job.isSealed
	}
	return output, err
}

// commitMerge commits change with output as its additions.
func (c *Compactor) commitMerge(ctx context.Context, transaction *catalog.Transaction, output MergeOutput,
	change catalog.Change, stage stageMetrics, deletionDelay time.Duration,
) error {
	change.Add = output.Objects
	if err := c.commitChange(ctx, transaction, change, deletionDelay); err != nil {
		return err
	}
	for _, object := range output.Objects {
		stage.addObject(object.Section.EntryCount, object.Size)
	}
	c.metrics.duplicates.Add(float64(output.DuplicateCount))
	return nil
}

// commitChange commits change, and deletes what it makes obsolete after deletionDelay.
func (c *Compactor) commitChange(ctx context.Context, transaction *catalog.Transaction, change catalog.Change,
	deletionDelay time.Duration,
) error {
	obsoleteKeys, err := transaction.Commit(ctx, change)
	if errors.Is(err, catalog.ErrSuperseded) {
		c.discardObjects(ctx, change.Add)
	}
	if err != nil {
		return err
	}
	return c.deleteAfter(ctx, obsoleteKeys, deletionDelay)
}

// discardObjects deletes uploaded objects that are known never to be committed.
func (c *Compactor) discardObjects(ctx context.Context, objects []catalog.Object) {
	keys := make([]string, len(objects))
	for index := range objects {
		keys[index] = objects[index].Key()
	}
	if err := c.deleteAfter(ctx, keys, 0); err != nil {
		c.config.Logger.Debug("uncommitted objects are left to garbage collection", "error", err)
	}
}
