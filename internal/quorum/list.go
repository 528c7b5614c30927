package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/status"
)

// Listing holds everything that a tenant's replicas had acknowledged in a time range when List was called, except
// what is in the tenant's manifest. Its parts may hold duplicates of each other and of the manifest's objects.
type Listing struct {
	// Ring is the version whose read set was listed.
	Ring    *ring.Ring
	Records []ListedRecord
	Objects []ListedObject
	// PublishedThrough is at least the latest timestamp for which the manifest is needed.
	PublishedThrough int64
	// Marks says how fresh the manifest must be.
	Marks catalog.Marks
	// Requirement, unless it is nil, may replace Marks for the time range of the request. A request with a cursor gets none.
	Requirement *catalog.Requirement
	// Cursor is nil unless the request had one.
	Cursor Cursor
}

// Cursor holds the IDs of records that need not be listed again for the same tenant and time range.
type Cursor map[model.PartitionID]model.IDSet

// ListedRecord is a record that is not flushed yet.
type ListedRecord struct {
	Partition model.PartitionID
	// NeedsNoCopy is set if a holder knows of a second copy, or if the partition is lost and will make none. Holders report
	// second copies only to a listing with a Cursor.
	NeedsNoCopy                bool
	ID                         model.ID
	TimeRange                  model.TimeRange
	EntryCount, RawBytes, Size int64
	// Holders are the nodes that listed the record. The slice may be shared with other records.
	Holders []model.NodeID
}

// IsReplicated reports whether the listing proves that the record is as safe from loss as an acknowledged one.
func (r *ListedRecord) IsReplicated() bool {
	return len(r.Holders) >= model.QuorumSize || r.NeedsNoCopy
}

// RecordKey identifies a record in the cluster.
type RecordKey struct {
	Partition model.PartitionID
	ID        model.ID
}

// GetKey returns the identity of the record.
func (r *ListedRecord) GetKey() RecordKey { return RecordKey{r.Partition, r.ID} }

// ListedObject is a tenant's section of a level-0 object that is not published yet.
type ListedObject struct {
	Partition model.PartitionID
	ID        model.ID
	Section   model.Section
	// Flusher, unless it is empty, is the node that probably wrote the object, and may have it cached.
	Flusher model.NodeID
	// FlushedIDs holds flushed records of the partition, including those of the object. It is shared with other objects.
	FlushedIDs model.IDSet
}

// TooManyRecordsError reports that a listing exceeds the caller's limit.
type TooManyRecordsError struct {
	// RequiredLimit is a limit that would have sufficed.
	RequiredLimit int
}

func (e TooManyRecordsError) Error() string {
	return fmt.Sprintf("the listing needs a limit of %d records", e.RequiredLimit)
}

// NoRecords, as the maxRecords of List, selects a listing without its records.
const NoRecords = -1

// List reads a quorum of each partition in the tenant's read set. It returns a TooManyRecordsError if a replica has
// more than its partition's equal share of maxRecords. If cursor is not nil, the listing omits its records, and has the
// cursor for the next call.
func (c *Client) List(ctx context.Context, tenant string, timeRange model.TimeRange, maxRecords int, cursor Cursor) (Listing, error) {
	r := c.rings.Current()
	if r == nil {
		return Listing{}, ErrNoRing
	}
	for {
		listing, err := c.listReadSet(ctx, r, tenant, timeRange, maxRecords, cursor)
		newer, isOutdated := errors.AsType[newerRingError](err)
		if !isOutdated {
			return listing, err
		}
		if r, err = c.waitForRing(ctx, newer.version); err != nil {
			return Listing{}, err
		}
	}
}

func (c *Client) listReadSet(ctx context.Context, r *ring.Ring, tenant string, timeRange model.TimeRange, maxRecords int, cursor Cursor) (Listing, error) {
	if err := r.CheckReadable(); err != nil {
		// No reply would tell this client of the ring that ends the recovery.
		c.rings.Observe(r.Version + 1)
		return Listing{}, err
	}
	readSet := r.GetReadSet(tenant)
	if err := c.checkLostPartitions(ctx, r, readSet); err != nil {
		return Listing{}, err
	}
	responses := make([][]listResponse, len(readSet))
	err := c.environment.RunTasks(ctx, len(readSet), func(ctx context.Context, index int) (err error) {
		request := listRequest{
			Partition: readSet[index].ID, RingVersion: r.Version, Tenant: tenant, TimeRange: timeRange,
			MaxRecords: maxRecords / len(readSet), IsIncremental: cursor != nil, KnownIDs: cursor[readSet[index].ID],
			IsLost: readSet[index].IsLost(),
		}
		responses[index], err = c.readPartition(ctx, r, &readSet[index], request, "")
		return err
	})
	if err != nil {
		return Listing{}, cmp.Or(ctx.Err(), err)
	}
	return c.combineResponses(ctx, r, tenant, timeRange, maxRecords, cursor, responses)
}

