package probe

import (
	"bytes"
	"cmp"
	"slices"

	"ringlog/internal/model"
)

// identityTable finds entries by their identity.
type identityTable struct {
	// runs is sorted by key, with distinct keys.
	runs []model.Run
	// orders holds, for each run that was searched, the indexes of its entries in the order of compareIdentities.
	orders [][]int
}

func newIdentityTable(runs []model.Run) identityTable {
	return identityTable{runs: runs, orders: make([][]int, len(runs))}
}

// findRun returns the index of the run with key, which must exist.
func (t identityTable) findRun(key model.StreamKey) int {
	index, _ := slices.BinarySearchFunc(t.runs, key, func(run model.Run, key model.StreamKey) int { return bytes.Compare(run.Key, key) })
	return index
}

// findCopy returns the index, in a run, of the entry with the identity of target.
func (t identityTable) findCopy(runIndex int, target *model.Entry) (index int, isFound bool) {
	entries := t.runs[runIndex].Entries
	if t.orders[runIndex] == nil {
		t.orders[runIndex] = sortByIdentity(entries)
	}
	position, isFound := slices.BinarySearchFunc(t.orders[runIndex], target, func(index int, target *model.Entry) int {
		return compareIdentities(&entries[index], target)
	})
	if !isFound {
		return 0, false
	}
	return t.orders[runIndex][position], true
}

// compareIdentities returns 0 exactly if model.Entry.HasSameIdentity holds.
func compareIdentities(a, b *model.Entry) int {
	order := cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.Occurrence, b.Occurrence))
	if order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(a.Line, b.Line), bytes.Compare(a.Metadata, b.Metadata))
}

func sortByIdentity(entries []model.Entry) []int {
	order := make([]int, len(entries))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return compareIdentities(&entries[a], &entries[b]) })
	return order
}
