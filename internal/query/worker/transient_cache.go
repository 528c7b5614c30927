package worker

import (
	"sync/atomic"
	"time"

	"ringlog/internal/memory"
)

// idleCheckInterval is the least time, and half the greatest, for which a transientCache keeps an unused value.
const idleCheckInterval = 3 * time.Second

// transientCache holds data of unpublished sources. Searches use those often for seconds, and then never again. The shared cache
// evicts by frequency, so by itself it would prefer such a source to its successors.
type transientCache[Key comparable, Value any] struct {
	entries *memory.Cache[Key, *transientEntry[Value]]
}

type transientEntry[Value any] struct {
	value Value
	// wasUsed is a separate allocation, so that the timer does not retain an evicted value.
	wasUsed *atomic.Bool
}

func newTransientCache[Key comparable, Value any](manager *memory.Manager) transientCache[Key, Value] {
	return transientCache[Key, Value]{memory.NewCache[Key, *transientEntry[Value]](manager)}
}

func (c transientCache[Key, Value]) getValue(key Key) (value Value, isCached bool) {
	entry, isCached := c.entries.Get(key)
	if !isCached {
		return value, false
	}
	entry.wasUsed.Store(true)
	return entry.value, true
}

func (c transientCache[Key, Value]) setValue(key Key, value Value, size int64) {
	wasUsed := new(atomic.Bool)
	c.entries.Set(key, &transientEntry[Value]{value, wasUsed}, size)
	c.scheduleIdleCheck(key, wasUsed)
}

func (c transientCache[Key, Value]) scheduleIdleCheck(key Key, wasUsed *atomic.Bool) {
	time.AfterFunc(idleCheckInterval, func() {
		if wasUsed.Swap(false) {
			c.scheduleIdleCheck(key, wasUsed)
		} else if entry, isCached := c.entries.Get(key); isCached && entry.wasUsed == wasUsed {
			c.entries.Invalidate(key)
		}
	})
}
