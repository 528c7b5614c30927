package quorum

import (
	"context"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

// List can be divided among nodes, so that the records of a partition never leave the node that scans them. That node
// calls ListPartition, and the coordinator passes the summaries of all partitions to CombineSummaries. Together, they
// apply the same checks as List to the same responses.

// PartitionRequest selects a part of a listing.
type PartitionRequest struct {
	Partition model.PartitionID `cbor:"1,keyasint"`
	// RingVersion is the coordinator's. All partitions of a listing must be read under one version (I2).
	RingVersion uint64          `cbor:"2,keyasint"`
	Tenant      string          `cbor:"3,keyasint"`
	TimeRange   model.TimeRange `cbor:"4,keyasint"`
}

// PartitionSummary is everything that the listing of a partition has besides its records.
type PartitionSummary []byte

// CanDivideListing reports whether ListPartition can read the read set of tenant under r. A recovery or a lost
// partition needs List.
func CanDivideListing(r *ring.Ring, tenant string) bool {
	return r.CheckReadable() == nil && !slices.ContainsFunc(r.GetReadSet(tenant), ring.Partition.IsLost)
}

// ListPartition reads a quorum of one partition. It fails if this node or a replica has a newer ring than request.
func (c *Client) ListPartition(ctx context.Context, request PartitionRequest, maxRecords int,
) ([]ListedRecord, PartitionSummary, error) {
	r, err := c.waitForRing(ctx, request.RingVersion)
	if err != nil {
		return nil, nil, err
	}
	partition, exists := r.GetPartition(request.Partition)
	if r.Version != request.RingVersion || !exists {
		return nil, nil, status.Errorf(status.Conflict, "partition %d was requested under ring version %d, and this node has version %d",
			request.Partition, request.RingVersion, r.Version)
	}
	responses, err := c.readPartition(ctx, r, &partition, listRequest{
		Partition: partition.ID, RingVersion: r.Version, Tenant: request.Tenant, TimeRange: request.TimeRange,
		MaxRecords: maxRecords,
	})
	if err != nil {
		return nil, nil, err
	}
	for _, response := range responses {
		if response.RecordCount > maxRecords {
			return nil, nil, TooManyRecordsError{response.RecordCount}
		}
	}
	listing := Listing{Marks: catalog.Marks{}}
	if err := listing.addPartition(&partition, responses); err != nil {
		return nil, nil, err
	}
	for index := range responses {
		responses[index].RecordCount, responses[index].RecordList = 0, nil
	}
	summary, err := transport.Marshal(responses)
	return listing.Records, summary, err
}

// CombineSummaries returns the result of List without its records. summaries is parallel to the tenant's read set in r,
// for which CanDivideListing is true.
func (c *Client) CombineSummaries(ctx context.Context, r *ring.Ring, tenant string, timeRange model.TimeRange,
	summaries []PartitionSummary,
) (Listing, error) {
	responses := make([][]listResponse, len(summaries))
	for index, summary := range summaries {
		if err := transport.Unmarshal(summary, &responses[index]); err != nil {
			return Listing{}, err
		}
	}
	return c.combineResponses(ctx, r, tenant, timeRange, 0, nil, responses)
}
