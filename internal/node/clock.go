package node

import (
	"context"
	"time"

	"ringlog/internal/clock"
)

// newClock returns the clock of s. It may be read at once, and run when all services of s exist.
func (n *node) newClock(s *services) *clock.Clock {
	return clock.New(clock.Config{
		ReadBucket: func(ctx context.Context, maxAge time.Duration) (clock.Reading, error) {
			return s.bucket.ReadClock(ctx, maxAge)
		},
		ReadPeers:         func(ctx context.Context) []clock.Reading { return s.peerClocks.ReadPeers(ctx, s.rings.Current()) },
		GetPeerTimes:      func() []clock.Reading { return s.peerClocks.GetPeerTimes() },
		GetWallClockError: func() time.Duration { return n.config.WallClockError },
		Logger:            s.logger,
		Registerer:        n.registry,
	})
}

func (s *services) getClockLag() clock.Lag {
	return s.peerClocks.ExtendLag(s.clock.GetLag(), s.rings.Current())
}
