package querier

import (
	"context"

	"github.com/dustin/go-humanize"

	"ringlog/internal/memory"
	"ringlog/internal/status"
)

const (
	// unaccountedResultBytes is the result size that admission covers.
	unaccountedResultBytes = 64 << 10
	// restartHeadroom is the multiple of a result's size that a restart reserves, which bounds the restarts.
	restartHeadroom = 4
)

// restartError asks runQuery to wait for resultBytes and to run the query again. A query never waits while it
// holds a partial result, because queries that wait for each other's memory would deadlock.
type restartError struct {
	resultBytes int64
}

func (*restartError) Error() string { return "the query must wait for result memory" }

// reserveResultMemory accounts for a result that has grown to size bytes. It never blocks.
func (q *query) reserveResultMemory(size int64) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if size <= max(q.resultMemory.GetBytes(), unaccountedResultBytes) {
		return nil
	}
	if size > q.getMaxResultBytes() {
		return q.newResultTooLargeError()
	}
	if q.resultMemory.TryGrow(min(size+size/4, q.getMaxResultBytes())) || q.resultMemory.TryGrow(size) {
		return nil
	}
	return &restartError{min(restartHeadroom*size, q.getMaxResultBytes())}
}

func (q *Querier) getMaxResultBytes() int64 { return q.config.Memory.GetMaxBytes(memory.LogResult) }

func (q *Querier) newResultTooLargeError() error {
	return status.Errorf(status.InvalidArgument,
		"the result needs more than %s of memory; narrow the query, lower its limit, or raise the node's memory limit",
		humanize.IBytes(uint64(q.getMaxResultBytes())))
}

// waitForResultMemory requires that none of the query's tasks is running.
func (q *query) waitForResultMemory(ctx context.Context, restart *restartError) (err error) {
	q.resultMemory.Release()
	size := restart.resultBytes
	q.resultMemory, err = q.config.Memory.Reserve(ctx, memory.Request{Class: q.resultClass, Tenant: q.tenant, Bytes: size, Priority: size})
	return err
}
