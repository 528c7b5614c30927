package plan

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/dustin/go-humanize"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
	"ringlog/internal/status"
)

// A large reservation of memory.Listing needs the shared pool, which a result may hold, even that of the same query. The lists
// of objects, and the lists of records of a query that has a result, therefore use memory.ListOverflow. A query that holds a result
// or an overflow never waits for memory.Listing, and it releases its overflow before it waits for more.

var errPreempted = errors.New("the query must restart, because another tenant needs the memory of its lists")

// errTooManyObjects ends the refusal of a listing.
var errTooManyObjects = errors.New("shorten the range, or raise the node's memory limit")

const (
	// A query lists one record or object for each budgetBytesPerUnaccountedSource of the node's memory without a reservation.
	budgetBytesPerUnaccountedSource = 64 << 10
	// listedRecordBytes and listedObjectBytes approximate the memory that a query holds for each listed source.
	listedRecordBytes = 256
	listedObjectBytes = 1 << 10
	// replanHeadroomDivisor sizes the room for a replan, which finds a few more objects and should not wait again.
	replanHeadroomDivisor = 16
	// largeShardListingFactor is the multiple of the unaccounted records that a large shard lists before a reservation.
	// A large shard has at least largeShardPartitionCount partitions.
	largeShardListingFactor  = 4
	largeShardPartitionCount = 8
	// recordOverflowDelay is how long a list of records waits for memory.Listing alone.
	recordOverflowDelay = 10 * time.Millisecond
)

// GetUnaccountedSourceCount returns the number of records or objects that the query may list without a reservation.
func (q *Query) GetUnaccountedSourceCount() int64 {
	return q.coordinator.config.Memory.GetBudgetBytes() / budgetBytesPerUnaccountedSource
}

// listMemory is what a query holds for its lists.
type listMemory struct {
	reservation *memory.Reservation
	// The query may list maxRecordCount records and maxObjectCount objects.
	maxRecordCount int
	maxObjectCount int64
	// recordOverflowBytes is the part of overflow that is for records.
	overflow            *memory.Overflow
	recordOverflowBytes int64
}

// listAllPartitions lists within the memory of maxRecords. A listing fails if any partition has more than an equal share,
// and a second one waits for the slowest of all replicas again. So a large shard may exceed the limit a few times over,
// and reserves that memory afterwards.
func (q *Query) listAllPartitions(ctx context.Context, timeRange model.TimeRange, maxRecords int, cursor quorum.Cursor,
) (quorum.Listing, error) {
	limit := maxRecords
	if cursor == nil && q.countPartitions() >= largeShardPartitionCount {
		limit = max(limit, largeShardListingFactor*int(q.GetUnaccountedSourceCount()))
	}
	listing, err := q.coordinator.config.Lister.List(ctx, q.tenant, timeRange, limit, cursor)
	if err == nil && len(listing.Records) > maxRecords {
		err = q.reserveRecords(ctx, len(listing.Records))
	}
	return listing, err
}

func (q *Query) countPartitions() int {
	if current := q.coordinator.config.Rings.Current(); current != nil {
		return len(current.GetReadSet(q.tenant))
	}
	return 0
}

// reserveRecords waits for the memory of count records.
func (q *Query) reserveRecords(ctx context.Context, count int) (err error) {
	manager, lists := q.coordinator.config.Memory, &q.lists
	lists.reservation.Release()
	// More records arrive during the wait.
	lists.maxRecordCount = count + count/4
	size := int64(lists.maxRecordCount) * listedRecordBytes
	if q.result.GetBytes() == 0 && lists.maxObjectCount == 0 {
		return q.waitForRecordMemory(ctx, size)
	}
	var isGranted bool
	if lists.reservation, isGranted = manager.TryReserve(memory.Request{Class: memory.Listing, Tenant: q.tenant, Bytes: size}); isGranted {
		return nil
	}
	lists.recordOverflowBytes = size
	return q.acquireListOverflow(ctx)
}

// waitForRecordMemory takes size bytes of memory.Listing or of the overflow pool, whichever has them first.
func (q *Query) waitForRecordMemory(ctx context.Context, size int64) (err error) {
	manager, lists := q.coordinator.config.Memory, &q.lists
	lists.overflow.Release()
	lists.reservation, lists.recordOverflowBytes = manager.NewReservation(memory.Listing, q.tenant), 0
	reservedBytes := min(size, manager.GetMaxBytes(memory.Listing))
	if size > manager.GetOverflowCapacityBytes(memory.ListOverflow) {
		return lists.reservation.Grow(ctx, reservedBytes, size)
	}
	request := memory.OverflowRequest{Class: memory.ListOverflow, Tenant: q.tenant, Bytes: size}
	lists.overflow, err = lists.reservation.GrowOrOverflow(ctx, reservedBytes, size, request, recordOverflowDelay)
	lists.recordOverflowBytes = lists.overflow.GetBytes()
	return err
}

func (q *Query) newObjectBudget() *snapshot.ObjectBudget {
	maxCount := q.getMaxObjectCount()
	return &snapshot.ObjectBudget{
		Reserve: q.reserveObjects, UnaccountedCount: min(q.GetUnaccountedSourceCount(), maxCount),
		MaxEstimatedCount: maxCount / 2, MaxCount: maxCount,
	}
}

func (q *Query) getMaxObjectCount() int64 {
	config := &q.coordinator.config
	return cmp.Or(config.MaxListedObjects, config.Memory.GetOverflowCapacityBytes(memory.ListOverflow)/listedObjectBytes)
}

// reserveObjects waits for the memory of count objects, or refuses a query for which the node can never have it.
func (q *Query) reserveObjects(ctx context.Context, count int64) error {
	if maxCount := q.getMaxObjectCount(); count > maxCount {
		return status.Errorf(status.InvalidArgument, "the time range has about %d objects, but a query may list %d, in %s of memory; %w",
			count, maxCount, humanize.IBytes(uint64(maxCount*listedObjectBytes)), errTooManyObjects)
	}
	if count <= q.lists.maxObjectCount {
		return nil
	}
	q.lists.maxObjectCount = count + count/replanHeadroomDivisor
	return q.acquireListOverflow(ctx)
}

func (q *Query) acquireListOverflow(ctx context.Context) (err error) {
	manager, lists := q.coordinator.config.Memory, &q.lists
	lists.overflow.Release()
	size := min(lists.recordOverflowBytes+lists.maxObjectCount*listedObjectBytes, manager.GetOverflowCapacityBytes(memory.ListOverflow))
	request := memory.OverflowRequest{Class: memory.ListOverflow, Tenant: q.tenant, Bytes: size}
	if lists.maxObjectCount > 0 {
		request.Preempt = q.preempt
	}
	lists.overflow, err = manager.AcquireOverflow(ctx, request)
	return err
}

func (q *Query) releaseListing() {
	q.lists.reservation.Release()
	q.lists.overflow.Release()
	q.lists = listMemory{}
}
