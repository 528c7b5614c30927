package plan

import (
	"sync"
	"time"
)

const (
	// The last stragglerDivisor-th of the tasks of a round may be hedged, once they have taken stragglerFactor times as
	// long as the others, and a stragglerDelayDivisor-th of Config.MinHedgeDelay more.
	stragglerDivisor      = 6
	stragglerFactor       = 2
	stragglerDelayDivisor = 4
	// A shard of under minStragglerPartitions has no stragglers: its slowest task often has all of its records.
	minStragglerPartitions = 12
)

// stragglerDetector selects the late ones among concurrent tasks of about equal cost. A query waits for its slowest
// task, so on a large cluster, some node delays every query. The limit on the number of stragglers replaces the budget
// of package peer, which a slow node uses up within a second. In an overload, all tasks are slow, and few are hedged.
//
// The zero value is ready for concurrent use.
type stragglerDetector struct {
	mutex      sync.Mutex
	roundStart time.Time
	// missingCount tasks of the round must still end before the others may be stragglers.
	missingCount int
	// usualDuration is the longest time that a round has taken until then. It also serves a later round of a single
	// task.
	usualDuration time.Duration
}

func (d *stragglerDetector) startRound(taskCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.roundStart, d.missingCount = time.Now(), taskCount-max(taskCount/stragglerDivisor, 1)
}

func (d *stragglerDetector) endTask() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.missingCount--; d.missingCount == 0 {
		d.usualDuration = max(d.usualDuration, time.Since(d.roundStart))
	}
}

func (d *stragglerDetector) isLate(elapsed time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.missingCount <= 0 && elapsed > stragglerFactor*d.usualDuration
}
