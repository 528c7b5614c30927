package querier

import (
	"bytes"
	"encoding/binary"
	"errors"

	"ringlog/internal/block"
)

// span is adjacent blocks of one section. The coordinator of a metric query plans with spans and never unpacks them,
// because a burst makes 100,000 blocks in minutes and planning for each costs more than counting its entries.
type span struct {
	_         struct{} `cbor:",toarray"`
	ObjectKey string
	// Summary describes the blocks as if they were one.
	Summary    block.Info
	BlockCount int64
	// Packed holds, for each block, its first and last key, time range, entry count, raw size, head length and body
	// length, as varints. A key is its length and bytes, or length 0 if it equals the previous key.
	Packed []byte
}

// entryWeight is the uncompressed bytes whose scan costs as much as that of one entry without its line.
const entryWeight = 64

// getScanWeight returns the uncompressed bytes whose scan costs as much as that of the given entries.
func getScanWeight(entryCount, rawBytes int64, withBodies bool) int64 {
	if withBodies {
		return entryCount*entryWeight + rawBytes
	}
	return entryCount * entryWeight
}

// makeSpans returns spans that hold blocks, each of at most maxWeight unless it has one block. They do not alias blocks.
func makeSpans(objectKey string, blocks []block.Info, withBodies bool, maxWeight int64) (spans []*span) {
	for len(blocks) > 0 {
		summary, count := blocks[0], 1
		for ; count < len(blocks); count++ {
			next := &blocks[count]
			weight := getScanWeight(summary.EntryCount+next.EntryCount, summary.RawBytes+next.RawBytes, withBodies)
			if weight > maxWeight || next.Head.Offset != summary.Head.Offset+summary.Head.Length ||
				next.Body.Offset != summary.Body.Offset+summary.Body.Length {
				break
			}
			summary.LastKey, summary.TimeRange = next.LastKey, summary.TimeRange.Union(next.TimeRange)
			summary.EntryCount += next.EntryCount
			summary.RawBytes += next.RawBytes
			summary.Head.Length += next.Head.Length
			summary.Body.Length += next.Body.Length
		}
		summary.FirstKey, summary.LastKey = bytes.Clone(summary.FirstKey), bytes.Clone(summary.LastKey)
		spans = append(spans, &span{ObjectKey: objectKey, Summary: summary, BlockCount: int64(count), Packed: packBlocks(blocks[:count])})
		blocks = blocks[count:]
	}
	return spans
}

func packBlocks(blocks []block.Info) (packed []byte) {
	previousKey := blocks[0].FirstKey
	for index := range blocks {
		info := &blocks[index]
		for _, key := range [...][]byte{info.FirstKey, info.LastKey} {
			if bytes.Equal(key, previousKey) {
				packed = binary.AppendVarint(packed, 0)
			} else {
				packed, previousKey = append(binary.AppendVarint(packed, int64(len(key))), key...), key
			}
		}
		for _, field := range getPackedFields(info) {
			packed = binary.AppendVarint(packed, *field)
		}
	}
	return packed
}

func getPackedFields(info *block.Info) [6]*int64 {
	return [...]*int64{
		&info.TimeRange.Min, &info.TimeRange.Max, &info.EntryCount, &info.RawBytes, &info.Head.Length, &info.Body.Length,
	}
}

var errInvalidSpan = errors.New("a span of blocks from another node is malformed")

// unpack returns the blocks of s that overlap bounds. Their keys alias s.
func (s *span) unpack(bounds cell) ([]block.Info, error) {
	var blocks []block.Info
	info := block.Info{LastKey: s.Summary.FirstKey, Head: s.Summary.Head, Body: s.Summary.Body}
	for data := s.Packed; len(data) > 0; {
		for keyIndex := range 2 {
			length, size := binary.Varint(data)
			if size <= 0 || length < 0 || length > int64(len(data)-size) {
				return nil, errInvalidSpan
			}
			if length > 0 {
				info.LastKey = data[size:][:length]
			}
			data = data[size:][length:]
			if keyIndex == 0 {
				info.FirstKey = info.LastKey
			}
		}
		for _, field := range getPackedFields(&info) {
			var size int
			if *field, size = binary.Varint(data); size <= 0 {
				return nil, errInvalidSpan
			}
			data = data[size:]
		}
		if bounds.overlapsBlock(&info) {
			blocks = append(blocks, info)
		}
		info.Head.Offset += info.Head.Length
		info.Body.Offset += info.Body.Length
	}
	return blocks, nil
}

// unpackSpans returns, for each span, its blocks that overlap bounds.
func unpackSpans(spans []*span, bounds cell) ([]objectBlocks, error) {
	objects := make([]objectBlocks, len(spans))
	for index, packed := range spans {
		blocks, err := packed.unpack(bounds)
		if err != nil {
			return nil, err
		}
		objects[index] = objectBlocks{packed.ObjectKey, blocks}
	}
	return objects, nil
}
