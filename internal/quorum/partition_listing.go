package quorum

import (
	"context"
	"errors"
	"maps"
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

// ListPartition reads a quorum of one partition, which includes the replica on the node self if possible. It fails with
// status.Conflict if this node or a replica has a newer ring than request.
func (c *Client) ListPartition(ctx context.Context, request PartitionRequest, self model.NodeID, maxRecords int,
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
	}, self)
	if err != nil {
		return nil, nil, classifyNewerRing(err)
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
// for which CanDivideListing is true. It fails with status.Conflict if there is a newer ring.
func (c *Client) CombineSummaries(ctx context.Context, r *ring.Ring, tenant string, timeRange model.TimeRange,
	summaries []PartitionSummary,
) (Listing, error) {
	responses := make([][]listResponse, len(summaries))
	for index, summary := range summaries {
		if err := transport.Unmarshal(summary, &responses[index]); err != nil {
			return Listing{}, err
		}
	}
	listing, err := c.combineResponses(ctx, r, tenant, timeRange, NoRecords, nil, responses)
	return listing, classifyNewerRing(err)
}

func classifyNewerRing(err error) error {
	if _, isOutdated := errors.AsType[newerRingError](err); isOutdated {
		return &status.Error{Code: status.Conflict, Cause: err}
	}
	return err
}

// Merge returns a listing with the objects of l and of earlier, whose manifest satisfies both. Neither has records or a
// cursor, and earlier may be nil.
func (l Listing) Merge(earlier *Listing) Listing {
	if earlier == nil {
		return l
	}
	type objectKey struct {
		partition model.PartitionID
		id        model.ID
	}
	isListed := make(map[objectKey]bool, len(l.Objects))
	for _, object := range l.Objects {
		isListed[objectKey{object.Partition, object.ID}] = true
	}
	isKnown := func(object ListedObject) bool { return isListed[objectKey{object.Partition, object.ID}] }
	l.Objects = slices.Concat(l.Objects, slices.DeleteFunc(slices.Clone(earlier.Objects), isKnown))
	l.PublishedThrough, l.Marks = max(l.PublishedThrough, earlier.PublishedThrough), mergeMarks(l.Marks, earlier.Marks)
	if a, b := l.Requirement, earlier.Requirement; a != nil && b != nil && a.ManifestEpoch == b.ManifestEpoch {
		l.Requirement = &catalog.Requirement{
			MinVersion: max(a.MinVersion, b.MinVersion), Marks: mergeMarks(a.Marks, b.Marks),
			ManifestEpoch: a.ManifestEpoch,
		}
	} else {
		l.Requirement = nil
	}
	return l
}

func mergeMarks(a, b catalog.Marks) catalog.Marks {
	merged := make(catalog.Marks, len(a))
	maps.Copy(merged, a)
	for key, mark := range b {
		merged[key] = max(merged[key], mark)
	}
	return merged
}
