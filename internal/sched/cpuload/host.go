package cpuload

import (
	"math"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// hostSampleInterval is long enough for the kernel's 10 ms ticks.
const hostSampleInterval = 250 * time.Millisecond

// hostMeter measures the machine's idle time, which the kernel, other processes and the hypervisor reduce too.
type hostMeter struct {
	mutex       sync.Mutex
	sampleTime  time.Time
	idleSeconds float64
	idleCores   float64
}

var host hostMeter

// getIdleCores returns the recent number of idle cores, or +Inf on a system without /proc/stat.
func (h *hostMeter) getIdleCores() float64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now := time.Now(); now.Sub(h.sampleTime) >= hostSampleInterval {
		idleSeconds, err := readIdleSeconds()
		h.idleCores = (idleSeconds - h.idleSeconds) / now.Sub(h.sampleTime).Seconds()
		// Some sandboxes report constant zeros.
		if err != nil || idleSeconds == 0 || h.sampleTime.IsZero() {
			h.idleCores = math.Inf(1)
		}
		h.sampleTime, h.idleSeconds = now, idleSeconds
	}
	return h.idleCores
}

func readIdleSeconds() (float64, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := files.Stat()
	return stat.CPUTotal.Idle + stat.CPUTotal.Iowait, err
}
