package quorum

import (
	"context"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// A replica that was paused or cut off still lists records and level-0 objects that its peers have published. Their entries may
// have expired since, so a query must read the manifest instead. All published IDs would be too many for each response. But a
// replica can have published only what it no longer lists, and what its PublishedThrough bounds. New data is rarely both, so the
// reader asks about such IDs in a second request.

// readCurrentPartition is readPartition, and sets the confirmations of a response. A live tail, whose requests are incremental,
// needs no second request: it follows arrivals, not the stored entries.
func (c *Client) readCurrentPartition(ctx context.Context, r *ring.Ring, p *ring.Partition, request listRequest) ([]listResponse, error) {
	responses, err := c.readPartition(ctx, r, p, request)
	if err != nil || request.IsIncremental {
		return responses, err
	}
	if request.SuspectIDs, err = findSuspectIDs(p.ID, responses); err != nil || len(request.SuspectIDs) == 0 {
		return responses, err
	}
	responses[0].confirmations, err = c.readPartition(ctx, r, p, request)
	return responses, err
}

// findSuspectIDs returns the records and objects of each response that the sender of another one may have published.
func findSuspectIDs(partition model.PartitionID, responses []listResponse) (suspectIDs model.IDSet, _ error) {
	var publishedThrough int64
	for index := range responses {
		publishedThrough = max(publishedThrough, responses[index].Listing.PublishedThrough)
	}
	var oldIDs model.IDSet
	heldIDs := make([]model.IDSet, len(responses))
	for index, response := range responses {
		if response.MinRecordEnd <= publishedThrough {
			records, err := AppendListedRecords(nil, partition, response.RecordList)
			if err != nil {
				return nil, err
			}
			for _, record := range records {
				if record.TimeRange.Max <= publishedThrough {
					heldIDs[index].Add(record.ID)
				}
			}
		}
		for _, object := range response.Listing.Objects {
			if object.Section.TimeRange.Max <= publishedThrough {
				heldIDs[index].Add(object.ID)
			}
		}
		oldIDs = oldIDs.Union(heldIDs[index])
	}
	for index, held := range heldIDs {
		suspectIDs = suspectIDs.Union(oldIDs.Subtract(held).Subtract(responses[index].Listing.Covered))
	}
	return suspectIDs, nil
}
