package node

import (
	"context"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/peer"
	"ringlog/internal/wait"
)

const probesPerPacingInterval = 4

// paceBucketTraffic keeps the bucket's traffic and bursts from filling the queue of the node's link, until ctx ends.
func (s *services) paceBucketTraffic(ctx context.Context) error {
	detector, pacer := peer.QueueDetector{SendProbe: s.sendLoadProbe}, &s.bucket.Pacer
	for s.pacesBucket && ctx.Err() == nil {
		start := time.Now()
		if pacer.IsActive() || s.distributor.HasBursts() {
			neighbors := listNeighbors(s.rings.Current(), s.identity.ID)
			for range probesPerPacingInterval {
				detector.ProbeNext(neighbors)
				wait.Sleep(ctx, bucket.PacingInterval/probesPerPacingInterval)
			}
		} else {
			wait.Sleep(ctx, bucket.PacingInterval)
		}
		delay, isCongested := detector.TakeVerdict()
		if isCongested {
			s.distributor.ReportLinkDelay(delay, s.loadMonitor.GetPeerIODelay())
		}
		pacer.UpdateRates(time.Since(start), isCongested, s.server.TakeWriteBytes())
	}
	return nil
}
