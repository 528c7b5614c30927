// Package cpuload measures how much of its cores the process uses, and fits the Go scheduler to that.
package cpuload

import (
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	minSampleInterval = 50 * time.Millisecond
	smoothingTime     = 250 * time.Millisecond
)

// Meter samples the process's CPU time when it is read, so it costs nothing on an idle node. The zero value is ready
// for concurrent use.
type Meter struct {
	mutex      sync.Mutex
	sampleTime time.Time
	cpuTime    time.Duration
	load       float64
}

// GetLoad returns the recent utilization of GetCoreCount cores, from 0 to 1. Capacity that the process leaves unused
// counts as free only as far as the machine is idle.
func (m *Meter) GetLoad() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	elapsed := time.Since(m.sampleTime)
	if elapsed < minSampleInterval {
		return m.load
	}
	cpuTime := GetCPUTime()
	utilization := computeUtilization(cpuTime-m.cpuTime, elapsed)
	utilization = max(utilization, min(1-host.getIdleCores()/float64(coreCount), 1))
	m.load = utilization + (m.load-utilization)*math.Exp(-elapsed.Seconds()/smoothingTime.Seconds())
	m.sampleTime, m.cpuTime = time.Now(), cpuTime
	return m.load
}

// MeasureLoad blocks for duration, and returns the utilization of GetCoreCount cores during that time, from 0 to 1.
func MeasureLoad(duration time.Duration) float64 {
	start, cpuTime := time.Now(), GetCPUTime()
	time.Sleep(duration)
	return computeUtilization(GetCPUTime()-cpuTime, time.Since(start))
}

// GetCPUTime returns the user and system time of the process.
func GetCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func computeUtilization(cpuTime, elapsed time.Duration) float64 {
	return min(cpuTime.Seconds()/elapsed.Seconds()/float64(coreCount), 1)
}
