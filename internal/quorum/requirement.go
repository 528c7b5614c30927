package quorum

import (
	"fmt"
	"math"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// getRequirement returns the Requirement of listing, which has the responses of each partition of the tenant's read set.
func (c *Client) getRequirement(listing *Listing, tenant string, minTimestamp int64, responses [][]listResponse) *catalog.Requirement {
	requirement := &catalog.Requirement{Marks: catalog.Marks{}, ManifestEpoch: listing.Ring.ManifestEpoch}
	for index, partition := range listing.Ring.GetReadSet(tenant) {
		// A replica knows only its own releases. One that answers alone may never have held a published record (T25).
		if len(responses[index]) < model.QuorumSize || listing.PublishedThrough == math.MaxInt64 {
			return nil
		}
		for _, response := range responses[index] {
			required := response.Listing.Requirement
			if required == nil {
				return nil
			}
			requirement.MinVersion = max(requirement.MinVersion, required.MinVersion)
			if required.Mark != 0 {
				// The value is part of the key, so that a higher one of another tenant invalidates nothing.
				requirement.Marks[fmt.Sprint(partition.ID, "/", response.Listing.Vote.Rank, "/", required.Mark)] = 1
			}
		}
	}
	// Only the ring version announces a rebuild or the commit of deferred sections, so it applies to every root from the bucket.
	if c.retirements.MayHavePublished(listing.Ring, tenant, minTimestamp) || len(requirement.Marks) > 0 {
		requirement.Marks["ring"] = listing.Ring.Version
	}
	return requirement
}
