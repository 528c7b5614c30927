package ingester

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
)

// Membership is what catch-up needs from the node. The zero value finds no stop markers and trusts the local clock.
type Membership struct {
	ReadHolder         func(ctx context.Context, id model.NodeID) (ring.Holder, error)
	ReportPossibleLoss func(partition model.PartitionID, cause string)
	GetTimeOfDay       func() (time.Time, error)
	WritePosition      func(ctx context.Context, position replica.GenerationPosition) error
	// AdvanceRingVersion makes all nodes read their cached manifests again.
	AdvanceRingVersion func(ctx context.Context) error
}

func (m *Membership) applyDefaults() {
	if m.ReadHolder != nil {
		return
	}
	m.ReadHolder = func(context.Context, model.NodeID) (ring.Holder, error) { return ring.Holder{}, nil }
	m.WritePosition = func(context.Context, replica.GenerationPosition) error { return nil }
	m.AdvanceRingVersion = func(context.Context) error { return nil }
	m.ReportPossibleLoss = func(model.PartitionID, string) {}
	m.GetTimeOfDay = func() (time.Time, error) { return time.Now(), nil }
}

func (p *partition) GetTimeOfDay() (time.Time, error) {
	return p.ingester.config.Membership.GetTimeOfDay()
}

func (p *partition) ReadStopMarker(rank int, done func(*replica.StopMarker)) {
	runOperation(p, "read_stop_marker", fetchTimeout, func(ctx context.Context) (ring.Holder, error) {
		return p.ingester.config.Membership.ReadHolder(ctx, p.members.Replicas[rank])
	}, func(holder ring.Holder, _ error) {
		done(p.ingester.config.Rings.Current().GetValidStopMarker(holder, p.members))
	})
}

func (p *partition) ReportPossibleLoss(cause string) {
	p.ingester.config.Membership.ReportPossibleLoss(p.members.ID, cause)
}

// announcePublication follows a change of manifests that ended with publishError. No query lists a retired replica, so its marks
// invalidate no cached manifest (T3). If the ring's version cannot replace them, the publication fails and is repeated.
func (p *partition) announcePublication(ctx context.Context, publishError error) error {
	config := &p.ingester.config
	members, isListed := config.Rings.Current().GetPartition(p.members.ID)
	_, isPartial := errors.AsType[*replica.PartialPublishError](publishError)
	_, hasPublishedRecords := errors.AsType[*replica.PublishedRecordsError](publishError)
	if isListed && members.GetRank(config.NodeID) >= 0 || publishError != nil && !isPartial && !hasPublishedRecords {
		return publishError
	}
	return cmp.Or(config.Membership.AdvanceRingVersion(ctx), publishError)
}

// prepareRetiredRecords does nothing for a listed partition. The other replicas of a retired one have usually published records long ago.
// Its error is a *replica.PublishedRecordsError, with which a flush drops records, and a slice yields to one.
func (p *partition) prepareRetiredRecords(ctx context.Context, records []*replica.Record) error {
	prepare := p.ingester.config.PrepareRetiredRecords
	if prepare == nil || p.isListed() {
		return nil
	}
	readPayload := func(record *replica.Record) ([]byte, error) { return p.readPayload(record, nil) }
	if ids := prepare(ctx, records, readPayload); ids.Len() > 0 {
		return fmt.Errorf("%w: %w", replica.ErrNeedsLevel0, &replica.PublishedRecordsError{IDs: ids})
	}
	return nil
}

func (p *partition) isListed() bool {
	_, isListed := p.ingester.config.Rings.Current().GetPartition(p.members.ID)
	return isListed
}

// HasRetiredData reports whether the node holds unpublished data of a partition that its ring does not list.
func (i *Ingester) HasRetiredData() bool {
	current := i.view.Load()
	if current == nil {
		return false
	}
	for id, p := range current.partitions {
		if _, isListed := current.ring.GetPartition(id); !isListed && p.getStatus().OldestPlacement != math.MaxUint64 {
			return true
		}
	}
	return false
}