// combineResponses takes the responses of each partition of the tenant's read set.
func (c *Client) combineResponses(ctx context.Context, r *ring.Ring, tenant string, timeRange model.TimeRange, maxRecords int, cursor Cursor,
	responses [][]listResponse,
) (Listing, error) {
	if err := c.confirmRing(ctx, r, tenant, responses); err != nil {
		return Listing{}, cmp.Or(ctx.Err(), err)
	}
	readSet := r.GetReadSet(tenant)
	var largestCount, expectedCount int
	for _, partitionResponses := range responses {
		partitionCount := 0
		for index := range partitionResponses {
			response := &partitionResponses[index]
			if maxRecords == NoRecords {
				response.RecordCount = 0
			}
			partitionCount = max(partitionCount, response.RecordCount)
		}
		largestCount = max(largestCount, partitionCount)
		expectedCount += partitionCount
	}
	if largestCount > max(maxRecords/len(readSet), 0) {
		return Listing{}, TooManyRecordsError{largestCount * len(readSet)}
	}
	listing := Listing{
		Ring: r, Records: make([]ListedRecord, 0, expectedCount), PublishedThrough: r.GetPublishedThrough(tenant),
		Marks: catalog.Marks{"ring": r.Version},
	}
	if cursor != nil {
		listing.Cursor = Cursor{}
	}
	for index := range readSet {
		if err := listing.addPartition(&readSet[index], responses[index]); err != nil {
			return Listing{}, err
		}
	}
	if cursor == nil {
		listing.Requirement = c.getRequirement(&listing, tenant, timeRange.Min, responses)
	}
	return listing, nil
}

// checkLostPartitions returns nil if the lost partitions of readSet, if any, can be read under r. They need not know the
// next placement before it takes writes (I2), so the bucket must confirm that r is the latest ring.
func (c *Client) checkLostPartitions(ctx context.Context, r *ring.Ring, readSet []ring.Partition) error {
	if !slices.ContainsFunc(readSet, ring.Partition.IsLost) {
		return nil
	}
	if err := c.confirmRingInBucket(ctx, r); err != nil {
		return err
	}
	for _, p := range readSet {
		if p.IsLost() && !p.Recovered {
			return status.Errorf(status.Unavailable, "partition %d was declared lost, and its flushed lines are still being published", p.ID)
		}
	}
	return nil
}

// findFlusher returns the replica whose response claims the object, or else one that has not responded.
func findFlusher(p *ring.Partition, responses []listResponse, objectID model.ID) model.NodeID {
	candidates := p.Replicas
	for index := range responses {
		held := &responses[index].Listing
		if held.Writer == objectID.Writer {
			return p.Replicas[held.Vote.Rank]
		}
		candidates[held.Vote.Rank] = ""
	}
	return cmp.Or(candidates[:]...)
}

// addPartition adds the union of the responses of p's replicas.
func (l *Listing) addPartition(p *ring.Partition, responses []listResponse) error {
	if p.IsLost() {
		l.PublishedThrough = math.MaxInt64 // The lost replicas may have published anything.
	}
	var recordIDs, coveredIDs model.IDSet
	// The IDs of objects are not consecutive, so adding each to an IDSet would take quadratic time.
	hasObject := map[model.ID]bool{}
	for _, response := range responses {
		held := &response.Listing
		l.PublishedThrough = max(l.PublishedThrough, held.PublishedThrough)
		l.Marks[fmt.Sprint(p.ID, "/", held.Vote.Rank)] = held.PublishMark
		recordIDs = recordIDs.Union(response.RecordIDs)
		coveredIDs = coveredIDs.Union(held.Covered)
		for _, object := range held.Objects {
			if !hasObject[object.ID] {
				hasObject[object.ID] = true
				l.Objects = append(l.Objects, ListedObject{p.ID, object.ID, object.Section, findFlusher(p, responses, object.ID), held.Covered})
			}
		}
	}
	if l.Cursor != nil {
		// A covered record is not listed now, but a quorum that lacks its notice must still list it.
		l.Cursor[p.ID] = recordIDs.Subtract(coveredIDs)
	}

	// holderMasks holds, for each new record, a bit for each response that lists it.
	var holderMasks []uint8
	var records []ListedRecord
	var recordIndexes map[model.ID]int
	firstIndex := len(l.Records)
	for responseIndex, response := range responses {
		var err error
		if records, err = AppendListedRecords(slices.Grow(records[:0], response.RecordCount), p.ID, response.RecordList); err != nil {
			return err
		}
		if responseIndex == 0 {
			recordIndexes, l.Records = make(map[model.ID]int, len(records)), slices.Grow(l.Records, len(records))
		}
		for _, record := range records {
			if index, isListed := recordIndexes[record.ID]; isListed {
				holderMasks[index] |= 1 << responseIndex
			} else if !coveredIDs.Contains(record.ID) {
				recordIndexes[record.ID] = len(holderMasks)
				holderMasks = append(holderMasks, 1<<responseIndex)
				record.NeedsNoCopy = p.IsLost() || response.PeerRecordIDs.Contains(record.ID)
				l.Records = append(l.Records, record)
			}
		}
	}
	var holdersByMask [1 << model.ReplicaCount][]model.NodeID
	for index, mask := range holderMasks {
		if holdersByMask[mask] == nil {
			for responseIndex, response := range responses {
				if mask&(1<<responseIndex) != 0 {
					holdersByMask[mask] = append(holdersByMask[mask], p.Replicas[response.Listing.Vote.Rank])
				}
			}
		}
		l.Records[firstIndex+index].Holders = slices.Clip(holdersByMask[mask])
	}
	return nil
}
