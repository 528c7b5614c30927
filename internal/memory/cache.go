package memory

import (
	"context"
	"fmt"
	"sync"
)

// Cache is a typed view of a Manager's one cache. It has no capacity of its own. Its values are shared and must not be
// modified, and their sizes include the variable parts of their keys. It is safe for concurrent use.
type Cache[Key comparable, Value any] struct {
	// store is nil if nothing is cached.
	store *cacheStore

	mutex   sync.Mutex
	flights map[Key]*flight[Value]
}

// entryKey keeps the keys of different views apart.
type entryKey[Key comparable, Value any] struct {
	cache *Cache[Key, Value]
	key   Key
}

// flight is a load in progress. The fields below done are valid once it is closed.
type flight[Value any] struct {
	done     chan struct{}
	value    Value
	isLoaded bool
	// hasFailed means that the load ended without a value although its caller was not canceled.
	hasFailed bool
}

// NewCache returns an empty view of the cache of manager, which may be nil.
func NewCache[Key comparable, Value any](manager *Manager) *Cache[Key, Value] {
	c := &Cache[Key, Value]{flights: map[Key]*flight[Value]{}}
	if manager != nil {
		c.store = manager.store
	}
	return c
}

// Get returns the value of key, if it is cached.
func (c *Cache[Key, Value]) Get(key Key) (value Value, isCached bool) {
	if c.store == nil {
		return value, false
	}
	entry, isCached := c.store.entries.GetIfPresent(entryKey[Key, Value]{c, key})
	value, _ = entry.value.(Value)
	return value, isCached
}

// Set offers a value of size bytes to the cache, which may evict it at any time.
func (c *Cache[Key, Value]) Set(key Key, value Value, size int64) {
	if c.store != nil {
		c.store.entries.Set(entryKey[Key, Value]{c, key}, cacheEntry{value, size})
	}
}

// Invalidate removes the value of key.
func (c *Cache[Key, Value]) Invalidate(key Key) {
	if c.store != nil {
		c.store.entries.Invalidate(entryKey[Key, Value]{c, key})
	}
}

// Load is LoadAll for one key.
func (c *Cache[Key, Value]) Load(ctx context.Context, key Key, load func() (value Value, size int64, err error)) (value Value, err error) {
	values, err := c.LoadAll(ctx, []Key{key}, func(_ []int, store func(int, Value, int64)) error {
		loaded, size, err := load()
		if err == nil {
			store(0, loaded, size)
		}
		return err
	})
	if err != nil {
		return value, err
	}
	return values[0], nil
}

// Loader computes the values of the keys with the given indexes. Unless it fails, it calls store once for each index, on
// any goroutine, before it returns.
type Loader[Value any] func(indexes []int, store func(index int, value Value, size int64)) error

// LoadAll returns the value of each key. It calls load, on the caller's goroutine, for those that are neither cached nor
// being loaded by another call, and then waits for the other calls. The caller must therefore not hold a CPU slot.
//
// No call sees the error or the cancellation of another one: it then loads the missing values itself.
func (c *Cache[Key, Value]) LoadAll(ctx context.Context, keys []Key, load Loader[Value]) ([]Value, error) {
	values := make([]Value, len(keys))
	var missingIndexes []int
	for index, key := range keys {
		value, isCached := c.Get(key)
		values[index] = value
		if !isCached {
			missingIndexes = append(missingIndexes, index)
		}
	}
	// After a failure, the waiting calls load at the same time, instead of failing one after another.
	for mayJoin := c.store != nil; len(missingIndexes) > 0; {
		flights, ownIndexes := c.joinFlights(keys, missingIndexes, mayJoin)
		if err := c.runFlights(ctx, keys, flights, ownIndexes, load); err != nil {
			return nil, err
		}
		var remainingIndexes []int
		for _, index := range missingIndexes {
			joined := flights[index]
			select {
			case <-joined.done:
			case <-ctx.Done():
			}
			if ctx.Err() != nil {
				return nil, context.Cause(ctx)
			}
			values[index] = joined.value
			mayJoin = mayJoin && !joined.hasFailed
			if !joined.isLoaded {
				remainingIndexes = append(remainingIndexes, index)
			}
		}
		missingIndexes = remainingIndexes
	}
	return values, nil
}

// joinFlights returns a flight for each of indexes, and the indexes of those that the caller must run.
func (c *Cache[Key, Value]) joinFlights(keys []Key, indexes []int, mayJoin bool) (flights []*flight[Value], ownIndexes []int) {
	flights = make([]*flight[Value], len(keys))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, index := range indexes {
		if !mayJoin || c.flights[keys[index]] == nil {
			c.flights[keys[index]] = &flight[Value]{done: make(chan struct{})}
			ownIndexes = append(ownIndexes, index)
		}
		flights[index] = c.flights[keys[index]]
	}
	return flights, ownIndexes
}

// runFlights ends the flights of indexes, even if load panics.
func (c *Cache[Key, Value]) runFlights(ctx context.Context, keys []Key, flights []*flight[Value], indexes []int, load Loader[Value]) (err error) {
	if len(indexes) == 0 {
		return nil
	}
	defer func() {
		for _, index := range indexes {
			if flights[index].isLoaded {
				continue
			}
			flights[index].hasFailed = ctx.Err() == nil
			c.endFlight(keys[index], flights[index])
			if err == nil {
				err = fmt.Errorf("the cache's loader stored no value for the key %v", keys[index])
			}
		}
	}()
	return load(indexes, func(index int, value Value, size int64) {
		c.Set(keys[index], value, size)
		flights[index].value = value
		flights[index].isLoaded = true
		c.endFlight(keys[index], flights[index])
	})
}

func (c *Cache[Key, Value]) endFlight(key Key, ended *flight[Value]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.flights[key] == ended {
		delete(c.flights, key)
	}
	close(ended.done)
}
