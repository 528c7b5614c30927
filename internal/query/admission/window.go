package admission

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"ringlog/internal/status"
)

const (
	// minLimit queries keep a tenant's workers busy if they are slow enough to be late. It is also a browser's number of connections.
	minLimit = 6
	// With these steps, a window in which all queries are late halves in the time that they take, and it settles where a
	// fifth of them are.
	limitDecrement = 0.5
	limitIncrement = 0.125
	// A backlog may end by itself: it may be a dashboard's panels, or follow from a fault. For its first graceQueryCount queries,
	// the limit is therefore at least burstQueryCount.
	burstQueryCount = 32
	graceQueryCount = 64
	// A backlog has ended when the window is nearly empty, and has refused nothing for recoveryTime.
	recoveryTime = 5 * time.Second
	// leaseTimeout frees the leases of a coordinator that has crashed or is paused.
	leaseTimeout = 3 * renewalInterval
	// lagTimeout is the time for which an eventLag applies. It outlasts the start of the next round.
	lagTimeout = 3 * time.Second
)

type costClass uint8

const (
	classCheap costClass = iota
	classScan
	classHeavy
	// classLimited counts the calls of RunWithinLimit, whatever their cost.
	classLimited
	// classWide is for a query of over maxNarrowRange that is no scan so far.
	classWide
)

// classRanks orders the classes through which a query can move.
var classRanks = [...]int{classCheap: 0, classWide: 1, classScan: 2, classHeavy: 3}

type windowKey struct {
	Tenant string    `cbor:"1,keyasint"`
	Class  costClass `cbor:"2,keyasint,omitempty"`
}

type leaseEvent uint8

const (
	eventAcquire leaseEvent = iota
	eventRenew
	eventRelease
	// eventLag has no lease. It says that the tenant's publishing lacks CPU time.
	eventLag
)

// leaseUpdate is the message from a query's coordinator to its tenant's owner.
type leaseUpdate struct {
	Window windowKey  `cbor:"1,keyasint"`
	ID     uint64     `cbor:"2,keyasint"`
	Event  leaseEvent `cbor:"3,keyasint"`
	IsLate bool       `cbor:"4,keyasint,omitempty"`
	// CoordinatorID is random for each process.
	CoordinatorID uint64 `cbor:"5,keyasint"`
	// MaxCount is the limit of a window of classLimited.
	MaxCount int `cbor:"6,keyasint,omitempty"`
}

type lease struct {
	renewalTime   time.Time
	isLate        bool
	coordinatorID uint64
	// position is the number of leases that the window had before this one.
	position int
}

// window limits the running queries of one tenant and kind. Like a TCP congestion window, it has no limit until queries are
// late. It then shrinks with each query that becomes late, and grows with each one that finishes in time.
type window struct {
	leases map[uint64]lease
	limit  float64
	// The counts are those since the last backlog ended.
	admissionCount, refusalCount int
	refusalTime                  time.Time
}

// hasLateLease returns false if w is nil.
func (w *window) hasLateLease() bool {
	return w != nil && slices.ContainsFunc(slices.Collect(maps.Values(w.leases)), func(held lease) bool { return held.isLate })
}

// limitPolicy overrides the limit of a window for one admission.
type limitPolicy uint8

const (
	policyDefault limitPolicy = iota
	// With policyGrace, the limit is at least burstQueryCount.
	policyGrace
	// With policyMinimum, the limit is minLimit.
	policyMinimum
)

// applyUpdate returns false if it refuses or revokes a lease.
func (w *window) applyUpdate(update leaseUpdate, now time.Time, policy limitPolicy) bool {
	held, exists := w.leases[update.ID]
	if !exists {
		held.position = len(w.leases)
	}
	switch {
	case update.Event == eventAcquire && !w.tryAdmit(update.CoordinatorID, now, policy):
		return false
	case update.Event == eventRelease:
		if !update.IsLate {
			w.limit += limitIncrement
		}
		delete(w.leases, update.ID)
		return true
	case w.isRevocable(held):
		w.shrinkLimit()
		delete(w.leases, update.ID)
		return false
	case update.IsLate && !held.isLate:
		w.shrinkLimit()
	}
	w.leases[update.ID] = lease{now, update.IsLate, update.CoordinatorID, held.position}
	return true
}

func (w *window) shrinkLimit() {
	// A late query among few is slow by its own cost.
	if len(w.leases) > minLimit {
		w.limit = max(min(w.limit, float64(len(w.leases)))-limitDecrement, minLimit)
	}
}

