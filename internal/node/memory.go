package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"ringlog/internal/memory"
)

const (
	minMemoryLimit = 256 << 20
	// unmanagedMemoryBytes is the resident memory outside the Go runtime's accounting: mostly the binary's pages.
	unmanagedMemoryBytes = 24 << 20
	// maxCollectionHeadroom limits the garbage that a small heap accumulates between collections.
	maxCollectionHeadroom = 128 << 20
)

// A node is idle if it allocates less than maxIdleAllocationBytes in idleInterval. It then returns its free memory to
// the operating system, if that has grown by minReleasedBytes since it last did.
const (
	idleInterval           = 10 * time.Second
	maxIdleAllocationBytes = 8 << 20
	minReleasedBytes       = 24 << 20
)

// GetDefaultMemoryLimit returns the memory limit of the process's cgroup, or memory.DefaultLimitBytes if it has none or
// shares it with the other nodes of a local cluster.
func GetDefaultMemoryLimit(isLocalCluster bool) int64 {
	limit, err := memlimit.FromCgroup()
	if err != nil || isLocalCluster {
		return memory.DefaultLimitBytes
	}
	return int64(limit)
}

// The parts of the memory limit that have their own quotas, and shrink the cache as far as they are in use. The record index
// is large only while the bucket is unreachable, when merges have no work and little can be cached.
const (
	recordIndexDivisor = 5
	tailDivisor        = 8
	// At 8 GiB, the catalog holds the 300,000 objects of 15 minutes of the largest burst, which each of its searches
	// lists.
	catalogDivisor = 32
)

// configureGarbageCollector makes the runtime keep the resident memory of the process under limit, and collect less
// often while the heap is small. The variables GOMEMLIMIT and GOGC take precedence.
func configureGarbageCollector(limit int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		// The soft limit is overshot by what is allocated during a collection.
		debug.SetMemoryLimit(limit - limit/5 - unmanagedMemoryBytes)
	}
	if os.Getenv("GOGC") == "" {
		maintainHeadroom(uint64(min(limit/8, maxCollectionHeadroom)))
	}
}

// maintainHeadroom sets GOGC, now and after every collection, so that the heap grows by at least headroom bytes before
// the next one. With the default of 100, a heap of 10 MB would be collected after every few pushes.
func maintainHeadroom(headroom uint64) {
	// The runtime scales its minimum heap size of 4 MiB by GOGC too.
	const minHeapBytes = 4 << 20
	debug.SetGCPercent(int(max(100, 100*headroom/max(readRuntimeMetric(liveHeapMetric), minHeapBytes))))
	// The object holds a pointer, so that the allocator does not batch it with longer-lived objects.
	runtime.AddCleanup(new(*byte), maintainHeadroom, headroom)
}

// getRuntimeMemoryBytes returns the memory that the Go runtime has mapped and not returned to the operating system.
func getRuntimeMemoryBytes() int64 {
	return int64(readRuntimeMetric("/memory/classes/total:bytes") - readRuntimeMetric("/memory/classes/heap/released:bytes"))
}

func getUnusedBytes() int64 {
	return getRuntimeMemoryBytes() - int64(readRuntimeMetric(liveHeapMetric))
}

const liveHeapMetric = "/gc/heap/live:bytes"

func readRuntimeMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// releaseIdleMemory runs until ctx ends. By itself, the runtime of an idle process collects only every two minutes, and
// keeps the headroom of configureGarbageCollector. getCacheBytes shows the entries that have expired since a collection,
// which the runtime still counts as live.
func releaseIdleMemory(ctx context.Context, getCacheBytes func() int64) error {
	ticker := time.NewTicker(idleInterval)
	defer ticker.Stop()
	var allocatedBytes uint64
	for unusedBytes, cacheBytes := getUnusedBytes(), getCacheBytes(); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		previousBytes := allocatedBytes
		allocatedBytes = readRuntimeMetric("/gc/heap/allocs:bytes")
		expiredBytes := max(cacheBytes-getCacheBytes(), 0)
		if allocatedBytes-previousBytes < maxIdleAllocationBytes && getUnusedBytes()+expiredBytes > unusedBytes+minReleasedBytes {
			// A sync.Pool keeps its buffers through one collection.
			runtime.GC()
			debug.FreeOSMemory()
			unusedBytes, cacheBytes = getUnusedBytes(), getCacheBytes()
		}
	}
}
