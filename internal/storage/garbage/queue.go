package garbage

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// deletionQueue holds obsolete keys until their deletion delay has passed.
type deletionQueue struct {
	capacity      int
	hasOverflowed atomic.Bool
	mutex         sync.Mutex
	dueTimes      map[string]time.Time
}

// addKeys queues keys for dueTime, or for their earlier time if they are queued already. It omits those beyond the capacity.
func (q *deletionQueue) addKeys(keys []string, dueTime time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, key := range keys {
		if queuedTime, isQueued := q.dueTimes[key]; !isQueued && len(q.dueTimes) >= q.capacity {
			q.hasOverflowed.Store(true)
		} else if !isQueued || dueTime.Before(queuedTime) {
			q.dueTimes[key] = dueTime
		}
	}
}

func (q *deletionQueue) containsKey(key string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	_, isQueued := q.dueTimes[key]
	return isQueued
}

// removeDueKeys returns the keys in sorted order.
func (q *deletionQueue) removeDueKeys(now time.Time) (keys []string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for key, dueTime := range q.dueTimes {
		if !dueTime.After(now) {
			keys = append(keys, key)
			delete(q.dueTimes, key)
		}
	}
	slices.Sort(keys)
	return keys
}
