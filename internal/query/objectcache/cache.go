package objectcache

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"ringlog/internal/recovery"

	"github.com/maypok86/otter/v2"
)

const (
	// maxGapBytes is the largest unneeded gap that one request spans. Transferring it costs about as much CPU as a request.
	maxGapBytes     = 64 << 10
	maxRequestBytes = 2 << 20
	// IdleTTL evicts data that was popular but has left the time ranges that users query.
	IdleTTL = 5 * time.Minute
	// entryOverheadBytes approximates the memory of a cache entry beyond its data.
	entryOverheadBytes = 192
)

// Decoder converts the bytes of extents[index], which it may retain, to the cached value and its size in memory.
type Decoder[Value any] func(index int, data []byte) (value Value, size int, err error)

// KeepBytes is the Decoder of a cache of undecoded extents.
func KeepBytes(_ int, data []byte) ([]byte, int, error) { return data, cap(data), nil }

// Cache holds decoded extents, up to a size limit.
type Cache[Value any] struct {
	reader *Reader
	values *otter.Cache[Extent, sizedValue[Value]]

	mutex   sync.Mutex
	flights map[Extent]*flight[Value]
}

type sizedValue[Value any] struct {
	value Value
	size  int
}

// flight is a read in progress. The fields below done are valid once it is closed.
type flight[Value any] struct {
	extent Extent
	decode func(data []byte) (Value, int, error)
	done   chan struct{}
	value  Value
	err    error
	// isAbandoned means that the query that started the read was canceled.
	isAbandoned bool
}

// NewCache returns a cache of at most capacityBytes. The caller must Close it.
func NewCache[Value any](reader *Reader, capacityBytes int64) *Cache[Value] {
	values := otter.Must(&otter.Options[Extent, sizedValue[Value]]{
		MaximumWeight:    uint64(capacityBytes),
		Weigher:          func(_ Extent, cached sizedValue[Value]) uint32 { return uint32(cached.size + entryOverheadBytes) },
		ExpiryCalculator: otter.ExpiryAccessing[Extent, sizedValue[Value]](IdleTTL),
	})
	return &Cache[Value]{reader: reader, values: values, flights: map[Extent]*flight[Value]{}}
}

// Close stops the cache's background eviction.
func (c *Cache[Value]) Close() { c.values.StopAllGoroutines() }

// SetCapacity changes the size limit, and evicts what exceeds it.
func (c *Cache[Value]) SetCapacity(capacityBytes int64) { c.values.SetMaximum(uint64(capacityBytes)) }

// GetSize returns the size of the cached values in bytes.
func (c *Cache[Value]) GetSize() int64 { return int64(c.values.WeightedSize()) }

// Invalidate removes an extent whose content proved to be corrupt.
func (c *Cache[Value]) Invalidate(extent Extent) { c.values.Invalidate(extent) }

// Get returns the value of each extent. The values are shared and must not be modified. A failure to read or decode
// an object is an *Error.
func (c *Cache[Value]) Get(
	ctx context.Context, account *Account, extents []Extent, decode Decoder[Value],
) ([]Value, error) {
	values := make([]Value, len(extents))
	var missingIndexes []int
	for index, extent := range extents {
		if cached, isCached := c.values.GetIfPresent(extent); isCached {
			values[index] = cached.value
		} else {
			missingIndexes = append(missingIndexes, index)
		}
	}
	for len(missingIndexes) > 0 {
		flights := c.joinFlights(ctx, account, extents, missingIndexes, decode)
		var abandonedIndexes []int
		for position, joined := range flights {
			select {
			case <-joined.done:
			case <-ctx.Done():
			}
			switch {
			case ctx.Err() != nil:
				return nil, context.Cause(ctx)
			case joined.isAbandoned:
				abandonedIndexes = append(abandonedIndexes, missingIndexes[position])
			case joined.err != nil:
				return nil, joined.err
			default:
				values[missingIndexes[position]] = joined.value
			}
		}
		missingIndexes = abandonedIndexes
	}
	return values, nil
}

// joinFlights returns a flight for each of the indexed extents, and starts those that were not in progress.
func (c *Cache[Value]) joinFlights(
	ctx context.Context, account *Account, extents []Extent, indexes []int, decode Decoder[Value],
) []*flight[Value] {
	flights := make([]*flight[Value], len(indexes))
	var created []*flight[Value]
	c.mutex.Lock()
	for position, index := range indexes {
		extent := extents[index]
		if c.flights[extent] == nil {
			c.flights[extent] = &flight[Value]{
				extent: extent, done: make(chan struct{}),
				decode: func(data []byte) (Value, int, error) { return decode(index, data) },
			}
			created = append(created, c.flights[extent])
		}
		flights[position] = c.flights[extent]
	}
	c.mutex.Unlock()

	slices.SortFunc(created, func(a, b *flight[Value]) int {
		return cmp.Or(strings.Compare(a.extent.Key, b.extent.Key), cmp.Compare(a.extent.Offset, b.extent.Offset))
	})
	for len(created) > 0 {
		span, count := created[0].extent, 1
		for ; count < len(created); count++ {
			next := created[count].extent
			length := max(span.Length, next.Offset+next.Length-span.Offset)
			if next.Key != span.Key || next.Offset > span.Offset+span.Length+maxGapBytes || length > maxRequestBytes {
				break
			}
			span.Length = length
		}
		go c.completeFlights(ctx, account, span, created[:count])
		created = created[count:]
	}
	return flights
}

// completeFlights reads span, which contains the extents of flights.
func (c *Cache[Value]) completeFlights(ctx context.Context, account *Account, span Extent, flights []*flight[Value]) {
	data, err := c.reader.readExtent(ctx, account, span)
	for _, pending := range flights {
		if pending.err = err; err == nil {
			part := data[pending.extent.Offset-span.Offset:][:pending.extent.Length]
			if len(part) < len(data) {
				part = bytes.Clone(part)
			}
			pending.value, pending.err = c.insertValue(pending, part)
		}
		pending.isAbandoned = pending.err != nil && ctx.Err() != nil
		c.mutex.Lock()
		delete(c.flights, pending.extent)
		c.mutex.Unlock()
		close(pending.done)
	}
}

func (c *Cache[Value]) insertValue(pending *flight[Value], data []byte) (_ Value, err error) {
	defer recovery.RecoverTo(&err)
	value, size, err := pending.decode(data)
	if err != nil {
		return value, &Error{pending.extent.Key, fmt.Errorf("object %s: %w", pending.extent.Key, err)}
	}
	c.values.Set(pending.extent, sizedValue[Value]{value, size})
	return value, nil
}
