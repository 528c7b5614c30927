package plan

import (
	"context"

	"github.com/dustin/go-humanize"

	"ringlog/internal/memory"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/status"
)

// A large reservation of memory.Listing needs the shared pool, which a result may hold, even that of the same query. The lists
// of objects, and the lists of records of a query that has a result, therefore use a quota of their own, which shrinks the cache.
// A query that holds a result or some of the quota never waits for memory.Listing, and it releases its quota before it waits for more.

const (
	// A query lists one record or object for each budgetBytesPerUnaccountedSource of the node's memory without a reservation.
	budgetBytesPerUnaccountedSource = 64 << 10
	// listedRecordBytes and listedObjectBytes approximate the memory that a query holds for each listed source.
	listedRecordBytes = 256
	listedObjectBytes = 1 << 10
	// replanHeadroomDivisor sizes the room for a replan, which finds a few more objects and should not wait again.
	replanHeadroomDivisor = 16
)

// getListQuotaBytes returns a quarter of the memory limit.
func getListQuotaBytes(manager *memory.Manager) int64 { return manager.GetBudgetBytes() / 5 * 2 }

// getListAllowanceBytes returns what a tenant may hold beyond the quota: half the quota, and the headroom of reserveObjects.
func getListAllowanceBytes(manager *memory.Manager) int64 {
	size := getListQuotaBytes(manager) / 2
	return size + size/replanHeadroomDivisor
}

func getUnaccountedSourceCount(manager *memory.Manager) int64 {
	return manager.GetBudgetBytes() / budgetBytesPerUnaccountedSource
}

// listMemory is what a query holds for its lists.
type listMemory struct {
	reservation *memory.Reservation
	// The query may list maxRecordCount records and maxObjectCount objects.
	maxRecordCount int
	maxObjectCount int64
	// quotaBytes is its part of Coordinator.listQuota, of which recordQuotaBytes is for records.
	quotaBytes, recordQuotaBytes int64
	grant                        *listGrant
}

// reserveRecords waits for the memory of count records.
func (q *Query) reserveRecords(ctx context.Context, count int) (err error) {
	manager, lists := q.coordinator.config.Memory, &q.lists
	lists.reservation.Release()
	// More records arrive during the wait.
	lists.maxRecordCount = count + count/4
	size := int64(lists.maxRecordCount) * listedRecordBytes
	if q.result.GetBytes() == 0 && lists.quotaBytes == 0 {
		lists.reservation, err = manager.Reserve(ctx, memory.Request{Class: memory.Listing, Tenant: q.tenant, Bytes: size, Priority: size})
		return err
	}
	var isGranted bool
	if lists.reservation, isGranted = manager.TryReserve(memory.Request{Class: memory.Listing, Tenant: q.tenant, Bytes: size}); isGranted {
		return nil
	}
	lists.recordQuotaBytes = size
	return q.acquireListQuota(ctx)
}

func (q *Query) newObjectBudget() *snapshot.ObjectBudget {
	manager := q.coordinator.config.Memory
	maxCount := getListQuotaBytes(manager) / listedObjectBytes
	return &snapshot.ObjectBudget{
		Reserve: q.reserveObjects, UnaccountedCount: getUnaccountedSourceCount(manager), MaxEstimatedCount: maxCount / 2, MaxCount: maxCount,
	}
}

// reserveObjects waits for the memory of count objects, or refuses a query for which the node can never have it.
func (q *Query) reserveObjects(ctx context.Context, count int64) error {
	quotaBytes := getListQuotaBytes(q.coordinator.config.Memory)
	if maxCount := quotaBytes / listedObjectBytes; count > maxCount {
		return status.Errorf(status.InvalidArgument, "the time range has about %d objects, but a query may list %d, in %s of memory; "+
			"shorten the range, or raise the node's memory limit", count, maxCount, humanize.IBytes(uint64(quotaBytes)))
	}
	if count <= q.lists.maxObjectCount {
		return nil
	}
	q.lists.maxObjectCount = count + count/replanHeadroomDivisor
	return q.acquireListQuota(ctx)
}

func (q *Query) acquireListQuota(ctx context.Context) (err error) {
	q.releaseListQuota()
	manager := q.coordinator.config.Memory
	size := min(q.lists.recordQuotaBytes+q.lists.maxObjectCount*listedObjectBytes, getListQuotaBytes(manager))
	if q.lists.grant, err = q.coordinator.listQuota.acquireBytes(ctx, q.tenant, size); err != nil {
		return err
	}
	q.lists.quotaBytes = size
	manager.AddUnreservedBytes(size)
	return nil
}

func (q *Query) releaseListQuota() {
	if size := q.lists.quotaBytes; size > 0 {
		q.coordinator.config.Memory.AddUnreservedBytes(-size)
		q.coordinator.listQuota.releaseGrant(q.lists.grant)
		q.lists.quotaBytes = 0
	}
}

func (q *Query) releaseListing() {
	q.lists.reservation.Release()
	q.releaseListQuota()
	q.lists = listMemory{}
}
