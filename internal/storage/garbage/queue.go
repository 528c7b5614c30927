package garbage

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// evictionDivisor selects the share of a full queue that is evicted at once, which amortizes the sorting.
const evictionDivisor = 16

// deletionQueue holds obsolete keys until their deletion delay has passed.
type deletionQueue struct {
	capacity int
	mutex    sync.Mutex
	dueTimes map[string]time.Time
}

// addKeys queues keys for dueTime, or for their earlier time if they are queued already. If that exceeds the capacity, it
// removes and returns the keys that are due first.
func (q *deletionQueue) addKeys(keys []string, dueTime time.Time) (evictedKeys []string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, key := range keys {
		if queuedTime, isQueued := q.dueTimes[key]; !isQueued || dueTime.Before(queuedTime) {
			q.dueTimes[key] = dueTime
		}
	}
	if len(q.dueTimes) <= q.capacity {
		return nil
	}
	queuedKeys := slices.SortedFunc(maps.Keys(q.dueTimes), func(a, b string) int {
		return cmp.Or(q.dueTimes[a].Compare(q.dueTimes[b]), strings.Compare(a, b))
	})
	evictedKeys = queuedKeys[:len(queuedKeys)-q.capacity+q.capacity/evictionDivisor]
	for _, key := range evictedKeys {
		delete(q.dueTimes, key)
	}
	return evictedKeys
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
