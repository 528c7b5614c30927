package peer

import (
	"math"
	"time"
)

// Load is what a node says about itself in each RPC reply. Monitor describes the two decisions.
type Load struct {
	// Saturation is the recent fraction of the node's CPU slots with work in flight that cannot be postponed.
	Saturation float64
	// QueueDelay is how long pushes and searches have recently waited for a slot, plus how late a sleeping goroutine has woken.
	QueueDelay time.Duration
	// IODelay is the recent median time in which the node's peers answer its probes, or that of a sync if it is longer.
	IODelay           time.Duration
	IsBusy, IsOutlier bool
}

// The layout of a report; see docs/formats/rpc.md.
const (
	delayUnit       = 4 * time.Millisecond
	queueDelayShift = 8
	ioDelayShift    = 16
	busyFlag        = 1 << 24
	outlierFlag     = 1 << 25
	sequenceShift   = 26
	maxSequence     = 1<<(32-sequenceShift) - 1
)

// encodeReport never returns 0, and returns different values for consecutive values of sequence.
func (l Load) encodeReport(sequence int) uint32 {
	encodeDelay := func(delay time.Duration) uint32 { return uint32(min(delay/delayUnit, math.MaxUint8)) }
	report := uint32(math.Round(min(l.Saturation, 1)*math.MaxUint8)) | encodeDelay(l.QueueDelay)<<queueDelayShift |
		encodeDelay(l.IODelay)<<ioDelayShift | uint32(sequence%maxSequence+1)<<sequenceShift
	if l.IsBusy {
		report |= busyFlag
	}
	if l.IsOutlier {
		report |= outlierFlag
	}
	return report
}

func decodeReport(report uint32) Load {
	return Load{
		Saturation: float64(uint8(report)) / math.MaxUint8,
		QueueDelay: time.Duration(uint8(report>>queueDelayShift)) * delayUnit,
		IODelay:    time.Duration(uint8(report>>ioDelayShift)) * delayUnit,
		IsBusy:     report&busyFlag != 0, IsOutlier: report&outlierFlag != 0,
	}
}

const (
	// A report counts for loadLifetime. An outlier is called rarely and answers late, so its report counts for longer.
	loadLifetime        = 2 * time.Second
	outlierLoadLifetime = 10 * time.Second
)

// RecordLoad stores a report that has just arrived from target.
func (t *Table[Target]) RecordLoad(target Target, report uint32) {
	t.updateState(target, func(state *targetState) { state.load, state.loadTime = decodeReport(report), time.Now() })
}

// GetLoad returns the zero value if target has sent no report recently.
func (t *Table[Target]) GetLoad(target Target) Load {
	load, _ := t.copyState(target).getLoad(time.Now())
	return load
}

func (s targetState) getLoad(now time.Time) (_ Load, isRecent bool) {
	if age := now.Sub(s.loadTime); age < loadLifetime || s.load.IsOutlier && age < outlierLoadLifetime {
		return s.load, true
	}
	return Load{}, false
}

// listLoads returns the recent reports of all targets but self.
func (t *Table[Target]) listLoads(self Target) map[Target]Load {
	now, loads := time.Now(), map[Target]Load{}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for target, state := range t.targets {
		if load, isRecent := state.getLoad(now); isRecent && target != self {
			loads[target] = load
		}
	}
	return loads
}
