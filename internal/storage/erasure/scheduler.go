package erasure

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"ringlog/internal/parallel"
	"ringlog/internal/wait"
)

// scheduler decides when a pass starts, and for which tenants. Only the goroutine of processRequests uses its maps and times.
type scheduler struct {
	*Service
	isRunning map[string]bool
	retries   map[string]*retry
	idleUntil time.Time
	// awaitsNodes is set if a node was missing at the last check.
	awaitsNodes bool

	tasks sync.WaitGroup
	// completed holds each *removal whose steps in the bucket have ended.
	completed sync.Map
}

// retry delays the repetition of a tenant's failed pass, unless a further request is due or a missing node has returned.
type retry struct {
	backoff  wait.Backoff
	time     time.Time
	dueCount int
}

func (s *Service) processRequests(ctx context.Context) {
	passes := &scheduler{Service: s, isRunning: map[string]bool{}, retries: map[string]*retry{}}
	defer passes.tasks.Wait()
	for wait.Sleep(ctx, pollInterval) {
		passes.finishCompletedRemovals(ctx)
		if publicationTime := time.Duration(s.publicationTime.Swap(0)); publicationTime > 0 {
			passes.addIdleTime(idleFactor * publicationTime)
		}
		if !time.Now().Before(passes.idleUntil) {
			passes.startDuePass(ctx)
		}
	}
}

func (s *scheduler) addIdleTime(duration time.Duration) {
	s.idleUntil = time.Now().Add(min(max(time.Until(s.idleUntil), -maxIdleCredit)+duration, s.config.SweepInterval))
}

// listDueTenants returns the number of due requests of each tenant that needs a pass and is in none.
func (s *scheduler) listDueTenants() map[string]int {
	dueCounts := s.config.Settings.CountDueRequests(s.config.Clock.Now())
	maps.DeleteFunc(s.retries, func(tenantID string, _ *retry) bool {
		_, isDue := dueCounts[tenantID]
		return !isDue
	})
	maps.DeleteFunc(dueCounts, func(tenantID string, _ int) bool { return s.isRunning[tenantID] })
	return dueCounts
}

func (s *scheduler) areAllDelayed(dueCounts map[string]int) bool {
	for tenantID, dueCount := range dueCounts {
		if delay := s.retries[tenantID]; delay == nil || dueCount > delay.dueCount || !time.Now().Before(delay.time) {
			return false
		}
	}
	return true
}

func (s *scheduler) delayRetry(tenantID string, dueCount int) {
	if s.retries[tenantID] == nil {
		s.retries[tenantID] = &retry{backoff: wait.Backoff{Min: pollInterval, Max: maxRetryDelay}}
	}
	delay := s.retries[tenantID]
	delay.time, delay.dueCount = time.Now().Add(delay.backoff.Next()), dueCount
}

func (s *scheduler) startDuePass(ctx context.Context) {
	dueCounts := s.listDueTenants()
	if len(dueCounts) == 0 || !s.awaitsNodes && s.areAllDelayed(dueCounts) || !s.config.Storage.IsErasureOwner(ctx) {
		return
	}
	nodeError := s.checkNodes(ctx)
	if s.awaitsNodes = nodeError != nil; s.awaitsNodes && s.areAllDelayed(dueCounts) {
		return
	}
	started, err := s.startErasure(ctx)
	if err != nil {
		s.reportFailure(ctx, err)
		for tenantID, dueCount := range dueCounts {
			s.delayRetry(tenantID, dueCount)
		}
	}
	var removals []*removal
	for tenantID, lifecycle := range started.Tenants {
		if !s.isRunning[tenantID] {
			removals = append(removals, &removal{tenantID: tenantID, lifecycle: lifecycle})
		}
	}
	if len(removals) == 0 {
		return
	}
	s.startPass(ctx, removals, nodeError, func(current *removal, runSteps func()) {
		s.isRunning[current.tenantID], current.dueCount = true, dueCounts[current.tenantID]
		s.tasks.Go(func() {
			runSteps()
			s.completed.Store(current, nil)
		})
	})
	s.addIdleTime(minIdleTime)
}

func (s *scheduler) finishCompletedRemovals(ctx context.Context) {
	var removals []*removal
	for completed := range s.completed.Range {
		s.completed.Delete(completed)
		removals = append(removals, completed.(*removal))
	}
	if len(removals) == 0 {
		return
	}
	s.finishPass(ctx, removals)
	var failures parallel.ErrorSummary
	for _, current := range removals {
		delete(s.isRunning, current.tenantID)
		if current.err == nil {
			delete(s.retries, current.tenantID)
		} else {
			failures.Add(fmt.Errorf("tenant %q: %w", current.tenantID, current.err))
			s.delayRetry(current.tenantID, current.dueCount)
		}
	}
	s.reportFailure(ctx, failures.Err())
}