// isRevocable reports whether held is among the excess of a sudden overload. All queries of its first second are admitted,
// because none is late yet, and they can take a minute. Many refusals distinguish that overload from one large batch.
func (w *window) isRevocable(held lease) bool {
	return held.isLate && held.position >= burstQueryCount && w.refusalCount >= burstQueryCount && float64(len(w.leases)) > w.limit+burstQueryCount
}

// countCompetingLeases omits the leases of the other coordinator that has the most. Those of a slow node would otherwise fill
// the window, and refuse the tenant on all nodes.
func (w *window) countCompetingLeases(coordinatorID uint64) int {
	counts, maxCount := map[uint64]int{}, 0
	for _, held := range w.leases {
		if held.coordinatorID != coordinatorID {
			counts[held.coordinatorID]++
			maxCount = max(maxCount, counts[held.coordinatorID])
		}
	}
	return len(w.leases) - maxCount
}

func (w *window) tryAdmit(coordinatorID uint64, now time.Time, policy limitPolicy) bool {
	if len(w.leases) == 0 {
		w.limit = math.Inf(1)
	}
	if len(w.leases) < minLimit/2 && now.Sub(w.refusalTime) >= recoveryTime {
		w.admissionCount = 0
		w.refusalCount = 0
	}
	isWithinBurst := (policy == policyGrace || w.admissionCount < graceQueryCount) && len(w.leases) < burstQueryCount
	if policy == policyMinimum {
		w.limit, isWithinBurst = minLimit, false
	}
	if !isWithinBurst && float64(len(w.leases)) >= w.limit && float64(w.countCompetingLeases(coordinatorID)) >= w.limit {
		w.refusalTime = now
		w.refusalCount++
		return false
	}
	w.admissionCount++
	return true
}

// windowTable holds the windows that have leases or a backlog. It is safe for concurrent use.
type windowTable struct {
	mutex     sync.Mutex
	windows   map[windowKey]*window
	lastSweep time.Time
	// lagTimes holds the time of each tenant's last eventLag.
	lagTimes map[string]time.Time
}

func (t *windowTable) applyUpdate(update leaseUpdate) error {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.lastSweep) >= renewalInterval {
		t.removeExpiredLeases(now)
	}
	if update.Event == eventLag {
		t.lagTimes[update.Window.Tenant] = now
		return nil
	}
	current := t.windows[update.Window]
	if current == nil {
		current = &window{leases: map[uint64]lease{}, limit: math.Inf(1)}
		t.windows[update.Window] = current
	}
	if update.Window.Class == classLimited {
		return current.applyLimitedUpdate(update, now)
	}
	if !current.applyUpdate(update, now, t.selectPolicy(update)) {
		return status.Errorf(status.RateLimited, "tenant %s has %d running queries of this kind, which is all that the cluster can answer in time; retry later",
			update.Window.Tenant, len(current.leases))
	}
	return nil
}

func (t *windowTable) selectPolicy(update leaseUpdate) limitPolicy {
	tenant, class := update.Window.Tenant, update.Window.Class
	_, isLagging := t.lagTimes[tenant]
	hasLateLease := func(class costClass) bool { return t.windows[windowKey{Tenant: tenant, Class: class}].hasLateLease() }
	switch {
	case update.Event != eventAcquire || class == classHeavy:
		return policyDefault
	case isLagging && class != classCheap && (hasLateLease(classWide) || hasLateLease(classScan)):
		// These late queries do not end by themselves: each reads the tenant's unpublished data, and delays its publishing.
		return policyMinimum
	case class != classScan && hasLateLease(classScan), class == classCheap && hasLateLease(classWide):
		// Late queries must not cause the refusal of cheaper ones. They delay those, and each is in their window until it has its listing.
		return policyGrace
	}
	return policyDefault
}

func (t *windowTable) removeExpiredLeases(now time.Time) {
	t.lastSweep = now
	maps.DeleteFunc(t.lagTimes, func(_ string, lagTime time.Time) bool { return now.Sub(lagTime) >= lagTimeout })
	for key, current := range t.windows {
		maps.DeleteFunc(current.leases, func(_ uint64, held lease) bool { return now.Sub(held.renewalTime) >= leaseTimeout })
		if len(current.leases) == 0 && now.Sub(current.refusalTime) >= recoveryTime {
			delete(t.windows, key)
		}
	}
}
