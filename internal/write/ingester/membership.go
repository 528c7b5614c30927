package ingester

import (
	"context"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
)

// Membership is what catch-up needs from the node. *membership.Service implements it.
type Membership interface {
	ReadHolder(ctx context.Context, id model.NodeID) (ring.Holder, error)
	ReportPossibleLoss(partition model.PartitionID, cause string)
}

func (p *partition) GetTimeOfDay() (time.Time, error) { return time.Now(), nil }

func (p *partition) ReadStopMarker(rank int, done func(*replica.StopMarker)) {
	if membership, isPresent := p.ingester.config.Rings.(Membership); isPresent {
		runOperation(p, "read_stop_marker", fetchTimeout, func(ctx context.Context) (ring.Holder, error) {
			return membership.ReadHolder(ctx, p.members.Replicas[rank])
		}, func(holder ring.Holder, _ error) { done(holder.GetStopMarker(p.members)) })
	}
}

func (p *partition) ReportPossibleLoss() {
	if membership, isPresent := p.ingester.config.Rings.(Membership); isPresent {
		membership.ReportPossibleLoss(p.members.ID, "two of its replicas have lost their disks without a graceful stop")
	}
}
