// Package parallel runs independent tasks, on goroutines in production and in index order in a simulation.
package parallel

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// Runner starts tasks. The zero value runs them concurrently.
type Runner struct {
	// IsSequential makes every task run on the calling goroutine, so that a simulation can replay it.
	IsSequential bool
}

// RunTasks calls task for each index below count, at most maxParallel at once. An error stops no other task, and the
// result summarizes all errors. A panic of a task continues on the calling goroutine, which may recover from it.
func (r Runner) RunTasks(count, maxParallel int, task func(index int) error) error {
	var failures ErrorSummary
	var tasks errgroup.Group
	var panicText atomic.Pointer[string]
	tasks.SetLimit(maxParallel)
	for index := range count {
		if r.IsSequential || count == 1 {
			failures.Add(task(index))
			continue
		}
		tasks.Go(func() error {
			defer func() {
				if value := recover(); value != nil {
					panicText.CompareAndSwap(nil, new(fmt.Sprintf("%v\n\n%s", value, debug.Stack())))
				}
			}()
			failures.Add(task(index))
			return nil
		})
	}
	_ = tasks.Wait() // The errors are in failures.
	if text := panicText.Load(); text != nil {
		panic(*text)
	}
	return failures.Err()
}

// RunUntilError is RunTasks, except that the first error cancels the context of the other tasks, and is the result.
func (r Runner) RunUntilError(ctx context.Context, count, maxParallel int, task func(ctx context.Context, index int) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	_ = r.RunTasks(count, maxParallel, func(index int) error {
		if err := task(ctx, index); err != nil {
			cancel(err)
		}
		return nil
	})
	return context.Cause(ctx)
}

// NewSemaphore returns a semaphore with the given capacity. That of a sequential Runner is unlimited: a simulation runs
// one goroutine at a time, so a wait that it does not schedule would be a deadlock.
func (r Runner) NewSemaphore(capacity int64) *semaphore.Weighted {
	if r.IsSequential {
		capacity = math.MaxInt64
	}
	return semaphore.NewWeighted(capacity)
}

const maxReportedErrors = 3

// ErrorSummary collects the errors of independent tasks, and keeps the first few. It is safe for concurrent use.
type ErrorSummary struct {
	mutex    sync.Mutex
	reported []error
	count    int
}

// Add records err unless it is nil.
func (s *ErrorSummary) Add(err error) {
	if err == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.count++
	if s.count <= maxReportedErrors {
		s.reported = append(s.reported, err)
	}
}

// Err returns nil if no task failed.
func (s *ErrorSummary) Err() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.count > maxReportedErrors {
		return fmt.Errorf("%w\nand %d more errors", errors.Join(s.reported...), s.count-maxReportedErrors)
	}
	return errors.Join(s.reported...)
}
