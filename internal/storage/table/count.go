package table

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"ringlog/internal/status"
)

const (
	// countTimeout ends a count whose coordinator has failed.
	countTimeout = 30 * time.Second
	// maxCountMarginSeconds is how far a count stays ahead of the horizon, which moves while it runs.
	maxCountMarginSeconds = 5
	// largeCountDivisor is the inverse of the share of the rows of all counts from which one is large.
	largeCountDivisor = 8
)

// count holds the rows that the sources of one count have sent, and that its root lacks. The value of a slot is the
// index of the first source that has sent its row.
type count struct {
	root      *root
	seconds   secondRange
	startTime time.Time
	sets      map[int64]*rowSet
	rowCount  atomic.Int64
}

// countState identifies a count on one table, and says from which second on that table answers.
type countState struct {
	_         struct{} `cbor:",toarray"`
	ID        uint64
	MinSecond int64
}

// countRequest holds rows of some sources of a count.
type countRequest struct {
	ID   uint64 `cbor:"1,keyasint"`
	Rows batch  `cbor:"2,keyasint"`
	// SourceIndexes holds 4 little-endian bytes for each row.
	SourceIndexes []byte `cbor:"3,keyasint"`
}

// beginCount starts a count of seconds. The table's node chooses id, so that no repeated request can recreate a count
// whose rows are lost.
func (t *Table) beginCount(id uint64, name rootName, seconds secondRange, now time.Time) (countState, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	named := t.findRoot(name)
	if named == nil {
		return countState{}, errUnknownRoot
	}
	minSecond, err := t.checkCoverage(named, seconds)
	if err != nil {
		return countState{}, err
	}
	seconds.Min = max(seconds.Min, minSecond+min(max(name.NewestSecond-minSecond, 0)/4, maxCountMarginSeconds))
	named.countCount++
	t.counts[id] = &count{root: named, seconds: seconds, startTime: now, sets: map[int64]*rowSet{}}
	return countState{ID: id, MinSecond: seconds.Min}, nil
}

// addCountRows returns the kind of each row of request. It refuses rows for which the table cannot answer any more,
// and those beyond maxCountBytes for all counts, so that queries cannot take the horizon from the slices.
func (t *Table) addCountRows(request *countRequest, maxCountBytes int64) ([]Kind, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	running, rowCount := t.counts[request.ID], request.Rows.countRows()
	if running == nil || len(request.SourceIndexes) != 4*rowCount {
		return nil, status.Errorf(status.Unavailable, "the table has no count %d with %d rows", request.ID, rowCount)
	}
	totalCount := running.rowCount.Add(int64(rowCount))
	for _, other := range t.counts {
		if other != running {
			totalCount += other.rowCount.Load()
		}
	}
	if totalCount*2*slotBytes > maxCountBytes {
		// A large count must be divided, and a small one need only wait for the others.
		code := status.Unavailable
		if running.rowCount.Load() >= totalCount/largeCountDivisor {
			code = status.TooLarge
		}
		return nil, status.Errorf(code, "the counts of the table have %d rows, which exceeds %d bytes", totalCount, maxCountBytes)
	}
	kinds := make([]Kind, 0, rowCount)
	for _, group := range request.Rows {
		if group.Second < max(t.horizon, running.seconds.Min) || group.Second > running.seconds.Max {
			return nil, status.Errorf(status.Unavailable, "second %d is outside the count, whose table begins at %d", group.Second, t.horizon)
		}
		if group.countRows() > 0 {
			kinds = t.findCommittedRows(running.root, group, kinds)
			t.addUncommittedRows(running, group, kinds[len(kinds)-group.countRows():], request.SourceIndexes[4*(len(kinds)-group.countRows()):])
		}
	}
	return kinds, nil
}

// findCommittedRows appends the kind that each row of group has by the objects of r.
func (t *Table) findCommittedRows(r *root, group rowGroup, kinds []Kind) []Kind {
	set := t.lockSet(t.seconds, group, false)
	if set == nil {
		return append(kinds, make([]Kind, group.countRows())...)
	}
	defer set.mutex.Unlock()
	for index := range group.countRows() {
		digest, level := set.getRow(group, index)
		kind := KindNew
		set.visitSlots(digest, func(found *slot) {
			if r.listsHolder(set.holders[found.getValue()]) {
				kind = found.getCopyKind(level)
			}
		})
		kinds = append(kinds, kind)
	}
	return kinds
}

// addUncommittedRows changes the kind of each new row of group that another source has sent first.
func (t *Table) addUncommittedRows(running *count, group rowGroup, kinds []Kind, sourceIndexes []byte) {
	set := t.lockSet(running.sets, group, true)
	defer set.mutex.Unlock()
	for index, kind := range kinds {
		if kind != KindNew {
			continue
		}
		digest, level := set.getRow(group, index)
		sourceIndex := int(binary.LittleEndian.Uint32(sourceIndexes[4*index:]))
		if found, _ := set.findSlot(digest, set.getFirstIndex(digest)); found.tag == 0 {
			set.setSlot(found, newSlot(digest, level, sourceIndex))
		} else if found.getValue() != sourceIndex {
			kinds[index] = found.getCopyKind(level)
		}
	}
}

func (t *Table) endCount(id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeCount(id)
}

func (t *Table) removeCount(id uint64) {
	if ended := t.counts[id]; ended != nil {
		for _, set := range ended.sets {
			t.byteCount.Add(-set.getBytes())
		}
		ended.root.countCount--
		delete(t.counts, id)
	}
}

// removeCounts ends all counts, and reports whether there was one.
func (t *Table) removeCounts() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hadCount := len(t.counts) > 0
	for id := range t.counts {
		t.removeCount(id)
	}
	return hadCount
}
