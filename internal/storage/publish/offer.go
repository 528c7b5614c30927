package publish

import (
	"context"
	"errors"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

const (
	// maxOwnerAttempts is the number of nodes to which one publication offers a section.
	maxOwnerAttempts = 3
	// maxParallelOffers exceeds the number of large tenants that a partition can serve, since each waits for a round.
	maxParallelOffers = 256
)

// Offer asks the owner of a large tenant to commit level-0 sections or records in its next round.
type Offer struct {
	// Objects is empty exactly if Records is not. Each element has only the tenant's section.
	Objects []model.Level0Object `cbor:"1,keyasint"`
	// Published holds subsets of the ledgers of the objects' partitions.
	Published catalog.Level0Set `cbor:"2,keyasint"`
	// IsUrgent starts the round without waiting for more offers.
	IsUrgent bool `cbor:"3,keyasint,omitempty"`
	// Records are of Tenant.
	Tenant  string                `cbor:"4,keyasint,omitempty"`
	Records []merge.OfferedRecord `cbor:"5,keyasint,omitempty"`
	// Expedited, if not empty, replaces Objects and Records. The call makes Tenant's queued offers of these objects urgent, and returns.
	Expedited catalog.Level0Set `cbor:"6,keyasint,omitempty"`
}

// OfferResult is the reply to an Offer. Every section that it does not name is committed.
type OfferResult struct {
	Failed  catalog.Level0Set `cbor:"1,keyasint,omitempty"`
	Message string            `cbor:"2,keyasint,omitempty"`
	// RecordFailure is empty if all records are committed.
	RecordFailure string `cbor:"3,keyasint,omitempty"`
	// IsRefused means that RecordFailure is replica.ErrRoundsLag.
	IsRefused bool `cbor:"4,keyasint,omitempty"`
}

// offerObjects has each tenant's owner commit its sections of objects, and records those that fail.
func (p *publication) offerObjects(ctx context.Context, objects []model.Level0Object) error {
	groups := groupTenants(objects, 0)
	return p.environment.RunTasks(len(groups), maxParallelOffers, func(index int) error {
		p.offerSections(ctx, groups[index].tenants[0])
		return ctx.Err()
	})
}

// offerSections tries the tenant's owners in order. An owner that has not replied may still commit, which is safe (T8).
func (p *publication) offerSections(ctx context.Context, sections []*level0Section) {
	var err error
	for _, owner := range p.config.ListOwners(sections[0].Summary.Tenant, maxOwnerAttempts) {
		var result OfferResult
		result, err = p.config.SendOffer(ctx, owner, Offer{Objects: listObjects(sections), Published: p.published, IsUrgent: p.isForced})
		if err != nil {
			continue
		}
		sections = slices.DeleteFunc(sections, func(source *level0Section) bool { return !result.Failed[source.partition].Contains(source.id) })
		if len(sections) == 0 {
			return
		}
		err = errors.New(result.Message)
	}
	p.recordFailure(sections, err)
}

// ExpeditePublication asks the owners of the tenants of objects to take their queued sections first.
func (p *Publisher) ExpeditePublication(ctx context.Context, objects []model.Level0Object) error {
	groups := groupTenants(objects, 0)
	return p.environment.RunTasks(len(groups), maxParallelOffers, func(index int) error {
		sections := groups[index].tenants[0]
		offer := Offer{Tenant: sections[0].Summary.Tenant, Expedited: collectSources(sections)}
		_, err := p.config.SendOffer(ctx, p.config.ListOwners(offer.Tenant, 1)[0], offer)
		return err
	})
}
