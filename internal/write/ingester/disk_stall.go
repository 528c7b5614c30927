package ingester

import (
	"fmt"
	"sync/atomic"
	"time"

	"ringlog/internal/wait"
)

// maxStalledChecks is the number of checks without progress after which a disk is faulty. Counting checks instead of time
// keeps a pause of the process from looking like a stall.
const maxStalledChecks = 10

var errStalled = fmt.Errorf("no write has finished for %s", maxStalledChecks*diskCheckInterval)

// writeProgress detects writes of one kind that neither succeed nor fail.
type writeProgress struct {
	startedCount, finishedCount atomic.Uint64
	// Only checkStall uses the other fields.
	previousFinishedCount uint64
	stalledCheckCount     int
}

// checkStall reports whether writes were in progress, and none has finished, in the last maxStalledChecks calls.
func (p *writeProgress) checkStall() bool {
	finishedCount := p.finishedCount.Load()
	if finishedCount == p.previousFinishedCount && p.startedCount.Load() > finishedCount {
		p.stalledCheckCount++
	} else {
		p.stalledCheckCount = 0
	}
	p.previousFinishedCount = finishedCount
	return p.stalledCheckCount >= maxStalledChecks
}

// checkStalls starts a fault if the writes of the WAL or of the other files are stalled.
func (d *Disk) checkStalls() {
	isWALStalled, areFilesStalled := d.walProgress.checkStall(), d.fileProgress.checkStall()
	d.isStalled.Store(isWALStalled || areFilesStalled)
	if d.isStalled.Load() {
		d.reportError(errStalled)
	}
}

// watchStalls performs no I/O, so that it outlasts a hung disk.
func (i *Ingester) watchStalls() {
	for wait.Sleep(i.background, diskCheckInterval) {
		i.config.Disk.checkStalls()
	}
}

// GetMinSyncTime is wal.Log.GetMinSyncTime.
func (i *Ingester) GetMinSyncTime() time.Duration { return i.log.GetMinSyncTime() }
