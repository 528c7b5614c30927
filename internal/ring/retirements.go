package ring

import (
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

const (
	maxRetirements = 16
	// maxVersionStep is the largest difference of two observed versions between which no placement can have been added, made
	// writable and retired.
	maxVersionStep = 2
)

// Retirements refines State.GetPublishedThrough. That bound rises for all tenants whenever a placement is retired, although most of
// them keep their shards, whose replicas still report what they have published. Retirements remembers the placements that one process
// has seen retire, and applies each bound only to the tenants that have lost a partition (T3). It is safe for concurrent use.
type Retirements struct {
	mutex  sync.Mutex
	latest *Ring
	// base has only the bounds of a ring. They cover every retired placement that is not in retired, which is oldest first.
	base    *State
	retired []retiredPlacement
}

type retiredPlacement struct {
	Placement
	partitions candidates[Partition]
	// bounds has only the bounds of the first observed ring without the placement.
	bounds *State
}

// Observe takes each ring that the process gets. If it misses several in a row, all tenants get the bounds of the next one.
func (h *Retirements) Observe(next *Ring) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous := h.latest
	if previous != nil && previous.Version >= next.Version {
		return
	}
	h.latest = next
	bounds := &State{PublishedThrough: next.PublishedThrough, FuturePublishedThrough: next.FuturePublishedThrough}
	if previous == nil || !h.addRetirements(previous, next, bounds) {
		h.base, h.retired = bounds, nil
	}
	for len(h.retired) > maxRetirements {
		h.base, h.retired = h.retired[0].bounds, h.retired[1:]
	}
}

// addRetirements reports whether only the placements that it adds can have changed the bounds.
func (h *Retirements) addRetirements(previous, next *Ring, bounds *State) (isComplete bool) {
	if next.Version > previous.Version+maxVersionStep || next.GenerationFloor != previous.GenerationFloor ||
		previous.Recovering || next.Recovering {
		return false
	}
	isComplete = next.PublishedThrough == previous.PublishedThrough && maps.Equal(next.FuturePublishedThrough, previous.FuturePublishedThrough)
	for index, placement := range previous.Placements {
		if !slices.ContainsFunc(next.Placements, func(live Placement) bool { return live.Number == placement.Number }) {
			h.retired, isComplete = append(h.retired, retiredPlacement{placement, previous.lookups.placements[index], bounds}), true
		}
	}
	return isComplete
}

// MayHavePublished reports whether a partition outside the tenant's read set in r may have published an entry of the tenant
// at or after minTimestamp.
func (h *Retirements) MayHavePublished(r *Ring, tenant string, minTimestamp int64) bool {
	h.Observe(r)
	if r.GetPublishedThrough(tenant) < minTimestamp {
		return false
	}
	h.mutex.Lock()
	base, retired := h.base, h.retired
	h.mutex.Unlock()
	hasLeft := func(partition Partition) bool { return !r.IsInReadSet(tenant, partition.ID) }
	return base.GetPublishedThrough(tenant) >= minTimestamp || slices.ContainsFunc(retired, func(placement retiredPlacement) bool {
		return placement.bounds.GetPublishedThrough(tenant) >= minTimestamp &&
			slices.ContainsFunc(placement.partitions.selectFirst(xxh3.HashString(tenant), placement.GetShardSize(tenant)), hasLeft)
	})
}
