package memory

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
)

const (
	// cachePercent is the cache's part of the unreserved budget. A fuller heap would be collected far more often.
	cachePercent = 40
	// capacityStepCount divides the budget into the steps in which the cache's capacity changes, so that small
	// reservations rarely resize it.
	capacityStepCount = 128
	// idleTTL evicts data that was popular but has left the time ranges that users query.
	idleTTL = 5 * time.Minute
	// entryOverheadBytes approximates the memory of an entry beyond the size that its owner states.
	entryOverheadBytes = 256
)

// cacheStore holds the entries of every Cache of a Manager. It evicts by frequency and recency, so one large scan does not
// shrink what other queries use often.
type cacheStore struct {
	// entries has keys of type entryKey.
	entries   *otter.Cache[any, cacheEntry]
	stepBytes int64
	// unreservedBytes is guarded by the manager's mutex.
	unreservedBytes int64
	// mutex serializes changes of the capacity from appliedBytes to targetBytes.
	mutex                     sync.Mutex
	targetBytes, appliedBytes atomic.Int64
}

type cacheEntry struct {
	value any
	size  int64
}

func newCacheStore(budgetBytes int64) *cacheStore {
	s := &cacheStore{stepBytes: max(budgetBytes/capacityStepCount, 1)}
	s.entries = otter.Must(&otter.Options[any, cacheEntry]{
		MaximumWeight: 1,
		Weigher: func(_ any, entry cacheEntry) uint32 {
			return uint32(min(entry.size+entryOverheadBytes, math.MaxUint32))
		},
		ExpiryCalculator: otter.ExpiryAccessing[any, cacheEntry](idleTTL),
		// Eviction on the caller's goroutine keeps the size within the capacity on a saturated core too.
		Executor: func(task func()) { task() },
	})
	s.setUnreservedBytes(budgetBytes)
	s.applyCapacity()
	return s
}

func (s *cacheStore) setUnreservedBytes(unreservedBytes int64) {
	s.targetBytes.Store(max((unreservedBytes*cachePercent/100-s.unreservedBytes)/s.stepBytes, 1) * s.stepBytes)
}

// applyCapacity evicts what setUnreservedBytes has displaced. The caller does not hold the manager's mutex.
func (s *cacheStore) applyCapacity() {
	if s.targetBytes.Load() == s.appliedBytes.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	capacity := s.targetBytes.Load()
	s.entries.SetMaximum(uint64(capacity))
	s.appliedBytes.Store(capacity)
}

// GetCacheBytes returns the size of the entries of all caches.
func (m *Manager) GetCacheBytes() int64 { return int64(m.store.entries.WeightedSize()) }

// ClearCache removes the entries of all caches.
func (m *Manager) ClearCache() { m.store.entries.InvalidateAll() }
