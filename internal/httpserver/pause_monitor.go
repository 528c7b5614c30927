package httpserver

import (
	"sync"
	"time"
)

const (
	pauseProbeInterval = 250 * time.Millisecond
	// minPauseDuration is the time between two probes that counts as a pause.
	minPauseDuration = time.Second
	// pauseRecoveryDuration bounds the time from the end of a pause to the handler of a request that has waited in it.
	pauseRecoveryDuration = 2 * time.Second
)

// pauseMonitor notices that the process was not running. The kernel has the time of only the last data on a socket, and that is
// recent if a body was still arriving, or if a read has opened the receive window.
type pauseMonitor struct {
	mutex sync.Mutex
	// These are readings of getUptime. pauseEnd is 0 before the first pause.
	lastProbe, pauseStart, pauseEnd time.Duration
}

// runProbes returns once isClosed returns true.
func (m *pauseMonitor) runProbes(isClosed func() bool) {
	for !isClosed() {
		time.Sleep(pauseProbeInterval)
		m.recordProbe(getUptime())
	}
}

func (m *pauseMonitor) recordProbe(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now-m.lastProbe > minPauseDuration {
		if !m.isRecovering(m.lastProbe) {
			m.pauseStart = m.lastProbe
		}
		m.pauseEnd = now
	}
	m.lastProbe = max(m.lastProbe, now)
}

// isRecovering requires m.mutex.
func (m *pauseMonitor) isRecovering(uptime time.Duration) bool {
	return m.pauseEnd != 0 && uptime-m.pauseEnd < pauseRecoveryDuration
}

// getEarliestArrival returns arrival, or the start of a pause in which the request may have waited. now is the current uptime.
func (m *pauseMonitor) getEarliestArrival(arrival, now time.Duration) time.Duration {
	// A handler may run before the first probe after a pause.
	m.recordProbe(now)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isRecovering(arrival) {
		return min(arrival, m.pauseStart)
	}
	return arrival
}
