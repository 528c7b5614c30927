package logs

import (
	"bytes"
	"cmp"
	"slices"

	"ringlog/internal/model"
)

// A collector keeps at most this many entries and bytes beyond its limit.
const (
	maxExtraTies     = 64
	maxExtraTieBytes = 1 << 20
)

// collection is the state of a collector that is sent between nodes.
type collection struct {
	Candidates candidateList `cbor:"1,keyasint"`
	// FirstDiscarded, if not nil, is the first copy that was discarded at the position of the last candidate.
	FirstDiscarded *candidate `cbor:"2,keyasint,omitempty"`
	// Limit is the number of entries to keep.
	Limit int `cbor:"3,keyasint"`
	// LatestArrival is the greatest Arrival of the copies that were added, including the discarded ones.
	LatestArrival int64 `cbor:"4,keyasint,omitempty"`
}

// collector keeps the first Limit distinct entries of those that it is given, in any order and with any duplicates.
//
// An entry's rank among those at the same position, its ties, is that of its earliest copy. Going backward, a copy that
// arrives later can therefore move an entry behind others. So the collector keeps all ties at the last position, unless
// there are many. Then only the entries whose earliest copies precede FirstDiscarded are known to be the first ones.
type collector struct {
	collection
	direction Direction
	// maxBytes, if positive, is the size from which the collector lowers Limit.
	maxBytes int64
	// cutoff, if not nil, is a position after which no entry is needed.
	cutoff *position
	size   int64
	// compactedCount is the number of leading candidates that compact has seen.
	compactedCount int
}

func newCollector(parameters *scanParameters) collector {
	return collector{collection: collection{Limit: parameters.Limit}, direction: parameters.Direction, cutoff: parameters.Cutoff}
}

// admits reports whether an entry at the position could be part of the result.
func (c *collector) admits(at position) bool {
	return c.cutoff == nil || c.direction.comparePositions(at, *c.cutoff) <= 0
}

// precedesDiscarded reports whether a copy precedes FirstDiscarded, if there is one.
func (c *collector) precedesDiscarded(key model.StreamKey, entry *model.Entry) bool {
	return c.FirstDiscarded == nil || c.direction.compareCopies(StoredEntry{key, entry}, c.FirstDiscarded.getStored()) < 0
}

// narrow returns the part of timeRange that the cutoff admits.
func (c *collector) narrow(timeRange model.TimeRange) model.TimeRange {
	if c.cutoff == nil {
		return timeRange
	}
	return c.direction.truncate(timeRange, c.cutoff.Timestamp)
}

// add takes a candidate that the collector admits. It compacts at a cost that is amortized over the additions.
func (c *collector) add(added *candidate) {
	c.Candidates = append(c.Candidates, added)
	c.size += sumSizes(added)
	c.LatestArrival = max(c.LatestArrival, added.Entry.Arrival)
	isFull := len(c.Candidates) >= c.Limit || c.maxBytes > 0 && c.size >= c.maxBytes
	if isFull && len(c.Candidates) > c.compactedCount+c.compactedCount/4 {
		c.compact()
	}
}

// merge adds the result of another collector. The caller must call compact before it reads the candidates.
func (c *collector) merge(other collection) {
	c.LatestArrival = max(c.LatestArrival, other.LatestArrival)
	if other.FirstDiscarded != nil {
		c.recordDiscarded(other.FirstDiscarded)
	}
	for _, added := range other.Candidates {
		if c.admits(added.getPosition()) {
			c.add(added)
		}
	}
}

func (c *collector) recordDiscarded(discarded *candidate) {
	if c.precedesDiscarded(discarded.Key, discarded.getEntry()) {
		c.FirstDiscarded = discarded
	}
}

// compact leaves the candidates distinct, in result order and within the limit, and advances the cutoff.
func (c *collector) compact() {
	c.Candidates.sortByPosition(c.direction)
	kept := c.Candidates[:0]
	var size int64
	for rest := c.Candidates; len(rest) > 0 && len(kept) < c.Limit; {
		tieCount := 1
		for tieCount < len(rest) && c.direction.comparePositions(rest[0].getPosition(), rest[tieCount].getPosition()) == 0 {
			tieCount++
		}
		previousCount := len(kept)
		kept = append(kept, c.sortTies(rest[:tieCount])...)
		rest = rest[tieCount:]
		for index := previousCount; c.maxBytes > 0 && index < min(len(kept), c.Limit); index++ {
			if size += sumSizes(kept[index]); size >= c.maxBytes {
				c.Limit = index + 1
			}
		}
	}
	if len(kept) >= c.Limit {
		c.cutoff = new(kept[c.Limit-1].getPosition())
		extra := kept[c.Limit:]
		if len(extra) > 0 && (c.direction == Forward || len(extra) > maxExtraTies || sumSizes(extra...) > maxExtraTieBytes) {
			c.recordDiscarded(extra[0])
			kept = kept[:c.Limit]
		}
	}
	if c.FirstDiscarded != nil && !c.admits(c.FirstDiscarded.getPosition()) {
		c.FirstDiscarded = nil
	}
	clear(c.Candidates[len(kept):])
	c.Candidates = kept
	c.compactedCount = len(kept)
	c.size = sumSizes(kept...)
}

// sortTies returns the earliest copy of each of the entries, which have one position, in result order.
func (c *collector) sortTies(ties []*candidate) []*candidate {
	if len(ties) == 1 {
		return ties
	}
	slices.SortFunc(ties, func(first, second *candidate) int {
		a, b := first.getEntry(), second.getEntry()
		return cmp.Or(cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.Occurrence, b.Occurrence),
			bytes.Compare(a.Line, b.Line), bytes.Compare(a.Metadata, b.Metadata), model.CompareEntries(a, b))
	})
	distinct := ties[:1]
	for _, tie := range ties[1:] {
		if kept := distinct[len(distinct)-1].getEntry(); kept.HasSameIdentity(tie.getEntry()) {
			kept.MergeCopy(tie.getEntry())
		} else {
			distinct = append(distinct, tie)
		}
	}
	ties = distinct
	slices.SortFunc(ties, func(a, b *candidate) int {
		return c.direction.orient(model.CompareEntries(a.getEntry(), b.getEntry()))
	})
	return ties
}
