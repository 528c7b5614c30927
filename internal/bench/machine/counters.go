package machine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// The keys of the kernel's counters.
const (
	cpuKey           = "machine_cpu_seconds_total"
	receivedBytesKey = "machine_received_bytes_total"
	sentBytesKey     = "machine_sent_bytes_total"
	packetsKey       = "machine_packets_total"
	droppedKey       = "machine_dropped_packets_total"
)

// CPUMode is a state of a CPU.
type CPUMode string

// The values of CPUMode. ModeKernel includes interrupts, and ModeStolen is the time that the host has withheld.
const (
	ModeUser     CPUMode = "user"
	ModeKernel   CPUMode = "kernel"
	ModeDiskWait CPUMode = "iowait"
	ModeStolen   CPUMode = "steal"
	ModeIdle     CPUMode = "idle"
)

func readCounters() (map[string]float64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, statErr := proc.Stat()
	interfaces, err := proc.NetDev()
	if err := cmp.Or(statErr, err); err != nil {
		return nil, err
	}
	cpu, values := stat.CPUTotal, map[string]float64{}
	for mode, seconds := range map[CPUMode]float64{
		ModeUser: cpu.User + cpu.Nice, ModeKernel: cpu.System + cpu.IRQ + cpu.SoftIRQ,
		ModeDiskWait: cpu.Iowait, ModeStolen: cpu.Steal, ModeIdle: cpu.Idle,
	} {
		values[FormatKey(cpuKey, "mode", string(mode))] = seconds
		values[cpuKey] += seconds
	}
	for name, link := range interfaces {
		for key, count := range map[string]uint64{
			receivedBytesKey: link.RxBytes, sentBytesKey: link.TxBytes,
			packetsKey: link.RxPackets + link.TxPackets, droppedKey: link.RxDropped + link.TxDropped,
		} {
			values[FormatKey(key, "interface", name)] = float64(count)
		}
	}
	return values, nil
}

// GetCPUFraction returns the fraction of the time of all CPUs in interval that they spent in mode.
func (r *Record) GetCPUFraction(mode CPUMode, interval Interval) float64 {
	return r.GetRate(FormatKey(cpuKey, "mode", string(mode)), interval) / r.GetRate(cpuKey, interval)
}

// GetCoreCount returns the number of CPUs, as sampled in interval.
func (r *Record) GetCoreCount(interval Interval) float64 { return r.GetRate(cpuKey, interval) }

// GetServerCPUFraction returns the fraction of the time of all CPUs in interval that the server used.
func (r *Record) GetServerCPUFraction(interval Interval) float64 {
	return r.GetRate(CPUMetric, interval) / r.GetRate(cpuKey, interval)
}

// Traffic holds the rates of one network interface, per second.
type Traffic struct{ ReceivedBytes, SentBytes, Packets, DroppedPackets float64 }

// GetTraffic returns the traffic of the interface with the most bytes in interval. A tunnel's bytes also pass another one.
func (r *Record) GetTraffic(interval Interval) Traffic {
	links := []Traffic{{}}
	for _, key := range r.ListKeys(receivedBytesKey) {
		label := strings.TrimPrefix(key, receivedBytesKey)
		links = append(links, Traffic{r.GetRate(key, interval), r.GetRate(sentBytesKey+label, interval),
			r.GetRate(packetsKey+label, interval), r.GetRate(droppedKey+label, interval)})
	}
	return slices.MaxFunc(links, func(a, b Traffic) int { return cmp.Compare(a.ReceivedBytes+a.SentBytes, b.ReceivedBytes+b.SentBytes) })
}
