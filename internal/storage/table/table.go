package table

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/catalog"
)

const (
	// maxRootCount bounds the roots of a table, except for the current one and those of running counts.
	maxRootCount = 16
	// currentRootTimeout is the time after which a root that no request has named is too old for claims. A table that the
	// owner does not use then reads the manifest itself, and a root with a lower version can replace it after a rollback.
	currentRootTimeout = 15 * time.Second
	// unlistedObjectTimeout is how long a table keeps a root that nothing uses, or an object that no root lists.
	unlistedObjectTimeout = 30 * time.Second
	// maxObjectRows is the entry count above which an object of a root moves the horizon instead of being loaded.
	maxObjectRows = 4 << 20

	// These approximate the memory of a holder with its map entry, of a rowSet, and of a reference to a holder.
	holderBytes, rowSetBytes, pointerBytes = 320, 128, 8
)

// errUnknownRoot means that the table lacks a root, or the base of its delta. The sender repeats it without a base.
var errUnknownRoot = errors.New("the table lacks the root")

// missingRowsError means that the caller must pass the rows of objects to Table.addRows, and repeat its call.
type missingRowsError struct{ objects []missingObject }

type missingObject struct {
	object
	use rowUse
}

func (e *missingRowsError) Error() string {
	return fmt.Sprintf("the table lacks the rows of %d objects", len(e.objects))
}

// rowUse is a set of the forms in which a table holds an object's rows.
type rowUse uint8

const (
	// useIndex puts the rows in the sets of their seconds, where other rows find them. It is for checked objects.
	useIndex rowUse = 1 << iota
	// useList keeps them in holder.rows, for the validation of a slice.
	useList
)

// holder is an object or a claim that has rows. Its fields without atomic types change under the table's write lock.
type holder struct {
	// object is zero for a claim.
	object   object
	idDigest setDigest
	// claim is the claim that the holder is, or from which its object was written. It may be nil.
	claim *claim
	// isDropped means that the slots of the holder are garbage.
	isDropped bool
	// isUnreadable means that the object's rows cannot be loaded.
	isUnreadable bool
	// rootCount is the number of the table's roots that list the object. lastUse matters while it is 0.
	rootCount int
	lastUse   time.Time
	isIndexed atomic.Bool
	rows      atomic.Pointer[batch]
}

// root is the checked objects that a rootName identifies.
type root struct {
	name rootName
	// objects is sorted by compareObjects. unindexed holds those that were not indexed when the root was added.
	objects, unindexed []*holder
	lastUse            time.Time
	countCount         int
}

func (r *root) listsHolder(h *holder) bool {
	if h.rootCount == 0 {
		return false
	}
	_, isListed := slices.BinarySearchFunc(r.objects, h, func(a, b *holder) int { return compareObjects(&a.object, &b.object) })
	return isListed
}

// Table holds the rows of one tenant in one range. It is safe for concurrent use.
//
// Work on rows holds mutex for reading, and the lock of one second at a time. Everything that adds or removes a root, an
// object or a claim, or moves the horizon, holds mutex for writing. So that work sees one unchanging set of them.
type Table struct {
	multiplier uint64
	byteCount  atomic.Int64

	mutex sync.RWMutex
	// horizon is the first second whose rows the table holds. It never decreases.
	horizon int64
	objects map[catalog.ObjectID]*holder
	// roots is least recently used first. current is nil, or is the one of them that claims use.
	roots   []*root
	current *root
	claims  map[uint64]*claim
	counts  map[uint64]*count
	// commitTimes has the slices whose claims have ended within claimTimeout, and whose flushers may not know of the commit yet.
	commitTimes map[uint64]time.Time

	// secondsMutex guards seconds while mutex is held for reading.
	secondsMutex sync.Mutex
	seconds      map[int64]*rowSet
	// expectedCounts estimates the rows of each second while objects are being loaded. secondsMutex guards it.
	expectedCounts map[int64]int64
}

// newTable returns an empty table. seed must be unknown to the tenant.
func newTable(seed uint64) *Table {
	const oddBits = 0x9E3779B97F4A7C15
	return &Table{
		multiplier: seed*2 ^ oddBits, horizon: math.MinInt64, objects: map[catalog.ObjectID]*holder{},
		claims: map[uint64]*claim{}, counts: map[uint64]*count{}, seconds: map[int64]*rowSet{},
		commitTimes: map[uint64]time.Time{},
	}
}

func (t *Table) findRoot(name rootName) *root {
	if index := slices.IndexFunc(t.roots, func(known *root) bool { return known.name == name }); index >= 0 {
		return t.roots[index]
	}
	return nil
}

