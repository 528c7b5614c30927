package compactor

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
)

const maxReportedErrors = 3

// errorSummary collects the errors of independent tasks, and keeps the first few. It is safe for concurrent use.
type errorSummary struct {
	mutex    sync.Mutex
	reported []error
	count    int
}

// add records err unless it is nil.
func (s *errorSummary) add(err error) {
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

// runTasks calls task for each index below count, at most maxParallel at once, and records the errors.
func (s *errorSummary) runTasks(count, maxParallel int, task func(index int) error) {
	var tasks errgroup.Group
	tasks.SetLimit(maxParallel)
	for index := range count {
		tasks.Go(func() error {
			s.add(task(index))
			return nil
		})
	}
	_ = tasks.Wait() // The errors are in s.
}

// get returns nil if no task failed.
func (s *errorSummary) get() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.count > maxReportedErrors {
		return fmt.Errorf("%w\nand %d more errors", errors.Join(s.reported...), s.count-maxReportedErrors)
	}
	return errors.Join(s.reported...)
}
