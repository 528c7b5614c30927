package metrics

import (
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block"
	"ringlog/internal/block/frame"
	"ringlog/internal/query/deduplicate"
)

// addOrigins extends b.origins by the selected rows, whose identity is loaded. Only a cell with one timestamp needs the result.
func (b *resultBuilder) addOrigins(rows *block.Rows) {
	for _, span := range rows.Spans {
		if rows.Timestamps[span.From] != rows.Timestamps[span.To-1] {
			return
		}
		for row := span.From; row < span.To; row++ {
			origin, _ := rows.GetIdentity(row)
			b.origins.AddRange(deduplicate.OriginRange{HasOrigins: true, Min: origin, Max: origin})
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
	if !b.parameters.Shard.BoundsOrigins() {
		return false
	}
	origins, isCached := b.blockOrigins.Get(getBlockKey(ref))
	return isCached && !slices.ContainsFunc(origins, b.parameters.Shard.ContainsOrigin)
}

// cacheOrigins lets the tasks of other shards skip the block of rows. It lists the origins of all rows, selected or not.
func (b *resultBuilder) cacheOrigins(ref block.Ref, rows *block.Rows) error {
	if !b.parameters.Shard.BoundsOrigins() || len(rows.Timestamps) == 0 {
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
	if shard.BoundsOrigins() {
		err := b.filterRows(rows, block.PartIdentity, func(row uint32) bool {
			origin, _ := rows.GetIdentity(row)
			return shard.ContainsOrigin(origin)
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
