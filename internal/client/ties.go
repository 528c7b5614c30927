package client

import (
	"fmt"
	"hash/maphash"
	"slices"
)

// maxTieRestartCount bounds how often the entries of one timestamp are read again.
const maxTieRestartCount = 20

var tieSeed = maphash.MakeSeed()

// yieldedTies records the yielded entries of a timestamp that spans pages. After a 409, QueryPages reads that timestamp again, and
// omits each line as often as it has yielded it.
type yieldedTies struct {
	timestamp    int64
	hashes       []uint64
	restartCount int
	// repeatCounts counts the hashes that were not read again since the last restart. repeatCount is their sum.
	repeatCounts map[uint64]int
	repeatCount  int
}

func hashEntry(entry Entry) uint64 {
	return maphash.Comparable(tieSeed, [...]string{entry.Labels.String(), entry.Line, string(entry.Fields)})
}

// addEntries records entries, and forgets those of any other timestamp.
func (t *yieldedTies) addEntries(entries []Entry) {
	for _, entry := range entries {
		if entry.Timestamp != t.timestamp {
			*t = yieldedTies{timestamp: entry.Timestamp}
		}
		t.hashes = append(t.hashes, hashEntry(entry))
	}
}

// restart prepares for reading the timestamp again, or returns why that is not possible.
func (t *yieldedTies) restart() error {
	if t.restartCount++; t.restartCount > maxTieRestartCount {
		return fmt.Errorf("failed or concurrent pushes have changed the lines with the timestamp %s during the query; "+
			"repeat it when they have ended", formatTimestamp(t.timestamp))
	}
	t.repeatCounts, t.repeatCount = map[uint64]int{}, len(t.hashes)
	for _, hash := range t.hashes {
		t.repeatCounts[hash]++
	}
	return nil
}

// removeRepeats returns those of entries that were not yielded before the last restart, and whether entries continue a restart.
func (t *yieldedTies) removeRepeats(entries []Entry) (_ []Entry, isRestarted bool) {
	if t.repeatCount == 0 || len(entries) == 0 || entries[0].Timestamp != t.timestamp {
		t.repeatCounts, t.repeatCount = nil, 0
		return entries, false
	}
	return slices.DeleteFunc(entries, func(entry Entry) bool {
		hash := hashEntry(entry)
		if entry.Timestamp != t.timestamp || t.repeatCounts[hash] == 0 {
			return false
		}
		t.repeatCounts[hash]--
		t.repeatCount--
		return true
	}), true
}
