package table

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// verdict says what becomes of a submitted slice. Of several verdicts about one slice, the highest applies.
type verdict uint8

const (
	// verdictValid permits the commit. As the owner's reply, it means that the slice is committed.
	verdictValid verdict = iota
	// verdictWaiting permits the commit of the checked objects. An entry of a spare object has no holder yet, and another slice has
	// probably claimed it. As the owner's reply, it also covers a slice that could not be validated.
	verdictWaiting
	// verdictMissingRows means that the flusher must send the rows of the objects again.
	verdictMissingRows
	// verdictConflict means that another checked object has an entry of the slice's checked ones.
	verdictConflict
	// verdictExpired means that the horizon has passed one of the rows.
	verdictExpired
	// After the remaining verdicts, the objects must never be submitted again. Only the first comes from a table.
	verdictUnusableObject
	verdictCommittedRecord
	verdictUnknownOutcome
	verdictUnreadableManifest
)

// sliceObjects is the objects of a slice that need a validation.
type sliceObjects struct {
	_ struct{} `cbor:",toarray"`
	// MayLoadRows replaces verdictMissingRows by a load, for which the whole group waits.
	MayLoadRows    bool
	Checked, Spare []object
}

// finding is the result of the validation of one slice in one range. Its lists hold indexes of slices in the request.
type finding struct {
	_       struct{} `cbor:",toarray"`
	Verdict verdict
	// Conflicts holds the slices whose checked objects share an entry with those of this slice.
	Conflicts []int
	// Dependencies holds slices whose checked objects have the entries that the root lacks of the spare objects.
	Dependencies []int
	// HolderArrivalEnd exceeds the arrival of each holder of an entry of the spare objects.
	HolderArrivalEnd int64
}

func addIndex(indexes *[]int, index int) {
	if !slices.Contains(*indexes, index) {
		*indexes = append(*indexes, index)
	}
}

// validation compares a group of slices with one root, and with each other. Its methods require the table's read lock.
type validation struct {
	*Table
	root      *root
	minSecond int64
	// sliceIndexes has the holders of the group's checked objects.
	sliceIndexes map[*holder]int
}

// validateSlices returns a finding for each slice of group.
func (t *Table) validateSlices(name rootName, group []sliceObjects, now time.Time) ([]finding, error) {
	v := validation{Table: t, sliceIndexes: map[*holder]int{}}
	// holders has the checked objects of each slice, and then its spare ones.
	holders, findings := make([][]*holder, len(group)), make([]finding, len(group))
	t.mutex.Lock()
	for index, member := range group {
		for _, described := range slices.Concat(member.Checked, member.Spare) {
			holders[index] = append(holders[index], t.ensureHolder(&described, now))
		}
		if !member.MayLoadRows && slices.ContainsFunc(holders[index], func(h *holder) bool { return h.rows.Load() == nil }) {
			holders[index], findings[index].Verdict = nil, verdictMissingRows
			continue
		}
		for _, h := range holders[index][:len(member.Checked)] {
			v.sliceIndexes[h] = index
		}
	}
	t.mutex.Unlock()

	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if v.root = t.findRoot(name); v.root == nil {
		return nil, errUnknownRoot
	}
	if err := v.checkRows(slices.Concat(holders...)); err != nil {
		return nil, err
	}
	for index := range group {
		for _, h := range holders[index] {
			v.validateObject(h, index, &findings[index])
		}
	}
	return findings, nil
}

// checkRows sets v.minSecond if the table has the rows of holders, and of the root's objects in their seconds.
func (v *validation) checkRows(holders []*holder) (err error) {
	var missing []missingObject
	seconds := noSeconds
	for _, h := range holders {
		_, isChecked := v.sliceIndexes[h]
		switch rows := h.rows.Load(); {
		case h.isUnreadable:
		case h.isDropped || rows == nil || isChecked && !h.isIndexed.Load():
			missing = append(missing, missingObject{h.object, getRowUse(!isChecked)})
		default:
			seconds = seconds.addBatch(*rows)
		}
	}
	if missing != nil {
		return &missingRowsError{missing}
	}
	v.minSecond, err = v.checkCoverage(v.root, seconds)
	return err
}

