package diskcache

import (
	"cmp"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// Most cached objects are written in advance and never read, so plain LRU order would let them displace the ones that searches need.
// A full cache evicts in the order of evictionClass instead. Within a class, the owner that uses most loses its least recently used
// file, so a large tenant does not displace small ones. The owner is the tenant, or the file itself for a level-0 object.
// An owner loses its search prefixes after all of its other files of that class.

type evictionClass int

const (
	// classIdle has the files that were not used within model.RecentWindow.
	classIdle evictionClass = iota
	// classUnsearched has the files of the owners that no search has read within that time.
	classUnsearched
	classSearched
	// classReserved has the part of classUnsearched that would be evicted last, up to 1/reserveDivisor of the cache.
	classReserved
)

const (
	reserveDivisor = 16
	// An eviction sorts all files, so it frees a further 1/batchDivisor of the limit.
	batchDivisor = 32
)

// evictExcess requires c.mutex. It returns the files to delete.
func (c *Cache) evictExcess() []*cachedFile {
	evicted := c.enforceLimit(c.usedBytes, c.capacityBytes, func(cached *cachedFile) int64 { return cached.usedBytes })
	evicted = append(evicted, c.enforceLimit(int64(len(c.files)), maxFileCount, func(*cachedFile) int64 { return 1 })...)
	return append(evicted, c.enforceLimit(int64(c.rangeCount), maxRangeCount, func(cached *cachedFile) int64 { return int64(len(cached.ranges)) })...)
}

// enforceLimit evicts files if total, the sum of getCost over all files, exceeds limit.
func (c *Cache) enforceLimit(total, limit int64, getCost func(*cachedFile) int64) (evicted []*cachedFile) {
	if total <= limit {
		return nil
	}
	for _, candidate := range c.rankFiles(limit/reserveDivisor, getCost) {
		if total <= limit-limit/batchDivisor {
			break
		}
		total -= getCost(candidate.cachedFile)
		c.unlistFile(candidate.cachedFile)
		evicted = append(evicted, candidate.cachedFile)
	}
	return evicted
}

type rankedFile struct {
	*cachedFile
	class evictionClass
	// ownerCost is the cost of the file and of those of its owner that are evicted later.
	ownerCost int64
}

func getOwner(key string) string {
	if tenant, isTenantObject := catalog.ParseKeyTenant(key); isTenantObject {
		return tenant
	}
	return key
}

// rankFiles returns all files in the order of their eviction.
func (c *Cache) rankFiles(reserve int64, getCost func(*cachedFile) int64) []rankedFile {
	recentTime := time.Now().Add(-model.RecentWindow)
	ranked, ownerCosts, isSearched := make([]rankedFile, 0, len(c.files)), map[string]int64{}, map[string]bool{}
	for _, isPrefix := range []bool{true, false} {
		for element := c.recency.Front(); element != nil; element = element.Next() {
			cached := element.Value.(*cachedFile)
			if cached.key.isPrefix != isPrefix {
				continue
			}
			ownerCosts[cached.owner] += getCost(cached)
			if cached.searchedAt.After(recentTime) {
				isSearched[cached.owner] = true
			}
			ranked = append(ranked, rankedFile{cachedFile: cached, ownerCost: ownerCosts[cached.owner]})
		}
	}
	slices.SortStableFunc(ranked, func(a, b rankedFile) int { return cmp.Compare(a.ownerCost, b.ownerCost) })
	for index := range ranked {
		switch file := &ranked[index]; {
		case file.usedAt.Before(recentTime):
			file.class = classIdle
		case isSearched[file.owner]:
			file.class = classSearched
		case getCost(file.cachedFile) <= reserve:
			file.class, reserve = classReserved, reserve-getCost(file.cachedFile)
		default:
			file.class = classUnsearched
		}
	}
	slices.Reverse(ranked)
	slices.SortStableFunc(ranked, func(a, b rankedFile) int { return cmp.Compare(a.class, b.class) })
	return ranked
}
