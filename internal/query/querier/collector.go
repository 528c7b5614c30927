package querier

import (
	"bytes"
	"cmp"
	"slices"

	"ringlog/internal/model"
)

// candidate is a stored entry that passed a log query's pipeline. It owns its memory, apart from a shared Key.
type candidate struct {
	_     struct{} `cbor:",toarray"`
	Key   model.StreamKey
	Entry wireEntry
}

// wireEntry is model.Entry with a compact encoding, which transport's CBOR derives from these tags.
type wireEntry struct {
	Timestamp  int64          `cbor:"1,keyasint"`
	Line       []byte         `cbor:"2,keyasint"`
	Metadata   model.Metadata `cbor:"3,keyasint,omitempty"`
	Origin     uint64         `cbor:"4,keyasint,omitempty"`
	Arrival    int64          `cbor:"5,keyasint"`
	Position   uint32         `cbor:"6,keyasint,omitempty"`
	Occurrence uint32         `cbor:"7,keyasint,omitempty"`
	Level      model.Level    `cbor:"8,keyasint,omitempty"`
}

// candidateOverheadBytes approximates the memory of a candidate beyond its variable fields.
const candidateOverheadBytes = 160

// newCandidate copies entry. It retains key.
func newCandidate(key model.StreamKey, entry *model.Entry) *candidate {
	created := &candidate{Key: key, Entry: wireEntry(*entry)}
	data := slices.Concat(entry.Line, entry.Metadata)
	created.Entry.Line, created.Entry.Metadata = data[:len(entry.Line)], data[len(entry.Line):]
	return created
}

func (c *candidate) getEntry() *model.Entry { return (*model.Entry)(&c.Entry) }

func (c *candidate) getPosition() position { return position{Timestamp: c.Entry.Timestamp, Key: c.Key} }

func (c *candidate) getSize() int64 {
	return int64(len(c.Key) + len(c.Entry.Line) + len(c.Entry.Metadata) + candidateOverheadBytes)
}

// collection is the state of a collector that is sent between nodes.
type collection struct {
	Candidates []*candidate `cbor:"1,keyasint"`
	// InexactTimestamp, if not nil, is the first timestamp at which ties were discarded without knowing their order.
	InexactTimestamp *int64 `cbor:"2,keyasint"`
}

const maxExtraTieBytes = 4 << 20

// collector keeps the first limit distinct entries of those that it is given, in any order and with any duplicates.
//
// An entry's rank among those at the same position is that of its earliest copy. Going backward, a copy that arrives
// later can therefore move an entry behind one that was already discarded. So the collector keeps all the entries at
// the last position, up to maxExtraTies and maxExtraTieBytes beyond the limit. If there are more, it reports
// InexactTimestamp.
type collector struct {
	collection
	direction           Direction
	limit, maxExtraTies int
	// cutoff, if not nil, is a position by which at least limit entries exist.
	cutoff *position
	size   int64
	// compactedCount is the number of leading candidates that compact has seen.
	compactedCount int
}

// admits reports whether an entry at the position could be part of the result.
func (c *collector) admits(at position) bool {
	return c.cutoff == nil || c.direction.orient(comparePositions(at, *c.cutoff)) <= 0
}

// narrow returns the part of timeRange that the cutoff admits.
func (c *collector) narrow(timeRange model.TimeRange) model.TimeRange {
	if c.cutoff == nil {
		return timeRange
	}
	return c.direction.truncate(timeRange, c.cutoff.Timestamp)
}

func (c *collector) listTimestamps() []int64 {
	timestamps := make([]int64, len(c.Candidates))
	for index, kept := range c.Candidates {
		timestamps[index] = kept.Entry.Timestamp
	}
	return timestamps
}

// add takes a candidate that the collector admits. It compacts at a cost that is amortized over the additions.
func (c *collector) add(added *candidate) {
	c.Candidates = append(c.Candidates, added)
	c.size += added.getSize()
	if len(c.Candidates) >= max(c.limit, c.compactedCount+c.compactedCount/2+1) {
		c.compact()
	}
}

// merge adds the result of another collector.
func (c *collector) merge(other collection) {
	for _, added := range other.Candidates {
		if c.admits(added.getPosition()) {
			c.Candidates = append(c.Candidates, added)
		}
	}
	if other.InexactTimestamp != nil {
		c.markInexact(*other.InexactTimestamp)
	}
	c.compact()
}

func (c *collector) markInexact(timestamp int64) {
	if c.InexactTimestamp == nil || c.direction.orient(cmp.Compare(timestamp, *c.InexactTimestamp)) < 0 {
		c.InexactTimestamp = &timestamp
	}
}

// compact leaves the candidates distinct, in result order and within the limit, and advances the cutoff.
func (c *collector) compact() {
	if c.compactedCount == len(c.Candidates) {
		return
	}
	slices.SortFunc(c.Candidates, func(a, b *candidate) int {
		return c.direction.orient(comparePositions(a.getPosition(), b.getPosition()))
	})
	kept := c.Candidates[:0]
	for rest := c.Candidates; len(rest) > 0 && len(kept) < c.limit; {
		tieCount := 1
		for tieCount < len(rest) && comparePositions(rest[0].getPosition(), rest[tieCount].getPosition()) == 0 {
			tieCount++
		}
		kept, rest = append(kept, c.sortTies(rest[:tieCount])...), rest[tieCount:]
	}
	if len(kept) >= c.limit {
		c.cutoff = new(kept[c.limit-1].getPosition())
		if c.direction == Forward {
			kept = kept[:c.limit]
		} else if extra := kept[c.limit:]; len(extra) > c.maxExtraTies || sumSizes(extra) > maxExtraTieBytes {
			kept = kept[:c.limit]
			c.markInexact(c.cutoff.Timestamp)
		}
	}
	clear(c.Candidates[len(kept):])
	c.Candidates, c.compactedCount, c.size = kept, len(kept), sumSizes(kept)
}

func sumSizes(candidates []*candidate) (size int64) {
	for _, summed := range candidates {
		size += summed.getSize()
	}
	return size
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
	ties = slices.CompactFunc(ties, func(a, b *candidate) bool { return a.getEntry().HasSameIdentity(b.getEntry()) })
	slices.SortFunc(ties, func(a, b *candidate) int {
		return c.direction.orient(model.CompareEntries(a.getEntry(), b.getEntry()))
	})
	return ties
}
