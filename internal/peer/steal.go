package peer

import (
	"math"
	"time"

	"github.com/prometheus/procfs"
)

// minDemand is the least fraction of the CPUs' time that counts as demanded. A host also withholds some time at each
// wake-up of an idle CPU, which on an idle machine can be as much as it grants.
const minDemand = 0.1

// CPUTimes holds the seconds that all CPUs of the machine have spent in each state.
type CPUTimes struct{ Running, Stolen, Idle float64 }

// ReadCPUTimes returns the zero value on a system without /proc/stat.
func ReadCPUTimes() CPUTimes {
	var stat procfs.Stat
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ = proc.Stat()
	}
	cpu := stat.CPUTotal
	return CPUTimes{Running: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, Stolen: cpu.Steal,
		Idle: cpu.Idle + cpu.Iowait}
}

// sampleStealTime updates the result of GetStealRatio.
func (m *Monitor) sampleStealTime(elapsed time.Duration) {
	current, previous := m.config.ReadCPUTimes(), m.cpuTimes
	m.cpuTimes = current
	running, stolen := current.Running-previous.Running, current.Stolen-previous.Stolen
	var ratio float64
	if total := running + stolen + current.Idle - previous.Idle; stolen > 0 && total > 0 {
		ratio = stolen / (stolen + max(running, minDemand*total))
	}
	m.stealRatio.Store(math.Float64bits(addToAverage(m.GetStealRatio(), ratio, elapsed, smoothingTime)))
}

// GetStealRatio returns the recent fraction of the demanded CPU time that the host has withheld. Unlike the fraction of
// all time, it does not fall when work leaves the node. It is safe for concurrent use.
func (m *Monitor) GetStealRatio() float64 { return math.Float64frombits(m.stealRatio.Load()) }
