package push

import (
	"sync/atomic"
	"weak"

	"ringlog/internal/model"
)

// releasedEntries is the last buffer of MaxEntries, until the garbage collector frees it. A new one beside that garbage would
// take a further fifth of the smallest memory limit.
var releasedEntries atomic.Pointer[weak.Pointer[[MaxEntries]model.Entry]]

// growEntries returns a copy of entries with a larger capacity. The capacities descend from MaxEntries, so that all earlier
// ones together are at most a third of the last.
func growEntries(entries []model.Entry) []model.Entry {
	const growthFactor = 4
	capacity := MaxEntries
	for capacity/growthFactor > len(entries) {
		capacity /= growthFactor
	}
	if capacity == MaxEntries {
		if released := releasedEntries.Swap(nil); released != nil {
			if buffer := released.Value(); buffer != nil {
				return append(buffer[:0], entries...)
			}
		}
	}
	return append(make([]model.Entry, 0, capacity), entries...)
}

// releaseEntries offers the buffer of entries to growEntries. Nothing may refer to it any more.
func releaseEntries(entries []model.Entry) {
	if cap(entries) == MaxEntries {
		// The entries refer to their push's body.
		clear(entries)
		releasedEntries.Store(new(weak.Make((*[MaxEntries]model.Entry)(entries[:MaxEntries]))))
	}
}
