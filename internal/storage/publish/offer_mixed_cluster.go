package publish

import (
	"context"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// Offer is the request by which a node of cluster version 2 has the owner of a large tenant publish its level-0 sections or its
// records. That node has no other way to publish the sections. It flushes the records if the offer fails.
type Offer struct {
	// Objects is empty in an offer of records. Each element has only the tenant's section.
	Objects []model.Level0Object `cbor:"1,keyasint"`
	// Published holds subsets of the ledgers of the objects' partitions.
	Published catalog.Level0Set `cbor:"2,keyasint"`
}

// OfferResult is the reply to an Offer. Every section that it does not name is committed.
type OfferResult struct {
	Failed  catalog.Level0Set `cbor:"1,keyasint,omitempty"`
	Message string            `cbor:"2,keyasint,omitempty"`
	// RecordFailure is empty only if all records are committed.
	RecordFailure string `cbor:"3,keyasint,omitempty"`
}

// HandleOffer publishes the sections of offer like those of a small tenant.
func (p *Publisher) HandleOffer(ctx context.Context, offer Offer) (OfferResult, error) {
	if len(offer.Objects) == 0 {
		return OfferResult{RecordFailure: "the owner's release has no rounds"}, nil
	}
	pass := publication{Publisher: p, published: offer.Published, failed: catalog.Level0Set{}}
	if err := pass.publishGroups(ctx, groupTenants(offer.Objects, p.budget.GroupBytes)); err != nil {
		return OfferResult{}, err
	}
	if err := pass.failures.Err(); err != nil {
		return OfferResult{Failed: pass.failed, Message: err.Error()}, nil
	}
	return OfferResult{}, nil
}
