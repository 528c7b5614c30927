package querier

import (
	"context"

	"github.com/dustin/go-humanize"

	"ringlog/internal/sched/fairqueue"
	"ringlog/internal/status"
)

const (
	// unaccountedResultBytes is the result size that admission covers.
	unaccountedResultBytes = 64 << 10
	// restartHeadroom is the multiple of a result's size that a restart reserves, which bounds the restarts.
	restartHeadroom = 4
)

// resultPool is memory for results of up to maxBytes each. There are separate pools for small log results, other small
// results and large results, so that a search never waits for a long aggregation to end.
type resultPool struct {
	memory   *fairqueue.Semaphore
	maxBytes int64
}

// newSharedMemory returns a pool of which one tenant can hold two thirds. The rest spares other tenants the wait.
func newSharedMemory(capacityBytes int64) *fairqueue.Semaphore {
	return fairqueue.New(fairqueue.Config{Capacity: capacityBytes, MaxWeightPerTenant: capacityBytes * 2 / 3})
}

// newSmallResultPool returns a pool in which one tenant can hold resultCount results of the largest size.
func newSmallResultPool(capacityBytes, resultCount int64) resultPool {
	return resultPool{newSharedMemory(capacityBytes), capacityBytes * 2 / 3 / resultCount}
}

// restartError asks runQuery to wait for resultBytes of pool and to run the query again. A query never waits while it
// holds a partial result, because queries that wait for each other's memory would deadlock.
type restartError struct {
	pool        resultPool
	resultBytes int64
}

func (*restartError) Error() string { return "the query must wait for result memory" }

// reserveResultMemory accounts for a result that has grown to size bytes. It never blocks.
func (q *query) reserveResultMemory(size int64) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if size <= max(q.reservedBytes, unaccountedResultBytes) {
		return nil
	}
	if size > q.largeResults.maxBytes {
		return q.newResultTooLargeError()
	}
	pools := []resultPool{q.resultPool, q.largeResults}
	if size > q.resultPool.maxBytes {
		pools = pools[1:]
	}
	for _, pool := range pools {
		grownBytes := min(size+size/4, pool.maxBytes)
		if permit, isGranted := pool.memory.TryAcquire(fairqueue.Request{Tenant: q.tenant, Weight: grownBytes - q.reservedBytes}); isGranted {
			q.reservations, q.reservedBytes = append(q.reservations, permit), grownBytes
			q.resizeCaches()
			return nil
		}
	}
	return &restartError{pools[0], min(restartHeadroom*size, pools[0].maxBytes)}
}

func (q *Querier) newResultTooLargeError() error {
	return status.Errorf(status.InvalidArgument,
		"the result needs more than %s of memory; narrow the query, lower its limit, or raise the node's memory limit",
		humanize.IBytes(uint64(q.largeResults.maxBytes)))
}

// waitForResultMemory and releaseResultMemory require that none of the query's tasks is running.
func (q *query) waitForResultMemory(ctx context.Context, restart *restartError) error {
	q.releaseResultMemory()
	size := restart.resultBytes
	permit, err := restart.pool.memory.Acquire(ctx, fairqueue.Request{Tenant: q.tenant, Weight: size, Priority: size})
	q.reservations, q.reservedBytes = []fairqueue.Permit{permit}, size
	q.resizeCaches()
	return err
}

func (q *query) releaseResultMemory() {
	for index := range q.reservations {
		q.reservations[index].Release()
	}
	q.resizeCaches()
}
