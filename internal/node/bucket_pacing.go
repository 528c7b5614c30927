package node

import (
	"context"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/peer"
	"ringlog/internal/wait"
)

const probesPerPacingInterval = 4

// paceBucketTraffic keeps the bucket's traffic from filling the queue of the node's link, until ctx ends.
func (s *services) paceBucketTraffic(ctx context.Context) error {
	detector, pacer := peer.QueueDetector{SendProbe: s.sendLoadProbe}, &s.bucket.Pacer
	for ctx.Err() == nil {
		start := time.Now()
		if pacer.IsActive() {
			neighbors := listNeighbors(s.rings.Current(), s.identity.ID)
			for range probesPerPacingInterval {
				detector.ProbeNext(neighbors)
				wait.Sleep(ctx, bucket.PacingInterval/probesPerPacingInterval)
			}
		} else {
			wait.Sleep(ctx, bucket.PacingInterval)
		}
		pacer.UpdateRates(time.Since(start), detector.TakeVerdict(), s.server.TakeWriteBytes())
	}
	return nil
}
