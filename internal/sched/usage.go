package sched

import (
	"context"
	"time"
)

const (
	// speedSampleTime covers several time slices of a kernel or a hypervisor.
	speedSampleTime = 30 * time.Millisecond
	// A gap of over maxRunningGap between two readings of the clock means that the goroutine did not run.
	maxRunningGap = 100 * time.Microsecond
)

// ReadUsage returns the total time for which the mean slot had urgent work, and the longer of the present queue delays of pushes
// and searches. Work is urgent in the classes up to Search. The others fill idle slots, and say nothing about a node's capacity.
func (s *Scheduler) ReadUsage() (busyTime, queueDelay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceClock()
	return s.urgentTime, max(s.classes[Push].queue.GetDelay(s.now), s.classes[Search].queue.GetDelay(s.now))
}

// setUrgent says whether s holds or waits for a slot for urgent work. It requires the scheduler's mutex, and a current clock.
func (s *Slot) setUrgent(isUrgent bool) {
	if s.isUrgent {
		s.scheduler.urgentCount--
	}
	if s.isUrgent = isUrgent; isUrgent {
		s.scheduler.urgentCount++
	}
}

// MeasureSpeed computes in a slot for speedSampleTime, and returns the fraction of that time in which it ran. The rest went to
// other processes, the hypervisor or a CPU quota, or to goroutines without a slot. Waits for the slot do not count.
func (s *Scheduler) MeasureSpeed(ctx context.Context) float64 {
	var runningTime, lostTime time.Duration
	if err := s.Run(ctx, Request{Class: Push}, func(checkpoint func() error) error {
		for runningTime+lostTime < speedSampleTime {
			start := time.Now()
			for previous := time.Duration(0); previous < timeSlice; {
				gap := time.Since(start) - previous
				if previous += gap; gap <= maxRunningGap {
					runningTime += gap
				} else {
					lostTime += gap
				}
			}
			if err := checkpoint(); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return 1
	}
	return runningTime.Seconds() / (runningTime + lostTime).Seconds()
}
