package metrics

import (
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
)

// minShardEntries is the number of entries below which a shard is not divided by hash.
const minShardEntries = 256

// entryShard divides a cell with one key and one timestamp. It selects the entries with MinOrigin <= Origin < EndOrigin whose
// hash has Index in its lowest BitCount bits. An EndOrigin of 0 is no bound. All copies of an entry lie in one shard, and the
// zero value has all entries.
//
// The entries of a push are adjacent and share an origin, so a range of origins needs few blocks. A hash needs every line, so
// it only divides a push that is too large for one shard.
type entryShard struct {
	_                    struct{} `cbor:",toarray"`
	BitCount             uint8
	Index                uint64
	MinOrigin, EndOrigin uint64
	// Origins, unless it is empty, is sorted and excludes all other origins.
	Origins []uint64
}

// halve cuts at origins, which are those of the entries that exceeded the limit. A shard of one origin is cut by hash, which
// fails if it has few of entryCount entries.
func (s entryShard) halve(origins originRange, entryCount int64) (halves [2]entryShard, isDivisible bool) {
	halves = [2]entryShard{s, s}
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

func (s entryShard) boundsOrigins() bool {
	return s.MinOrigin > 0 || s.EndOrigin > 0 || len(s.Origins) > 0
}

func (s entryShard) containsOrigin(origin uint64) bool {
	if !s.isWithinBounds(origin) {
		return false
	}
	_, isListed := slices.BinarySearch(s.Origins, origin)
	return isListed || len(s.Origins) == 0
}

func (s entryShard) isWithinBounds(origin uint64) bool {
	return origin >= s.MinOrigin && (s.EndOrigin == 0 || origin < s.EndOrigin)
}

// originRange holds inclusive bounds of the origins of some entries. The zero value is empty.
type originRange struct {
	_          struct{} `cbor:",toarray"`
	HasOrigins bool
	Min, Max   uint64
}

func (r *originRange) addRange(other originRange) {
	if !r.HasOrigins {
		*r = other
	} else if other.HasOrigins {
		r.Min, r.Max = min(r.Min, other.Min), max(r.Max, other.Max)
	}
}

// addOrigins extends b.origins by the selected rows, whose identity is loaded. Only a cell with one timestamp needs the result.
func (b *resultBuilder) addOrigins(rows *block.Rows) {
	for _, span := range rows.Spans {
		if rows.Timestamps[span.From] != rows.Timestamps[span.To-1] {
			return
		}
		for row := span.From; row < span.To; row++ {
			origin, _ := rows.GetIdentity(row)
			b.origins.addRange(originRange{HasOrigins: true, Min: origin, Max: origin})
		}
	}
}

// blockKey identifies a stored block. Objects are immutable, so what is cached under it is never out of date.
type blockKey struct {
	objectKey string
	offset    int64
}

func getBlockKey(ref block.Ref) blockKey { return blockKey{ref.Object, ref.Info.Frames[0].Offset} }

// isOutsideShard reports whether the block is known to have no origin of the task's shard.
func (b *resultBuilder) isOutsideShard(ref block.Ref) bool {
	if !b.parameters.Shard.boundsOrigins() {
		return false
	}
	origins, isCached := b.blockOrigins.Get(getBlockKey(ref))
	return isCached && !slices.ContainsFunc(origins, b.parameters.Shard.containsOrigin)
}

// cacheOrigins lets the tasks of other shards skip the block of rows. It lists the origins of all rows, selected or not.
func (b *resultBuilder) cacheOrigins(ref block.Ref, rows *block.Rows) error {
	if !b.parameters.Shard.boundsOrigins() || len(rows.Timestamps) == 0 {
		return nil
	}
	key := getBlockKey(ref)
	if _, isCached := b.blockOrigins.Get(key); isCached {
		return nil
	}
	if err := rows.Load(block.PartIdentity); err != nil {
		return err
	}
	var origins []uint64
	for row := range rows.Timestamps {
		if origin, _ := rows.GetIdentity(uint32(row)); row == 0 || origin != origins[len(origins)-1] {
			origins = append(origins, origin)
		}
	}
	const overheadBytes = 64
	b.blockOrigins.Set(key, origins, int64(overheadBytes+len(key.objectKey)+8*cap(origins)))
	return nil
}

// keepShardRows deselects the rows of other shards.
func (b *resultBuilder) keepShardRows(rows *block.Rows) error {
	shard := b.parameters.Shard
	if shard.boundsOrigins() {
		err := b.filterRows(rows, block.PartIdentity, func(row uint32) bool {
			origin, _ := rows.GetIdentity(row)
			return shard.containsOrigin(origin)
		})
		if err != nil {
			return err
		}
	}
	if shard.BitCount == 0 {
		return nil
	}
	return b.filterRows(rows, block.PartLines|block.PartMetadata|block.PartIdentity, func(row uint32) bool {
		origin, occurrence := rows.GetIdentity(row)
		hash := xxh3.HashSeed(rows.GetLine(row), xxh3.HashSeed(rows.GetMetadata(row), origin+uint64(occurrence)))
		return hash&(1<<shard.BitCount-1) == shard.Index
	})
}

// filterRows loads parts, and deselects the rows for which isInShard returns false.
func (b *resultBuilder) filterRows(rows *block.Rows, parts block.Parts, isInShard func(row uint32) bool) error {
	if len(rows.Spans) == 0 {
		return nil
	}
	if err := rows.Load(parts); err != nil {
		return err
	}
	b.isInShard = frame.ResizeZeroed(b.isInShard, len(rows.Timestamps))
	for _, span := range rows.Spans {
		for row := span.From; row < span.To; row++ {
			b.isInShard[row] = isInShard(row)
		}
	}
	rows.KeepRows(b.isInShard)
	return nil
}