// addRoot makes the root of delta known, or returns errUnknownRoot.
func (t *Table) addRoot(delta *rootDelta, now time.Time) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	named := t.findRoot(delta.Name)
	if named == nil {
		if named = t.applyDelta(delta, now); named == nil {
			return errUnknownRoot
		}
	}
	named.lastUse = now
	t.roots = append(slices.DeleteFunc(t.roots, func(known *root) bool { return known == named }), named)
	if !t.hasCurrentRoot(now) || named.name.Version >= t.current.name.Version {
		t.current = named
		t.raiseHorizon(named.name.MinSecond)
		t.endCommittedClaims(delta.Added, now)
	}
	excessCount := len(t.roots) - maxRootCount
	t.removeRoots(now, func(known *root) bool {
		excessCount--
		return excessCount >= 0 && known != named
	})
	return nil
}

func (t *Table) hasCurrentRoot(now time.Time) bool {
	return t.current != nil && now.Sub(t.current.lastUse) < currentRootTimeout
}

// applyDelta returns nil if the table lacks the base of delta, or if the result does not match its name.
func (t *Table) applyDelta(delta *rootDelta, now time.Time) *root {
	base := &root{}
	if delta.Base != nil {
		if base = t.findRoot(*delta.Base); base == nil {
			return nil
		}
	}
	next := &root{name: delta.Name, objects: make([]*holder, 0, len(base.objects)+len(delta.Added))}
	added, removedIndexes := delta.Added, delta.RemovedIndexes
	for index, kept := range base.objects {
		if len(removedIndexes) > 0 && removedIndexes[0] == index {
			removedIndexes = removedIndexes[1:]
			continue
		}
		for ; len(added) > 0 && compareObjects(&added[0], &kept.object) < 0; added = added[1:] {
			next.objects = append(next.objects, t.ensureHolder(&added[0], now))
		}
		next.objects = append(next.objects, kept)
	}
	for index := range added {
		next.objects = append(next.objects, t.ensureHolder(&added[index], now))
	}
	var digest setDigest
	for _, listed := range next.objects {
		digest.add(listed.idDigest)
	}
	if digest != delta.Name.Digest {
		return nil
	}
	for _, listed := range next.objects {
		if listed.rootCount++; !listed.isIndexed.Load() {
			next.unindexed = append(next.unindexed, listed)
		}
	}
	t.byteCount.Add(next.getBytes())
	return next
}

func (r *root) getBytes() int64 { return int64(cap(r.objects)+cap(r.unindexed)) * pointerBytes }

// removeRoots removes the selected roots that are not in use. It visits them least recently used first.
func (t *Table) removeRoots(now time.Time, isSelected func(*root) bool) {
	t.roots = slices.DeleteFunc(t.roots, func(known *root) bool {
		if known == t.current || known.countCount > 0 || !isSelected(known) {
			return false
		}
		for _, listed := range known.objects {
			if listed.rootCount--; listed.rootCount == 0 {
				listed.lastUse = now
			}
		}
		t.byteCount.Add(-known.getBytes())
		return true
	})
}

func (t *Table) ensureHolder(described *object, now time.Time) *holder {
	h := t.objects[described.ID]
	if h == nil {
		h = &holder{object: *described, idDigest: hashObjectID(described.ID)}
		t.objects[described.ID] = h
		t.byteCount.Add(holderBytes)
	}
	h.lastUse = now
	return h
}

// checkCoverage returns the first second for which the table can answer for r, or the objects of r that it must index
// before it answers for seconds.
func (t *Table) checkCoverage(r *root, seconds secondRange) (minSecond int64, _ error) {
	minSecond = max(t.horizon, r.name.MinSecond)
	for _, listed := range r.unindexed {
		if !listed.isIndexed.Load() && (listed.isUnreadable || listed.object.Section.EntryCount > maxObjectRows) {
			minSecond = max(minSecond, listed.object.getSeconds().Max+1)
		}
	}
	seconds.Min = max(seconds.Min, minSecond)
	var missing []missingObject
	// The newest objects come first, so that a shortage of memory saves the loading of the oldest.
	for _, listed := range slices.Backward(r.unindexed) {
		if !listed.isIndexed.Load() && listed.object.getSeconds().overlaps(seconds) {
			missing = append(missing, missingObject{listed.object, useIndex})
		}
	}
	if missing != nil {
		return 0, &missingRowsError{missing}
	}
	return minSecond, nil
}

// lockSet locks the set in sets for the second of group. With isAdding, it has room for the rows of group. Otherwise the
// result is nil if there is no such set.
func (t *Table) lockSet(sets map[int64]*rowSet, group rowGroup, isAdding bool) *rowSet {
	// A second is complete about this much later, and the next ones have about as many rows.
	const neighborDistance = 4
	t.secondsMutex.Lock()
	set, expectedCount := sets[group.Second], t.expectedCounts[group.Second]
	if set == nil && isAdding {
		set = &rowSet{multiplier: t.multiplier, slots: make([]slot, 1)}
		sets[group.Second] = set
		t.byteCount.Add(set.getBytes())
	}
	for _, second := range [...]int64{group.Second - neighborDistance, group.Second + neighborDistance} {
		if neighbor := sets[second]; neighbor != nil {
			expectedCount = max(expectedCount, neighbor.publishedCount.Load())
		}
	}
	t.secondsMutex.Unlock()
	if set == nil {
		return nil
	}
	set.mutex.Lock()
	if isAdding && !set.hasRoom(group.countRows()) {
		t.byteCount.Add(set.growSlots(group.countRows(), int(expectedCount)))
	}
	set.publishedCount.Store(int64(set.usedCount))
	return set
}

