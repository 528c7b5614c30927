package bench

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"ringlog/internal/bench/machine"
	"ringlog/internal/bucket"
	"ringlog/internal/client"
	"ringlog/internal/wait"
)

// The metrics that a run reads.
const (
	cpuMetric                = machine.CPUMetric
	residentMetric           = "process_resident_memory_bytes"
	level0EntriesMetric      = "ringlog_compactor_level0_entries_total"
	bucketRequestsMetric     = "ringlog_bucket_requests_total"
	bucketReadsMetric        = bucketRequestsMetric + `{operation="` + string(bucket.OperationGet) + `"}`
	bucketRangeReadsMetric   = bucketRequestsMetric + `{operation="` + string(bucket.OperationReadRange) + `"}`
	bucketBytesMetric        = "ringlog_bucket_bytes_total"
	bucketWrittenBytesMetric = bucketBytesMetric + `{operation="` + string(bucket.OperationPut) + `"}`
	crossZoneBytesMetric     = "ringlog_rpc_cross_zone_bytes_total"
	storedBytesMetric        = "ringlog_objstore_stored_bytes"
)

const (
	// The servers are idle when together they use less than idleCoresPerProcess each, for idleInterval.
	idleInterval        = 500 * time.Millisecond
	idleCoresPerProcess = 0.04
	idleTimeout         = 15 * time.Second
)

// counterMetrics are the series that a usage sums over the servers and their restarts.
var counterMetrics = []string{ruleOperationsMetric, ruleSuccessesMetric,
	level0EntriesMetric, bucketRequestsMetric, bucketReadsMetric, bucketRangeReadsMetric,
	bucketBytesMetric, bucketWrittenBytesMetric, crossZoneBytesMetric}

// incarnation identifies one lifetime of a server, so that its counters survive a restart.
type incarnation struct {
	name string
	id   int // the process ID, or the number of earlier restarts
}

type metricsSample struct {
	cpuSeconds   float64
	restartCount int
}

// monitor tracks the CPU time, memory and counters of the servers: from /proc for local ones, else from /metrics.
// Only a faulty node may miss a sample; it keeps its last values. It is safe for concurrent use.
type monitor struct {
	local    *localServers             // nil for remote servers
	servers  map[string]*client.Client // by name
	isFaulty map[string]bool           // by name; constant during the run

	mutex          sync.Mutex
	lastSamples    map[string]metricsSample // by name
	cpuSeconds     map[incarnation]float64
	metrics        map[incarnation]map[string]float64
	missingSamples map[string]string // the last error, by name
	peakRSS        map[string]int64
	storedBytes    map[string]int64
}

func newMonitor(local *localServers, servers map[string]*client.Client) *monitor {
	return &monitor{local: local, servers: servers, lastSamples: map[string]metricsSample{}, cpuSeconds: map[incarnation]float64{},
		metrics: map[incarnation]map[string]float64{}, isFaulty: map[string]bool{}, missingSamples: map[string]string{},
		peakRSS: map[string]int64{}, storedBytes: map[string]int64{}}
}

func (m *monitor) getMissingSamples() map[string]string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.missingSamples)
}

// usage is the state of the servers at one time. Its counters only increase.
type usage struct {
	cpuSeconds  map[string]float64 // by name
	peakRSS     map[string]int64   // by name
	counters    map[string]float64 // by element of counterMetrics
	storedBytes int64
}

// getCPUSince returns the CPU seconds of each server between earlier and u.
func (u usage) getCPUSince(earlier usage) map[string]float64 {
	return subtractValues(u.cpuSeconds, earlier.cpuSeconds)
}

func subtractValues(later, earlier map[string]float64) map[string]float64 {
	differences := map[string]float64{}
	for name, value := range later {
		differences[name] = value - earlier[name]
	}
	return differences
}

func sumValues[Key comparable, Value int64 | float64](values map[Key]Value) (sum Value) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// takeSample reads the metrics of every server, and returns the usage.
func (m *monitor) takeSample(ctx context.Context) usage {
	var group sync.WaitGroup
	for name, server := range m.servers {
		group.Go(func() { m.sampleServer(ctx, name, server) })
	}
	group.Wait()
	return m.readUsage()
}

// sampleCPU is takeSample without requests to local servers, which would add to a short measurement.
func (m *monitor) sampleCPU(ctx context.Context) usage {
	if m.local == nil {
		return m.takeSample(ctx)
	}
	return m.readUsage()
}

func (m *monitor) sampleServer(ctx context.Context, name string, server *client.Client) {
	timeout := metricsTimeout
	if m.isFaulty[name] {
		timeout = statusTimeout
	}
	metrics, err := machine.FetchMetrics(ctx, server, timeout)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err != nil {
		if !m.isFaulty[name] {
			m.missingSamples[name] = err.Error()
		}
		return
	}
	// A restart shows as a drop of the CPU time. The start time would not do: it moves when the clock is set.
	last := m.lastSamples[name]
	if metrics[cpuMetric] < last.cpuSeconds {
		last.restartCount++
	}
	last.cpuSeconds = metrics[cpuMetric]
	m.lastSamples[name] = last
	key := incarnation{name, last.restartCount}
	m.metrics[key] = metrics
	m.storedBytes[name] = int64(metrics[storedBytesMetric])
	if m.local == nil {
		m.recordProcess(key, metrics[cpuMetric], int64(metrics[residentMetric]))
	}
}

// recordProcess requires m.mutex.
func (m *monitor) recordProcess(key incarnation, cpuSeconds float64, residentBytes int64) {
	m.cpuSeconds[key] = max(m.cpuSeconds[key], cpuSeconds)
	m.peakRSS[key.name] = max(m.peakRSS[key.name], residentBytes)
}

// readLocalProcess requires m.mutex. It records nothing for a process that has exited.
func (m *monitor) readLocalProcess(name string, pid int) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	stat, statError := process.Stat()
	status, statusError := process.NewStatus()
	if statError == nil && statusError == nil {
		m.recordProcess(incarnation{name, pid}, stat.CPUTime(), int64(max(status.VmHWM, status.VmRSS)))
	}
}

func (m *monitor) readUsage() usage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.local != nil {
		for name, pid := range m.local.getPIDs() {
			m.readLocalProcess(name, pid)
		}
	}
	result := usage{map[string]float64{}, maps.Clone(m.peakRSS), map[string]float64{}, sumValues(m.storedBytes)}
	for _, metrics := range m.metrics {
		for _, name := range counterMetrics {
			result.counters[name] += metrics[name]
		}
	}
	for key, seconds := range m.cpuSeconds {
		result.cpuSeconds[key.name] += seconds
	}
	return result
}

// waitUntilIdle returns once the servers have finished their background work, or after idleTimeout.
func (m *monitor) waitUntilIdle(ctx context.Context) {
	deadline := time.Now().Add(idleTimeout)
	current := m.sampleCPU(ctx)
	for time.Now().Before(deadline) && wait.Sleep(ctx, idleInterval) {
		previous := current
		current = m.sampleCPU(ctx)
		cores := sumValues(current.getCPUSince(previous)) / idleInterval.Seconds()
		if cores <= idleCoresPerProcess*float64(len(current.cpuSeconds)) {
			return
		}
	}
}
