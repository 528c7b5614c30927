// Package garbage deletes the objects that commits have replaced, and those that failed writers have left.
//
// A replaced object waits in a queue in memory for the deletion delay, so that running queries and backups can still
// read it. The bucket itself is the durable record of what remains to be deleted: CollectTenant finds the keys that a
// restart removed from the queue, and those that a full queue refused.
package garbage

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/catalog"
)

const (
	maxParallelDeletes = 16
	// collectionBatchSize bounds the keys that a collection holds outside the queue.
	collectionBatchSize = 1024
)

// Collector deletes objects to which nothing can refer again. It is safe for concurrent use.
type Collector struct {
	store           *catalog.Store
	deletionCounter prometheus.Counter
	queue           deletionQueue
}

// NewCollector returns a Collector that queues at most maxQueuedKeys keys, and counts deletions in deletionCounter.
func NewCollector(store *catalog.Store, maxQueuedKeys int, deletionCounter prometheus.Counter) *Collector {
	return &Collector{
		store: store, deletionCounter: deletionCounter,
		queue: deletionQueue{capacity: maxQueuedKeys, dueTimes: map[string]time.Time{}},
	}
}

// CommitChange commits change, calls onCommit, and deletes what it makes obsolete after delay. After any error the change may have
// applied, so the added objects are left to CollectTenant (I10).
func (c *Collector) CommitChange(ctx context.Context, transaction *catalog.Transaction, change catalog.Change,
	delay time.Duration, onCommit func(),
) error {
	obsoleteKeys, err := transaction.Commit(ctx, change)
	if err != nil {
		return err
	}
	onCommit()
	return c.DeleteAfter(ctx, obsoleteKeys, delay)
}

// DeleteAfter deletes keys, which nothing may refer to again, before it returns if delay is 0, and otherwise later.
func (c *Collector) DeleteAfter(ctx context.Context, keys []string, delay time.Duration) error {
	if delay > 0 {
		c.queue.addKeys(keys, c.store.Environment().MonotonicNow().Add(delay))
		return nil
	}
	return c.deleteKeys(ctx, keys)
}

// TakeOverflow reports whether the queue has refused a key since the last call.
func (c *Collector) TakeOverflow() bool { return c.queue.hasOverflowed.Swap(false) }

// IsQueued reports whether key awaits its deletion by c.
func (c *Collector) IsQueued(key string) bool { return c.queue.containsKey(key) }

// DeleteDueObjects deletes the keys whose delay has passed.
func (c *Collector) DeleteDueObjects(ctx context.Context) error {
	return c.deleteKeys(ctx, c.queue.removeDueKeys(c.store.Environment().MonotonicNow()))
}

// deleteKeys stops at the first error, and queues the remaining keys again.
func (c *Collector) deleteKeys(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	environment := c.store.Environment()
	return environment.RunUntilError(ctx, len(keys), maxParallelDeletes, func(ctx context.Context, index int) error {
		if err := c.store.Bucket().Delete(ctx, keys[index]); err != nil {
			c.queue.addKeys(keys[index:index+1], environment.MonotonicNow())
			return err
		}
		c.deletionCounter.Inc()
		return nil
	})
}

// CollectTenant compares the tenant's stored objects with its manifest, and deletes the garbage after delay.
func (c *Collector) CollectTenant(ctx context.Context, tenant string, mode catalog.CollectionMode, delay time.Duration) error {
	return catalog.RetryConflicts(func() error {
		var keys []string
		err := c.store.CollectGarbage(ctx, tenant, mode, func(key string) error {
			keys = append(keys, key)
			if len(keys) < collectionBatchSize {
				return nil
			}
			batch := keys
			keys = nil
			return c.DeleteAfter(ctx, batch, delay)
		})
		return errors.Join(err, c.DeleteAfter(ctx, keys, delay))
	})
}
