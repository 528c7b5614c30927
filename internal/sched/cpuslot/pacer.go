package cpuslot

import (
	"maps"
	"sync"
	"time"

	"ringlog/internal/sched/cpuload"
)

const (
	// A node that appends at least busyWriteRate records per second for each slot paces its scans.
	busyWriteRate = 10
	// A paced tenant holds slots for 1/pacingDivisor of the time, after a burst of pacingBurst on every slot.
	pacingDivisor = 3
	pacingBurst   = 300 * time.Millisecond
	// While another task of the tenant is pausing and the load exceeds busyMachineLoad, a slice counts
	// busyMachineFactor times.
	busyMachineLoad   = 0.7
	busyMachineFactor = 3
	// minPause avoids sleeps that are shorter than the resolution of timers.
	minPause            = 2 * time.Millisecond
	writeSampleInterval = time.Second
)

// pacer limits the sustained scanning of each tenant while the node takes writes. Yielding is not enough there: a scan
// also causes network traffic, garbage and kernel work, and those delay pushes once the core is never idle.
// See journal/burst-isolation.md.
type pacer struct {
	slotCount int
	// isForSearches turns busyMachineFactor off. With it, a few searches at once would slow each other into a backlog.
	isForSearches bool
	getWriteCount func() int64
	getLoad       func() float64

	mutex      sync.Mutex
	sampleTime time.Time
	writeCount int64
	isBusy     bool
	// repaymentTimes holds when each tenant's past scanning is within its share again.
	repaymentTimes map[string]time.Time
}

func newPacer(slotCount int, isForSearches bool) *pacer {
	return &pacer{
		slotCount: slotCount, isForSearches: isForSearches, getWriteCount: cpuload.GetWriteCount, getLoad: new(cpuload.Meter).GetLoad,
		sampleTime: time.Now(), repaymentTimes: map[string]time.Time{},
	}
}

// isHeavyUser reports whether tenant has used over a tenth of its burst.
func (p *pacer) isHeavyUser(now time.Time, tenant string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.repaymentTimes[tenant].After(now.Add(pacingDivisor * pacingBurst / 10))
}

// charge records that tenant held a slot for duration until now, and returns how long it must pause.
func (p *pacer) charge(now time.Time, tenant string, duration time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := now.Sub(p.sampleTime); elapsed >= writeSampleInterval {
		writeCount := p.getWriteCount()
		p.isBusy = float64(writeCount-p.writeCount) >= busyWriteRate*float64(p.slotCount)*elapsed.Seconds()
		p.sampleTime, p.writeCount = now, writeCount
		maps.DeleteFunc(p.repaymentTimes, func(_ string, repayment time.Time) bool { return repayment.Before(now) })
	}
	if !p.isBusy {
		return 0
	}
	repayment := p.repaymentTimes[tenant]
	if repayment.Before(now) {
		repayment = now
	}
	if !p.isForSearches && repayment.Sub(now) > pacingDivisor*pacingBurst && p.getLoad() > busyMachineLoad {
		duration *= busyMachineFactor
	}
	p.repaymentTimes[tenant] = repayment.Add(pacingDivisor * duration / time.Duration(p.slotCount))
	if pause := p.repaymentTimes[tenant].Sub(now) - pacingDivisor*pacingBurst; pause >= minPause {
		return pause
	}
	return 0
}
