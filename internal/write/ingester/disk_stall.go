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

var (
	errStalled     = fmt.Errorf("no write has finished for %s", maxStalledChecks*diskCheckInterval)
	errStalledRead = fmt.Errorf("a read of the WAL has not finished for %s", maxStalledChecks*diskCheckInterval)
)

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

// readProgress detects a single read that does not return, while other reads may finish.
type readProgress struct {
	// pendingCounts holds the reads in progress. New reads count in the element currentIndex, so the other one only drains.
	pendingCounts [2]atomic.Int64
	currentIndex  atomic.Uint32
	// Only checkStall uses stalledCheckCount.
	stalledCheckCount int
}

// startRead returns the counter that the caller must decrement after the read.
func (p *readProgress) startRead() *atomic.Int64 {
	pendingCount := &p.pendingCounts[p.currentIndex.Load()]
	pendingCount.Add(1)
	return pendingCount
}

// checkStall reports whether one read has been in progress during the last maxStalledChecks calls.
func (p *readProgress) checkStall() bool {
	if drainingIndex := 1 - p.currentIndex.Load(); p.pendingCounts[drainingIndex].Load() > 0 {
		p.stalledCheckCount++
	} else {
		p.stalledCheckCount = 0
		p.currentIndex.Store(drainingIndex)
	}
	return p.stalledCheckCount >= maxStalledChecks
}

// checkStalls starts a fault if the writes of the WAL or of the other files, or a read of the WAL, are stalled.
func (d *Disk) checkStalls() {
	isWALStalled, areFilesStalled, isReadStalled := d.walProgress.checkStall(), d.fileProgress.checkStall(), d.readProgress.checkStall()
	d.isStalled.Store(isWALStalled || areFilesStalled || isReadStalled)
	if isWALStalled || areFilesStalled {
		d.reportError(errStalled)
	} else if isReadStalled {
		d.reportError(errStalledRead)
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
