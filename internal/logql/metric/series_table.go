package metric

import (
	"bytes"
	"hash/maphash"
	"slices"

	"ringlog/internal/model"
)

// A query that groups by user or path looks up a series for nearly every row, so its cost is that of cache misses. A
// look-up reads one slot, and then one paneSeries, which has room for short labels and for the one pane of an instant query.
const (
	// inlineLabelBytes fills a paneSeries up to two cache lines.
	inlineLabelBytes = 40
	// paneSeriesSize approximates the memory of a paneSeries, with its slots.
	paneSeriesSize = 176
	summarySize    = 32
)

// paneSeries holds the non-empty panes of one series, in ascending order. It must not be copied.
type paneSeries struct {
	labels       model.Metadata
	inlineLabels [inlineLabelBytes]byte
	panes        []summary
	// cursor is the index of the element of panes that was used last.
	cursor      int
	inlinePanes [1]summary
}

// seriesTable is a hash table with linear probing. The zero value is empty.
type seriesTable struct {
	// slots has a length of 0 or a power of two.
	slots []seriesSlot
	// all is in the order of allocation, in which the series are fastest to read.
	all []*paneSeries
}

type seriesSlot struct {
	hash   uint64
	series *paneSeries
}

// tableSeed is random, so that no tenant can choose labels that collide.
var tableSeed = maphash.MakeSeed()

// ensureSeries returns the series with labels. addedBytes is its memory if it is new, and otherwise 0.
func (t *seriesTable) ensureSeries(labels model.Metadata) (series *paneSeries, addedBytes int64) {
	if 4*len(t.all) >= 3*len(t.slots) {
		t.growSlots()
	}
	hash := maphash.Bytes(tableSeed, labels)
	slot := t.findSlot(hash, func(other *paneSeries) bool { return bytes.Equal(other.labels, labels) })
	if slot.series != nil {
		return slot.series, 0
	}
	series, addedBytes = &paneSeries{}, paneSeriesSize
	series.labels, series.panes = slices.Clip(append(series.inlineLabels[:0], labels...)), series.inlinePanes[:0]
	if len(labels) > inlineLabelBytes {
		addedBytes += int64(len(labels) + len(labels)/8) // The allocator rounds the size up.
	}
	*slot = seriesSlot{hash, series}
	t.all = append(t.all, series)
	return series, addedBytes
}

// findSlot returns the slot with hash whose series satisfies isEqual, or else the empty slot that ends the probe.
func (t *seriesTable) findSlot(hash uint64, isEqual func(*paneSeries) bool) *seriesSlot {
	for index := hash; ; index++ {
		if slot := &t.slots[index&uint64(len(t.slots)-1)]; slot.series == nil || slot.hash == hash && isEqual(slot.series) {
			return slot
		}
	}
}

func (t *seriesTable) growSlots() {
	const minSlotCount = 4
	previous := t.slots
	t.slots = make([]seriesSlot, max(2*len(previous), minSlotCount))
	for _, slot := range previous {
		if slot.series != nil {
			*t.findSlot(slot.hash, func(*paneSeries) bool { return false }) = slot
		}
	}
}
