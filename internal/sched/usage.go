package sched

import (
	"runtime"
	"syscall"
	"time"
)

const (
	// speedRunningTime is longer than a time slice of the kernel, and shorter than one of the Go runtime.
	speedRunningTime = 8 * time.Millisecond
	speedTimeout     = 60 * time.Millisecond
	// quotaPeriod is the default period of a CPU quota. A measurement can only see a quota if it lasts that long.
	quotaPeriod = 100 * time.Millisecond
	// Such long measurements are for a quota below minUnthrottledSpeed, which pauses the process for at least minQuotaPause.
	minUnthrottledSpeed = 0.25
	minQuotaPause       = quotaPeriod * 3 / 4
	// A gap of over maxRunningGap between two readings of the clock means that the goroutine did not run.
	maxRunningGap = 100 * time.Microsecond
)

// ReadUsage returns the total time for which the mean slot had urgent work, the part of it in which searches ran, and the longest
// of the present queue delays of pushes and searches.
// Work is urgent in the classes up to Search. The others fill idle slots, and say nothing about a node's capacity.
func (s *Scheduler) ReadUsage() (busyTime, searchTime, queueDelay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceClock()
	searchTime = (s.classes[Narrow].slotTime + s.classes[Search].slotTime) / time.Duration(s.slotCount)
	for _, class := range [...]Class{Push, HeavyPush, Narrow, Search} {
		queueDelay = max(queueDelay, s.classes[class].queue.GetDelay(s.now))
	}
	return s.urgentTime, searchTime, queueDelay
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

// GetCPUTime returns the CPU time of the process.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// MeasureSpeed computes for speedRunningTime, and returns the fraction of the elapsed time in which this process ran. The rest went to
// other processes, the hypervisor or a CPU quota. It holds no slot: on the nodes that it must identify, the wait for one takes seconds.
// After a pause of the process it computes for quotaPeriod, since speedRunningTime can fit between two pauses.
func (s *Scheduler) MeasureSpeed() float64 {
	runtime.Gosched() // This starts a new time slice.
	return s.measureSpeed(time.Now, GetCPUTime)
}

func (s *Scheduler) measureSpeed(getTime func() time.Time, getCPUTime func() time.Duration) float64 {
	mayBeThrottled := s.mayBeThrottled.Swap(false)
	var runningTime, elapsed time.Duration
	start, startCPUTime := getTime(), getCPUTime()
	for runningTime < speedRunningTime && elapsed < speedTimeout || mayBeThrottled && elapsed < quotaPeriod {
		gap := getTime().Sub(start) - elapsed
		if elapsed += gap; gap <= maxRunningGap {
			runningTime += gap
		}
	}
	// The runtime's time slice is wall time, so it expires on a shared core. The node's own goroutines then cause a long gap.
	runningTime = max(runningTime, (getCPUTime()-startCPUTime)/time.Duration(s.getProcessorCount()))
	speed := min(runningTime.Seconds()/elapsed.Seconds(), 1)
	if mayBeThrottled && speed < minUnthrottledSpeed {
		s.mayBeThrottled.Store(true) // A node that has given up its work sees no further pause.
	}
	return speed
}
