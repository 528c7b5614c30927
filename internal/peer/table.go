// Package peer makes a call to one of several equivalent targets. It holds a node's only view of their health and speed.
//
// A call moves to the next target at once if one fails or is unreachable. A target that is merely late gets a hedge: a
// second attempt beside the first. When all targets are late, the cause is overload, and hedges would sustain it. So the
// delay follows the latency of recent calls, and only a tenth of a target's calls may be hedged. A call that is overdue, far
// later than that, is always hedged: a target that answers pings but no calls earns no hedges.
//
// Each reply of a node also carries its Load, by which callers place work before any call is late. See Monitor.
package peer

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/wait"
)

// Condition is how likely a target is to answer soon. Lower is better.
type Condition int

// The conditions.
const (
	Healthy Condition = iota
	// Degraded is for a target that works without its usual redundancy.
	Degraded
	// Slow means that a recent call to the target failed, or lost to its hedge.
	Slow
	// Avoided means that the target is an outlier, ejected or silent. It is worth a cache miss to use another one.
	Avoided
	Unreachable
)

const (
	// slowDuration covers the time that the transport needs to declare a silent node unreachable.
	slowDuration = 1500 * time.Millisecond
	// callsPerHedge calls earn one hedge, and at most maxSavedHedges are saved.
	callsPerHedge  = 10
	maxSavedHedges = 10
	// idleTimeout is how long the state of an unused target is kept.
	idleTimeout = 10 * time.Minute
)

// Table holds what recent calls have shown about their targets. It is safe for concurrent use.
type Table[Target comparable] struct {
	getReachability func(Target) Condition
	// ownRoundTrip is the median over this node's neighbors, in nanoseconds.
	ownRoundTrip atomic.Int64
	// inZoneOutage holds nil or an immutable map of the targets in suspected zones, with true if the outage is confirmed.
	inZoneOutage atomic.Pointer[map[Target]bool]
	// outliers holds nil or an immutable set.
	outliers atomic.Pointer[map[Target]bool]

	mutex     sync.Mutex
	targets   map[Target]*targetState
	lastSweep time.Time
	sendProbe prober[Target]
}

type targetState struct {
	slowUntil, lastCall time.Time
	// spentCallCount is the number of calls that must follow before all hedges are earned again.
	spentCallCount int

	// load is the last report, which arrived at loadTime.
	load     Load
	loadTime time.Time

	ejectionEnd     time.Time
	ejectionBackoff wait.Backoff

	// The last probe started at probeTime. roundTrip is the duration of the last one that has ended, or 0 if that failed.
	isProbing bool
	probeTime time.Time
	roundTrip time.Duration
}

// NewTable returns a table for targets whose condition is never better than the result of getReachability.
func NewTable[Target comparable](getReachability func(Target) Condition) *Table[Target] {
	return &Table[Target]{getReachability: getReachability, targets: map[Target]*targetState{}}
}

// Nodes is the table that all services of a node share.
type Nodes = Table[model.Peer]

// NewNodes returns a table of nodes. isHealthy is transport.Client.IsHealthy.
func NewNodes(isHealthy func(model.Peer) bool) *Nodes {
	return NewTable(func(node model.Peer) Condition {
		if isHealthy(node) {
			return Healthy
		}
		return Unreachable
	})
}

// GetCondition returns the present condition of target.
func (t *Table[Target]) GetCondition(target Target) Condition {
	condition, state, now := t.getReachability(target), t.copyState(target), time.Now()
	load, isRecent := state.getLoad(now)
	if !isRecent && t.isInZoneOutage(target) {
		return Unreachable
	}
	if load.IsOutlier || t.isListedOutlier(target) || now.Before(state.ejectionEnd) || t.isSilent(state, now) {
		return max(condition, Avoided)
	}
	if now.Before(state.slowUntil) {
		return max(condition, Slow)
	}
	return condition
}

// copyState returns the zero value for an unknown target.
func (t *Table[Target]) copyState(target Target) targetState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.targets[target]; state != nil {
		return *state
	}
	return targetState{}
}

// SelectTarget returns the index of the first of targets that is at least as good as acceptable, or else of the first
// of the best. It ignores the indexes for which isExcluded, which may be nil, is true, and returns -1 if none remains.
func (t *Table[Target]) SelectTarget(targets []Target, acceptable Condition, isExcluded func(int) bool) (selected int, best Condition) {
	selected = -1
	for index, target := range targets {
		if isExcluded != nil && isExcluded(index) {
			continue
		}
		condition := t.GetCondition(target)
		if condition <= acceptable {
			return index, condition
		}
		if selected < 0 || condition < best {
			selected = index
			best = condition
		}
	}
	return selected, best
}

func (t *Table[Target]) updateState(target Target, update func(*targetState)) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.lastSweep) > idleTimeout {
		maps.DeleteFunc(t.targets, func(_ Target, state *targetState) bool { return now.Sub(state.lastCall) > idleTimeout })
		t.lastSweep = now
	}
	state := t.targets[target]
	if state == nil {
		state = &targetState{ejectionBackoff: wait.Backoff{Min: minEjectionTime, Max: maxEjectionTime}}
		t.targets[target] = state
	}
	state.lastCall = now
	update(state)
}

func (t *Table[Target]) recordSuccess(target Target) {
	t.updateState(target, func(state *targetState) {
		state.slowUntil = time.Time{}
		state.spentCallCount = max(state.spentCallCount-1, 0)
	})
}

func (t *Table[Target]) markSlow(target Target) {
	t.updateState(target, func(state *targetState) { state.slowUntil = time.Now().Add(slowDuration) })
}

// trySpendHedge reports whether a call to target may be hedged, and counts the hedge if so.
func (t *Table[Target]) trySpendHedge(target Target) (isAllowed bool) {
	t.updateState(target, func(state *targetState) {
		isAllowed = state.spentCallCount <= (maxSavedHedges-1)*callsPerHedge
		if isAllowed {
			state.spentCallCount += callsPerHedge
		}
	})
	return isAllowed
}
