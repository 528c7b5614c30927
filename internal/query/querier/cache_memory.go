package querier

import (
	"sync"
	"sync/atomic"
)

// The sums of the shares of the caches, and of the pools other than that of large results and that of listings.
const (
	cachePercent = indexCachePercent + selectionCachePercent + densityCachePercent + recordHeadCachePercent + blockCachePercent
	poolPercent  = scanPercent + recordPercent + logResultsPercent + smallResultsPercent
)

// cacheEntryOverheadBytes approximates the memory of a cache entry beyond its variable fields.
const cacheEntryOverheadBytes = 256

// cacheMemory is the memory that the caches divide in proportion to their shares.
type cacheMemory struct {
	// mutex serializes resizeCaches.
	mutex      sync.Mutex
	totalBytes atomic.Int64
}

// GetCacheBytes returns the size of the caches.
func (q *Querier) GetCacheBytes() int64 {
	return q.indexes.GetSize() + q.extents.GetSize() + q.timelines.getSize() +
		int64(q.selections.WeightedSize()+q.densities.WeightedSize()+q.recordHeads.WeightedSize())
}

// resizeCaches fits the caches into the memory that the large results leave. It follows each change of those.
func (q *Querier) resizeCaches() {
	q.cacheMemory.mutex.Lock()
	defer q.cacheMemory.mutex.Unlock()
	resultBytes, _ := q.largeResults.memory.GetLoad()
	totalBytes := min(q.getMemoryShare(cachePercent), q.getMemoryShare(100-poolPercent)-resultBytes)
	if q.cacheMemory.totalBytes.Swap(totalBytes) == totalBytes {
		return
	}
	q.indexes.SetCapacity(q.getCacheShare(indexCachePercent))
	q.selections.SetMaximum(uint64(q.getCacheShare(selectionCachePercent)))
	q.densities.SetMaximum(uint64(q.getCacheShare(densityCachePercent)))
	q.recordHeads.SetMaximum(uint64(q.getCacheShare(recordHeadCachePercent)))
	q.timelines.timelines.SetMaximum(uint64(q.getCacheShare(timelineCachePercent)))
	q.resizeBlockCache(q.timelines.getSize())
}

func (q *Querier) resizeBlockCache(timelineBytes int64) {
	q.extents.SetCapacity(q.getCacheShare(blockCachePercent) - min(timelineBytes, q.getCacheShare(timelineCachePercent)))
}

func (q *Querier) getCacheShare(percent int64) int64 {
	return q.cacheMemory.totalBytes.Load() * percent / cachePercent
}
