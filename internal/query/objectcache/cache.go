package objectcache

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/memory"
	"ringlog/internal/recovery"
)

const (
	// maxGapBytes is the largest unneeded gap that one request spans. Transferring it costs about as much CPU as a request.
	maxGapBytes     = 64 << 10
	maxRequestBytes = 2 << 20
)

// Decoder converts the bytes of extents[index], which it may retain, to the cached value and its size in memory.
type Decoder[Value any] func(index int, data []byte) (value Value, size int, err error)

// KeepBytes is the Decoder of a cache of undecoded extents.
func KeepBytes(_ int, data []byte) ([]byte, int, error) { return data, cap(data), nil }

// Cache holds decoded extents.
type Cache[Value any] struct {
	reader *Reader
	values *memory.Cache[Extent, Value]
}

// NewCache returns a view of the cache of manager.
func NewCache[Value any](reader *Reader, manager *memory.Manager) *Cache[Value] {
	return &Cache[Value]{reader: reader, values: memory.NewCache[Extent, Value](manager)}
}

// Invalidate removes an extent whose content proved to be corrupt.
func (c *Cache[Value]) Invalidate(extent Extent) { c.values.Invalidate(extent) }

// Get returns the value of each extent. The values are shared and must not be modified. A failure to read or decode
// an object is an *Error.
func (c *Cache[Value]) Get(
	ctx context.Context, account *Account, extents []Extent, decode Decoder[Value],
) ([]Value, error) {
	return c.values.LoadAll(ctx, extents, func(indexes []int, store func(int, Value, int64)) error {
		group, ctx := errgroup.WithContext(ctx)
		for span, spannedIndexes := range coalesceExtents(extents, indexes) {
			group.Go(func() (err error) {
				defer recovery.RecoverTo(&err)
				data, err := c.reader.readExtent(ctx, account, span)
				if err != nil {
					return err
				}
				for _, index := range spannedIndexes {
					part := data[extents[index].Offset-span.Offset:][:extents[index].Length]
					if len(part) < len(data) {
						part = bytes.Clone(part)
					}
					value, size, err := decode(index, part)
					if err != nil {
						return &Error{span.Key, fmt.Errorf("object %s: %w", span.Key, err)}
					}
					store(index, value, int64(size))
				}
				return nil
			})
		}
		return group.Wait()
	})
}

// coalesceExtents yields the ranges to request for the indexed extents, each with the indexes that it contains.
func coalesceExtents(extents []Extent, indexes []int) iter.Seq2[Extent, []int] {
	return func(yield func(Extent, []int) bool) {
		sorted := slices.SortedFunc(slices.Values(indexes), func(a, b int) int {
			return cmp.Or(strings.Compare(extents[a].Key, extents[b].Key), cmp.Compare(extents[a].Offset, extents[b].Offset))
		})
		for len(sorted) > 0 {
			span, count := extents[sorted[0]], 1
			for ; count < len(sorted); count++ {
				next := extents[sorted[count]]
				length := max(span.Length, next.Offset+next.Length-span.Offset)
				if next.Key != span.Key || next.Offset > span.Offset+span.Length+maxGapBytes || length > maxRequestBytes {
					break
				}
				span.Length = length
			}
			if !yield(span, sorted[:count]) {
				return
			}
			sorted = sorted[count:]
		}
	}
}