// expectObjects lets the sets grow at once for the rows of objects, or ends that if there are none. An object counts for
// its last second.
func (t *Table) expectObjects(objects []missingObject, rangeCount int) {
	counts := map[int64]int64{}
	for index := range objects {
		counts[objects[index].getSeconds().Max] += objects[index].Section.EntryCount / int64(rangeCount)
	}
	t.secondsMutex.Lock()
	defer t.secondsMutex.Unlock()
	t.expectedCounts = counts
}

// addHolder returns the value for the slots of h in set, which is locked.
func (t *Table) addHolder(set *rowSet, h *holder) int {
	set.holders = append(set.holders, h)
	t.byteCount.Add(pointerBytes)
	return len(set.holders) - 1
}

func (s *rowSet) getBytes() int64 {
	return rowSetBytes + int64(len(s.slots))*slotBytes + int64(len(s.holders))*pointerBytes
}

// addRows stores all rows that the object id has in the table's range. It does nothing for an unknown object.
func (t *Table) addRows(id catalog.ObjectID, use rowUse, rows batch) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	h := t.objects[id]
	if h == nil {
		return
	}
	if use&useList != 0 && h.rows.CompareAndSwap(nil, &rows) {
		t.byteCount.Add(int64(rows.countRows()) * rowBytes)
	}
	if use&useIndex == 0 || h.isIndexed.Load() {
		return
	}
	for _, group := range rows {
		if group.Second >= t.horizon && group.countRows() > 0 {
			t.indexGroup(h, group)
		}
	}
	h.isIndexed.Store(true)
}

// indexGroup gives h a slot for each row of group. That replaces the slot of its claim, so an entry takes only one.
func (t *Table) indexGroup(h *holder, group rowGroup) {
	set := t.lockSet(t.seconds, group, true)
	defer set.mutex.Unlock()
	value := t.addHolder(set, h)
	for index := range group.countRows() {
		digest, level := set.getRow(group, index)
		var replaced *slot
		target := set.visitSlots(digest, func(found *slot) {
			if other := set.holders[found.getValue()]; other == h || other.isDropped || h.claim != nil && other == &h.claim.holder {
				replaced = found
			}
		})
		if replaced != nil {
			target = replaced
		}
		set.setSlot(target, newSlot(digest, level, value))
	}
}

// markUnreadable records that the bucket lacks the object id, or has it damaged.
func (t *Table) markUnreadable(id catalog.ObjectID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if h := t.objects[id]; h != nil {
		h.isUnreadable = true
	}
}

func (t *Table) releaseRows(h *holder) {
	if rows := h.rows.Swap(nil); rows != nil {
		t.byteCount.Add(-int64(rows.countRows()) * rowBytes)
	}
}

func (t *Table) getHorizon() int64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.horizon
}

func (t *Table) raiseHorizon(horizon int64) {
	if horizon <= t.horizon {
		return
	}
	t.horizon = horizon
	maps.DeleteFunc(t.seconds, func(second int64, set *rowSet) bool {
		if second < horizon {
			t.byteCount.Add(-set.getBytes())
		}
		return second < horizon
	})
}

// evictOldestSecond moves the horizon past the oldest second with rows, and reports whether there is one up to maxSecond.
func (t *Table) evictOldestSecond(maxSecond int64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	oldest := int64(math.MaxInt64)
	for second := range t.seconds {
		oldest = min(oldest, second)
	}
	if oldest <= maxSecond {
		t.raiseHorizon(oldest + 1)
	}
	return oldest <= maxSecond
}

// removeExpired removes the claims, counts, roots and objects whose timeouts have passed at now.
func (t *Table) removeExpired(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, open := range t.claims {
		if now.Sub(open.lastRenewal) >= claimTimeout {
			t.endClaim(open)
		}
	}
	maps.DeleteFunc(t.commitTimes, func(_ uint64, commitTime time.Time) bool { return now.Sub(commitTime) >= claimTimeout })
	for id, running := range t.counts {
		if now.Sub(running.startTime) >= countTimeout {
			t.removeCount(id)
		}
	}
	t.removeRoots(now, func(known *root) bool { return now.Sub(known.lastUse) >= unlistedObjectTimeout })
	for id, h := range t.objects {
		if h.rootCount > 0 && h.rows.Load() == nil || now.Sub(h.lastUse) < unlistedObjectTimeout {
			continue
		}
		if t.releaseRows(h); h.rootCount == 0 {
			h.isDropped = true
			delete(t.objects, id)
			t.byteCount.Add(-holderBytes)
		}
	}
}
