package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"ringlog/internal/model"
)

// A commit takes three PUTs, however little its tenant has sent. A packing therefore commits only the larger tenants of some level-0
// objects, and merges the others to packs. Those are level-0 objects too, with one section for each tenant, and are published
// together after Policy.PackAge.
//
//  1. Packer.Pack commits the larger tenants and uploads the packs.
//  2. All three replicas store the packs' notices. Until now the packs are only further copies, so a failure needs no cleanup.
//  3. Packer.ReleasePacked adds the replaced objects to the ledger, and the replicas drop them like published ones.
//
// Step 2 needs all replicas because each learns by itself that an object is published, and must then list the pack (I5). Whoever
// skips a published object must look for packs afterwards; model.ListRequiredPacks names them.

// packCopyTimeout bounds step 2. The next attempt then publishes the objects instead.
const packCopyTimeout = 10 * time.Second

// Packer is the part of an Environment that only packs need.
type Packer interface {
	// Pack returns no packs if it has committed every tenant.
	Pack(request PackRequest, done func(packs []model.Level0Object, _ error))
	ReleasePacked(request PackRequest, packCount int, done func(error))
	// CommitSections commits the sections that objects list, which may be only some of each. It changes no ledger.
	CommitSections(objects []model.Level0Object, done func(error))
}

// PackRequest describes one packing.
type PackRequest struct {
	Notices []*Notice
	// IDs is a result of model.NewPackBlock.
	IDs model.IDRange
	// IsLeaving holds the tenants that must be committed, because their shards no longer include the partition.
	IsLeaving map[string]bool
}

// packing is in step 2.
type packing struct {
	request  PackRequest
	attempt  *attempt
	packIDs  model.IDSet
	deadline time.Time
}

// canPack reports whether packs of batch would reach all replicas, and could then stay unpublished.
func (r *Replica) canPack(now time.Time, batch []*Notice, requested model.IDSet) bool {
	hasFault := func(p *peer) bool { return p.isLost || !p.isConnected(now) || p.summary.Publish.IsFailing }
	isRequested := func(notice *Notice) bool { return requested.Contains(notice.Object.ID) }
	return r.config.Policy.PackAge > 0 && !r.publisher.hasFailed() && !r.isStopping() && r.writePlacement.number >= max(r.fence, 1) &&
		!slices.ContainsFunc(r.peers, hasFault) && !slices.ContainsFunc(batch, isRequested)
}

func (r *Replica) startPack(now time.Time, batch []*Notice) {
	started := &packing{request: PackRequest{
		Notices: batch, IDs: model.NewPackBlock(r.config.Writer, r.packingCount), IsLeaving: map[string]bool{},
	}}
	r.packingCount++
	placement, packedAt := uint64(math.MaxUint64), r.correctTime(now).Unix()
	for _, notice := range batch {
		placement, packedAt = min(placement, notice.Placement), min(packedAt, cmp.Or(notice.PackedAt, packedAt))
		for _, section := range notice.Object.Sections {
			if !r.writePlacement.hasTenant(section.Tenant) {
				started.request.IsLeaving[section.Tenant] = true
			}
		}
	}
	started.attempt = r.startPublishAttempt(now, batch)
	r.config.Packer.Pack(started.request, func(packs []model.Level0Object, err error) {
		if err != nil {
			r.finishPublish(started.attempt, batch, err)
			return
		}
		for _, pack := range packs {
			started.packIDs.Add(pack.ID)
			// It covers no record, because it lacks the committed tenants. advancePack sees whether it is stored.
			r.storeNotice(&Notice{Object: pack, Placement: placement, PackedAt: packedAt}, func(bool) {})
		}
		started.deadline, r.packing = r.environment.Now().Add(packCopyTimeout), started
		r.advance()
	})
}

// advancePack ends step 2.
func (r *Replica) advancePack(now time.Time) {
	current := r.packing
	if current == nil {
		return
	}
	lacksPack := func(p *peer) bool { return len(current.packIDs.Subtract(p.summary.Notices)) > 0 }
	if len(current.packIDs.Subtract(r.noticeIDs)) == 0 && !slices.ContainsFunc(r.peers, lacksPack) {
		r.packing = nil
		r.config.Packer.ReleasePacked(current.request, current.packIDs.Len(), func(err error) {
			r.finishPublish(current.attempt, current.request.Notices, err)
		})
	} else if now.After(current.deadline) {
		r.packing, r.isSummaryDue = nil, true
		r.publisher.finish(current.attempt, now, false)
	}
}

// extendPublishRequests makes the callers of RequestPublish wait for a new pack, which may replace the objects that they wait for.
func (r *Replica) extendPublishRequests(packID model.ID) {
	for _, request := range r.publisher.requests {
		request.ids = request.ids.Union(model.NewIDSet(packID))
	}
}
