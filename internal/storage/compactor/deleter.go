package compactor

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// maxPendingDeletions bounds the deletion queue. Keys beyond it are found again by garbage collection.
	maxPendingDeletions = 1 << 15
	maxParallelDeletes  = 16
)

// deletionQueue holds obsolete keys until their deletion delay has passed. It is only an optimization: garbage
// collection finds every key that a restart or an error loses.
type deletionQueue struct {
	mutex   sync.Mutex
	pending []pendingDeletion
}

type pendingDeletion struct {
	key   string
	dueAt time.Time
}

func (q *deletionQueue) addKeys(keys []string, dueAt time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, key := range keys[:min(len(keys), maxPendingDeletions-len(q.pending))] {
		q.pending = append(q.pending, pendingDeletion{key, dueAt})
	}
}

func (q *deletionQueue) removeDueKeys(now time.Time) (keys []string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pending = slices.DeleteFunc(q.pending, func(deletion pendingDeletion) bool {
		isDue := !deletion.dueAt.After(now)
		if isDue {
			keys = append(keys, deletion.key)
		}
		return isDue
	})
	return keys
}

// deleteAfter deletes keys, which nothing may refer to again, before it returns if delay is 0, and otherwise later.
func (c *Compactor) deleteAfter(ctx context.Context, keys []string, delay time.Duration) error {
	if delay > 0 {
		c.deletions.addKeys(keys, c.environment.Now().Add(delay))
		return nil
	}
	var failures errorSummary
	failures.runTasks(len(keys), maxParallelDeletes, func(index int) error {
		err := c.bucket.Delete(ctx, keys[index])
		if err == nil {
			c.metrics.deletedObjects.Inc()
		}
		return err
	})
	return failures.get()
}

func (c *Compactor) deleteDueObjects(ctx context.Context) error {
	return c.deleteAfter(ctx, c.deletions.removeDueKeys(c.environment.Now()), 0)
}
