package simulation

import (
	"context"
	"time"

	"ringlog/internal/replica"
	"ringlog/internal/ring"
)

func (r *nodeReplica) GetTimeOfDay() (time.Time, error) { return r.Now(), nil }

func (r *nodeReplica) ReadStopMarker(rank int, done func(*replica.StopMarker)) {
	r.node.world.startTask(r.node.process, func() {
		holder, _ := ring.ReadHolder(context.Background(), r.node.world.bucket, r.members.Replicas[rank])
		done(holder.GetStopMarker(r.members))
	})
}

// ReportPossibleLoss does nothing, since the checker finds every actual loss.
func (r *nodeReplica) ReportPossibleLoss() {}
