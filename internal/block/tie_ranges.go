package block

import (
	"cmp"
	"math"
	"slices"

	"ringlog/internal/model"
)

// A large push is stored in several records, and a failed attempt may lack some of them, so its attempts are unequal. But each
// of its entries has one position in all attempts, and the arrivals change only at the borders of records. A few ranges of
// positions therefore replace a table of its entries.

const (
	// maxTieRanges bounds the length of tieRanges.
	maxTieRanges = 1 << 10
	// A table is smaller than the digests of all positions if there are over maxPositionsPerEntry for each selected entry.
	maxPositionsPerEntry = 4
)

// tieRanges is sorted by position, and begins at 0. Each element holds for the entries up to the position of the next.
type tieRanges []tieCopies

func (r tieRanges) findRange(position uint32) int {
	index, isFound := slices.BinarySearchFunc(r, position, func(copies tieCopies, position uint32) int { return cmp.Compare(copies.position, position) })
	if !isFound {
		index--
	}
	return index
}

// splitAt returns the index of the range that begins at position.
func (r *tieRanges) splitAt(position uint32) int {
	index := r.findRange(position)
	if copies := (*r)[index]; copies.position != position {
		copies.position, index = position, index+1
		*r = slices.Insert(*r, index, copies)
	}
	return index
}

// addPart records copies with the arrivals of part, from its position to before endPosition.
func (r *tieRanges) addPart(part tieCopies, endPosition uint32) {
	for index, end := r.splitAt(part.position), r.splitAt(endPosition); index < end; index++ {
		copies := &(*r)[index]
		copies.arrival, copies.lastArrival = min(copies.arrival, part.arrival), max(copies.lastArrival, part.lastArrival)
	}
}

// shouldLoadRanges reports whether o is a large push whose unequal attempts have not been compared by position yet.
func (o *tieOrigin) shouldLoadRanges() bool {
	return o.hasUnequalAttempts && !o.isComparedByPosition &&
		o.maxPosition >= positionsPerPushKey && o.maxPosition/maxPositionsPerEntry < o.entryCount
}

// loadTieRanges sets origin.ranges, unless a position has several entries, an entry has several positions, or the ranges are
// too many. It holds a digest for each position until it returns.
func (it *Iterator) loadTieRanges(value uint64, origin *tieOrigin) error {
	origin.isComparedByPosition = true
	digests := make([]tieDigest, int(origin.maxPosition)+1)
	ranges, isValid := tieRanges{{arrival: math.MaxInt64, lastArrival: math.MinInt64}}, true
	var part tieCopies
	var endPosition uint32
	// The entries that the line filter drops are included, so that only a missing entry ends a part.
	_, err := it.visitTieEntries(map[uint64]*tieOrigin{value: origin}, false, func(_ *cursor, _ *tieOrigin, entry *model.Entry) {
		if !isValid || entry.Position > origin.maxPosition {
			return
		}
		if entry.Position != endPosition || entry.Arrival != part.arrival || entry.GetLastArrival() != part.lastArrival {
			ranges.addPart(part, endPosition)
			part = tieCopies{arrival: entry.Arrival, lastArrival: entry.GetLastArrival(), position: entry.Position}
		}
		hash, previous := it.tieHasher.HashEntry(entry), digests[entry.Position]
		isValid = (previous == tieDigest{} || previous == hash) && len(ranges) <= maxTieRanges
		digests[entry.Position], endPosition = hash, entry.Position+1
	})
	if err == nil && isValid && !hasRepeatedDigest(digests) {
		ranges.addPart(part, endPosition)
		origin.ranges = ranges
	}
	return err
}

// hasRepeatedDigest ignores zero values. It overwrites digests.
func hasRepeatedDigest(digests []tieDigest) bool {
	digests = slices.DeleteFunc(digests, func(digest tieDigest) bool { return digest == tieDigest{} })
	slices.SortFunc(digests, func(a, b tieDigest) int { return cmp.Or(cmp.Compare(a.High, b.High), cmp.Compare(a.Low, b.Low)) })
	return len(slices.Compact(digests)) < len(digests)
}
