package metrics

import (
	"cmp"
	"context"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"ringlog/internal/model"
)

// The third round trip of a count usually reaches every node of the overlay, only to count a few resent pushes. The coordinator
// counts them itself if the second round trip has described them. That one therefore also identifies the late entries, before
// it is known which of them the base has.

// lineBytesPerLateByte converts the cost of hashing a line to the memory that the coordinator needs for an entryCopy.
const lineBytesPerLateByte = 4

// classifyDelay returns 0 for an entry that arrived within a second of its timestamp, and 1 more for each doubling of that.
func classifyDelay(entry model.Entry) int64 {
	delay := time.Duration(entry.Arrival)*time.Microsecond - time.Duration(entry.Timestamp)
	return int64(bits.Len64(uint64(max(delay, 0) / time.Second)))
}

// getDelayClass is highest for an object that consists of copies, whenever they arrived.
func (m *comparison) getDelayClass(source int, run listedRun) int64 {
	if section := m.sources[source].Section; section != nil && section.Object != nil && section.Object.HasEarlierCopies {
		return math.MaxInt32
	}
	return run.list.delayClasses[run.index]
}

// addLateCandidates adds the fingerprints of the highest delay classes to m.candidates, up to maxBytes.
func (m *comparison) addLateCandidates(maxBytes int64) {
	classBytes := map[int64]int64{}
	for source, run := range listRuns(m.lists) {
		if class := m.getDelayClass(source, run); class > 0 {
			entryBytes := entryCopyBytes + m.sources[source].GetRawBytes()/max(m.sources[source].GetEntryCount(), 1)/lineBytesPerLateByte
			classBytes[class] += entryBytes * int64(len(run.list.getTimestamps(run.index)))
		}
	}
	minClass, size := int64(math.MaxInt64), int64(0)
	for _, class := range slices.Backward(slices.Sorted(maps.Keys(classBytes))) {
		if size += classBytes[class]; size <= maxBytes {
			minClass = class
		}
	}
	for source, run := range listRuns(m.lists) {
		if m.getDelayClass(source, run) >= minClass {
			m.candidates[source] = slices.AppendSeq(m.candidates[source], run.listFingerprints)
		}
	}
}

// extractCountable removes from surplus, the result of listSurplus, the entries of which all copies in the overlay have a Key. It
// returns their surplus copies.
func (m *comparison) extractCountable(surplus [][]entryCopy) (countable []*entryCopy) {
	type location struct {
		source int
		digest entryDigest
	}
	// If one copy of an entry is identified, all are, because their fingerprint is shared. A task subtracts copies from any of
	// its sources, so it must not be sent an entry that the coordinator counts too.
	identified, haveKeys := map[location]*entryCopy{}, map[entryDigest]bool{}
	for _, batch := range m.overlayBatches {
		for index := range batch.copies {
			found := &batch.copies[index]
			identified[location{found.Source, found.Digest}] = found
			othersHaveKeys, hasOthers := haveKeys[found.Digest]
			haveKeys[found.Digest] = found.Key != "" && (othersHaveKeys || !hasOthers)
		}
	}
	for source := range surplus {
		var remaining []entryCopy
		for _, listed := range surplus[source] {
			at := location{source, listed.Digest}
			if !haveKeys[listed.Digest] {
				remaining = append(remaining, listed)
			} else if found := identified[at]; found != nil {
				countable = append(countable, found)
				delete(identified, at)
			}
		}
		surplus[source] = remaining
	}
	return countable
}

// countSurplus adds the result of extractCountable to c.surplus.
func (c *cellQuery) countSurplus(ctx context.Context, copies []*entryCopy) error {
	return c.updatePartials(ctx, int64(len(copies))*fingerprintBytes, func() error {
		for _, counted := range copies {
			if err := cmp.Or(c.surplus.AddCount(model.StreamKey(counted.Key), counted.Level, counted.Timestamp, 1), c.checkpoint()); err != nil {
				return err
			}
		}
		return nil
	})
}
