package metrics

import (
	"github.com/zeebo/xxh3"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
)

// minShardEntries is the number of entries below which a shard is not divided.
const minShardEntries = 256

// entryShard selects the entries whose hash has Index in its lowest BitCount bits. It divides a cell with one key and one
// timestamp. All copies of an entry lie in one shard, and the zero value has all entries.
type entryShard struct {
	_        struct{} `cbor:",toarray"`
	BitCount uint8
	Index    uint64
}

// halve fails if the shard has few of entryCount entries.
func (s entryShard) halve(entryCount int64) (halves [2]entryShard, isDivisible bool) {
	return [2]entryShard{{BitCount: s.BitCount + 1, Index: s.Index}, {BitCount: s.BitCount + 1, Index: s.Index | 1<<s.BitCount}},
		entryCount>>s.BitCount >= minShardEntries
}

// keepShardRows deselects the rows of other shards.
func (b *resultBuilder) keepShardRows(rows *block.Rows) error {
	shard := b.parameters.Shard
	if shard.BitCount == 0 || len(rows.Spans) == 0 {
		return nil
	}
	if err := rows.Load(block.PartLines | block.PartMetadata | block.PartIdentity); err != nil {
		return err
	}
	b.isInShard = frame.ResizeZeroed(b.isInShard, len(rows.Timestamps))
	for _, span := range rows.Spans {
		for row := span.From; row < span.To; row++ {
			origin, occurrence := rows.GetIdentity(row)
			hash := xxh3.HashSeed(rows.GetLine(row), xxh3.HashSeed(rows.GetMetadata(row), origin+uint64(occurrence)))
			b.isInShard[row] = hash&(1<<shard.BitCount-1) == shard.Index
		}
	}
	rows.KeepRows(b.isInShard)
	return nil
}
