package table

import (
	"time"

	"ringlog/internal/catalog"
)

const (
	// claimTimeout is the time after its last renewal at which a claim ends.
	claimTimeout = 10 * time.Second
	// maxClaimMarginSeconds is how far the rows that a claim accepts stay ahead of the horizon, which moves while their slice
	// is encoded. The margin of a short horizon is a quarter of its length. So is that of a table without enough memory: each
	// second of a burst evicts ten earlier ones.
	maxClaimMarginSeconds = 30
)

// claim holds the rows that a slice will write to its checked objects. It ends with their commit, with a later claim of
// one of its records, or after claimTimeout. Its holder is dropped then.
type claim struct {
	holder      holder
	sliceID     uint64
	source      catalog.Source
	lastRenewal time.Time
}

func (h *holder) isClaimed() bool { return h.claim != nil && !h.claim.holder.isDropped }

func (t *Table) endClaim(ended *claim) {
	if ended != nil && !ended.holder.isDropped {
		ended.holder.isDropped, ended.source = true, catalog.Source{}
		delete(t.claims, ended.sliceID)
	}
}

// endCommittedClaims is called with the objects that have entered the current root.
func (t *Table) endCommittedClaims(committed []object, now time.Time) {
	for index := range committed {
		if h := t.objects[committed[index].ID]; h != nil {
			if h.isClaimed() {
				t.commitTimes[h.claim.sliceID] = now
			}
			t.endClaim(h.claim)
			t.releaseRows(h)
		}
	}
}

func shareRecord(a, b catalog.Source) bool {
	return a.Partition == b.Partition && len(a.IDs.Intersect(b.IDs)) > 0
}

// claimRequest claims the rows of a slice in one range.
type claimRequest struct {
	SliceID uint64         `cbor:"1,keyasint"`
	Source  catalog.Source `cbor:"2,keyasint"`
	Rows    batch          `cbor:"3,keyasint,omitempty"`
}

// beginClaim replaces the earlier claims of the request's records. A replica that takes over from a failed flusher would
// otherwise find all its entries claimed.
func (t *Table) beginClaim(request *claimRequest, now time.Time) (*claim, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.hasCurrentRoot(now) {
		return nil, errUnknownRoot
	}
	for _, other := range t.claims {
		if other.isReplacedBy(request) {
			t.endClaim(other)
		}
	}
	return t.addClaim(request, now), nil
}

func (c *claim) isReplacedBy(request *claimRequest) bool {
	return c.sliceID == request.SliceID || shareRecord(c.source, request.Source)
}

func (t *Table) addClaim(request *claimRequest, now time.Time) *claim {
	own := &claim{sliceID: request.SliceID, source: request.Source, lastRenewal: now}
	own.holder.claim, t.claims[own.sliceID] = own, own
	return own
}

// restoreClaim adds a claim that another table has granted, unless a later one has replaced it. It needs no root, so it
// precedes the new claims, which wait while a new table loads.
func (t *Table) restoreClaim(request *claimRequest, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, other := range t.claims {
		if other.isReplacedBy(request) {
			return
		}
	}
	own := t.addClaim(request, now)
	for _, group := range request.Rows {
		if group.Second >= t.horizon && group.countRows() > 0 {
			t.indexGroup(&own.holder, group)
		}
	}
}

// claimRows returns the kind of each row, and claims the new ones. It returns errUnknownRoot without a current root.
func (t *Table) claimRows(request *claimRequest, now time.Time) ([]Kind, error) {
	own, err := t.beginClaim(request, now)
	if err != nil {
		return nil, err
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	minSecond, err := t.checkCoverage(t.current, noSeconds.addBatch(request.Rows))
	if err != nil {
		return nil, err
	}
	margin := max(t.current.name.NewestSecond-minSecond, 0) / 4
	if t.horizon <= t.current.name.MinSecond {
		margin = min(margin, maxClaimMarginSeconds)
	}
	minSecond += margin
	kinds := make([]Kind, 0, request.Rows.countRows())
	for _, group := range request.Rows {
		if group.Second >= minSecond && group.countRows() > 0 {
			kinds = t.claimGroup(own, group, kinds)
			continue
		}
		for range group.countRows() {
			kinds = append(kinds, KindUnchecked)
		}
	}
	return kinds, nil
}

func (t *Table) claimGroup(own *claim, group rowGroup, kinds []Kind) []Kind {
	set := t.lockSet(t.seconds, group, true)
	defer set.mutex.Unlock()
	value := t.addHolder(set, &own.holder)
	for index := range group.countRows() {
		digest, level := set.getRow(group, index)
		kind := KindNew
		empty := set.visitSlots(digest, func(found *slot) {
			if other := set.holders[found.getValue()]; other.isClaimed() || t.current.listsHolder(other) {
				kind = max(kind, found.getCopyKind(level))
			}
		})
		if kinds = append(kinds, kind); kind == KindNew {
			set.setSlot(empty, newSlot(digest, level, value))
		}
	}
	return kinds
}

// renewClaims returns those of sliceIDs that have neither a claim nor a recent commit.
func (t *Table) renewClaims(sliceIDs []uint64, now time.Time) (unknownIDs []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range sliceIDs {
		if open := t.claims[id]; open != nil {
			open.lastRenewal = now
		} else if t.commitTimes[id].IsZero() {
			unknownIDs = append(unknownIDs, id)
		}
	}
	return unknownIDs
}

// uploadedRows is the rows that a checked or spare object of a slice has in one range.
type uploadedRows struct {
	_       struct{} `cbor:",toarray"`
	Object  object
	IsSpare bool
	Rows    batch
}

// uploadRequest saves a table the loading of the objects of a slice.
type uploadRequest struct {
	SliceID uint64         `cbor:"1,keyasint"`
	Objects []uploadedRows `cbor:"2,keyasint"`
}

func getRowUse(isSpare bool) rowUse {
	if isSpare {
		return useList
	}
	return useList | useIndex
}

func (t *Table) addUploadedRows(request *uploadRequest, now time.Time) {
	t.mutex.Lock()
	for index := range request.Objects {
		t.ensureHolder(&request.Objects[index].Object, now).claim = t.claims[request.SliceID]
	}
	t.mutex.Unlock()
	for _, uploaded := range request.Objects {
		t.addRows(uploaded.Object.ID, getRowUse(uploaded.IsSpare), uploaded.Rows)
	}
}