func (v *validation) validateObject(h *holder, sliceIndex int, result *finding) {
	if h.isUnreadable || v.root.listsHolder(h) {
		result.Verdict = verdictUnusableObject
		return
	}
	_, isChecked := v.sliceIndexes[h]
	for _, group := range *h.rows.Load() {
		if group.Second < v.minSecond {
			result.Verdict = max(result.Verdict, verdictExpired)
			return
		}
		set := v.lockSet(v.seconds, group, false)
		if set == nil {
			// A checked object has put its own rows in the set, so this one is spare, and has no holder.
			result.Verdict = max(result.Verdict, verdictWaiting)
			return
		}
		for index := 0; index < group.countRows() && result.Verdict < verdictConflict; index++ {
			if isChecked {
				v.validateCheckedRow(set, group, index, h, result)
			} else {
				v.validateSpareRow(set, group, index, result)
			}
		}
		set.mutex.Unlock()
	}
	if slices.Contains(result.Conflicts, sliceIndex) {
		result.Verdict = verdictUnusableObject
	}
}

// validateCheckedRow enforces I13 for a row of own.
func (v *validation) validateCheckedRow(set *rowSet, group rowGroup, index int, own *holder, result *finding) {
	digest, _ := set.getRow(group, index)
	set.visitSlots(digest, func(found *slot) {
		other := set.holders[found.getValue()]
		if other == own {
			return
		}
		if v.root.listsHolder(other) {
			result.Verdict = verdictConflict
		} else if otherIndex, isMember := v.sliceIndexes[other]; isMember {
			addIndex(&result.Conflicts, otherIndex)
		}
	})
}

// validateSpareRow enforces I14. The holder needs the same level, since a count omits the spare copy.
func (v *validation) validateSpareRow(set *rowSet, group rowGroup, index int, result *finding) {
	digest, level := set.getRow(group, index)
	isInRoot, holderIndex := false, -1
	set.visitSlots(digest, func(found *slot) {
		other := set.holders[found.getValue()]
		otherIndex, isMember := v.sliceIndexes[other]
		isListed := v.root.listsHolder(other)
		if isMember || isListed {
			result.HolderArrivalEnd = max(result.HolderArrivalEnd, cmp.Or(other.object.ArrivalEnd, math.MaxInt64))
		}
		switch {
		case found.getLevel() != level:
		case isListed:
			isInRoot = true
		case isMember && (holderIndex < 0 || otherIndex < holderIndex):
			holderIndex = otherIndex
		}
	})
	switch {
	case isInRoot:
	case holderIndex >= 0:
		addIndex(&result.Dependencies, holderIndex)
	default:
		result.Verdict = max(result.Verdict, verdictWaiting)
	}
}

// decideVerdicts combines the findings of all ranges about sliceCount slices. The valid slices can be committed together,
// and with them the checked objects of the waiting ones.
//
// Of two slices with a conflict, the later one is rejected. A slice waits if one that it depends on commits nothing.
func decideVerdicts(findingsByRange [][]finding, sliceCount int) []verdict {
	verdicts := make([]verdict, sliceCount)
	for index := range verdicts {
		for _, findings := range findingsByRange {
			verdicts[index] = max(verdicts[index], findings[index].Verdict)
			for _, other := range findings[index].Conflicts {
				if other < index && verdicts[other] <= verdictWaiting {
					verdicts[index] = max(verdicts[index], verdictConflict)
				}
			}
		}
	}
	for _, findings := range findingsByRange {
		for index := range verdicts {
			if slices.ContainsFunc(findings[index].Dependencies, func(other int) bool { return verdicts[other] > verdictWaiting }) {
				verdicts[index] = max(verdicts[index], verdictWaiting)
			}
		}
	}
	return verdicts
}
