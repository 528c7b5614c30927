package querier

import (
	"context"
	"errors"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
)

const (
	// listedRecordBytes approximates the memory that a query holds for each listed record.
	listedRecordBytes = 256
	// memoryBytesPerUnaccountedRecord sets, from the memory budget, the records that a query lists without waiting.
	memoryBytesPerUnaccountedRecord = 80 << 10
)

// listingReservation is the memory of a large listing. During an outage of the bucket, a tenant can have millions of
// unflushed records. The zero value holds nothing. It is not safe for concurrent use.
//
// A holder never waits for more listing memory or for result memory, so there is no deadlock.
type listingReservation struct {
	reserved    *memory.Reservation
	recordCount int
}

func (r *listingReservation) release() {
	r.reserved.Release()
	*r = listingReservation{}
}

// listUnpublished lists the tenant's unpublished data, and first grows reservation if the listing needs it.
func (q *Querier) listUnpublished(
	ctx context.Context, tenant string, timeRange model.TimeRange, cursor quorum.Cursor, reservation *listingReservation,
) (quorum.Listing, error) {
	for {
		maxRecords := max(reservation.recordCount, int(q.config.Memory.GetBudgetBytes()/memoryBytesPerUnaccountedRecord))
		listing, err := q.config.Lister.List(ctx, tenant, timeRange, maxRecords, cursor)
		excess, isTooLarge := errors.AsType[quorum.TooManyRecordsError](err)
		if !isTooLarge {
			return listing, err
		}
		reservation.release()
		// More records arrive during the wait.
		recordCount := excess.RequiredLimit + excess.RequiredLimit/4
		size := int64(recordCount) * listedRecordBytes
		reserved, err := q.config.Memory.Reserve(ctx, memory.Request{Class: memory.Listing, Tenant: tenant, Bytes: size, Priority: size})
		if err != nil {
			return quorum.Listing{}, err
		}
		*reservation = listingReservation{reserved, recordCount}
	}
}

// trackSources takes the first snapshot of scope.
func (q *query) trackSources(ctx context.Context, scope cell) (*snapshot.Tracker, error) {
	return q.snapshots.TrackSources(ctx, snapshot.Request{
		Tenant: q.tenant, Keys: scope.Keys, TimeRange: scope.TimeRange,
		List: func(ctx context.Context) (quorum.Listing, error) {
			return q.listUnpublished(ctx, q.tenant, scope.TimeRange, nil, &q.listing)
		},
	})
}
