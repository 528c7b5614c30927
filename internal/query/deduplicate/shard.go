package deduplicate

import "slices"

// minShardEntries is the number of entries below which a shard is not divided by hash.
const minShardEntries = 256

// Shard divides a cell with one key and one timestamp. It selects the entries with MinOrigin <= Origin < EndOrigin whose
// hash has Index in its lowest BitCount bits. An EndOrigin of 0 is no bound. All copies of an entry lie in one shard, and the
// zero value has all entries.
//
// The entries of a push are adjacent and share an origin, so a range of origins needs few blocks. A hash needs every line, so
// it only divides a push that is too large for one shard.
type Shard struct {
	_                    struct{} `cbor:",toarray"`
	BitCount             uint8
	Index                uint64
	MinOrigin, EndOrigin uint64
	// Origins, unless it is empty, is sorted and excludes all other origins.
	Origins []uint64
}

// Halve cuts at origins, which are those of the entries that exceeded the limit. A shard of one origin is cut by hash, which
// fails if it has few of entryCount entries.
func (s Shard) Halve(origins OriginRange, entryCount int64) (halves [2]Shard, isDivisible bool) {
	halves = [2]Shard{s, s}
	cut := origins.Max - (origins.Max-origins.Min)/2
	if cut == s.MinOrigin {
		cut++
	}
	if origins.HasOrigins && cut > s.MinOrigin && s.isWithinBounds(cut) {
		halves[0].EndOrigin, halves[1].MinOrigin = cut, cut
		return halves, true
	}
	halves[0].BitCount, halves[1].BitCount = s.BitCount+1, s.BitCount+1
	halves[1].Index = s.Index | 1<<s.BitCount
	return halves, entryCount>>s.BitCount >= minShardEntries
}

// BoundsOrigins reports whether the shard excludes any origin.
func (s Shard) BoundsOrigins() bool {
	return s.MinOrigin > 0 || s.EndOrigin > 0 || len(s.Origins) > 0
}

// ContainsOrigin reports whether the shard may have entries of origin.
func (s Shard) ContainsOrigin(origin uint64) bool {
	if !s.isWithinBounds(origin) {
		return false
	}
	_, isListed := slices.BinarySearch(s.Origins, origin)
	return isListed || len(s.Origins) == 0
}

func (s Shard) isWithinBounds(origin uint64) bool {
	return origin >= s.MinOrigin && (s.EndOrigin == 0 || origin < s.EndOrigin)
}

// OriginRange holds inclusive bounds of the origins of some entries. The zero value is empty.
type OriginRange struct {
	_          struct{} `cbor:",toarray"`
	HasOrigins bool
	Min, Max   uint64
}

// AddRange extends r to cover other.
func (r *OriginRange) AddRange(other OriginRange) {
	if !r.HasOrigins {
		*r = other
	} else if other.HasOrigins {
		r.Min, r.Max = min(r.Min, other.Min), max(r.Max, other.Max)
	}
}
