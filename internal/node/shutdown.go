package node

import (
	"context"
	"time"

	"ringlog/internal/ring"
)

// An orchestrator scales down with SIGTERM, and the disk may never return. A node that is told to stop therefore:
//
//  1. closes its HTTP listener, which makes it unready, and finishes the requests that it has accepted;
//  2. refuses further records, and flushes those that it holds, until stopFlushTimeout after the signal;
//  3. records its stop in the bucket, within stopRecordTimeout;
//  4. stops its services. The WAL stays on the disk.
//
// All steps together stay below the 30 s after which Kubernetes sends SIGKILL.
const (
	stopFlushTimeout  = 21 * time.Second
	stopRecordTimeout = 4 * time.Second
)

// withGracePeriod returns a context that ends gracePeriod after parent.
func withGracePeriod(parent context.Context, gracePeriod time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	context.AfterFunc(parent, func() { time.AfterFunc(gracePeriod, cancel) })
	return ctx, cancel
}

// flushAndRecordStop performs steps 2 and 3, while all services run. ctx limits the flush.
func (s *services) flushAndRecordStop(ctx context.Context) {
	stop := ring.NewStop(s.rings.Current(), nil)
	if s.ingester != nil {
		var err error
		// The peers ignore the notices of a superseded process, and it cannot record them either.
		isSuperseded := s.readiness.supersession.Load() != nil
		stop, err = s.ingester.FlushAndSeal(ctx, isSuperseded)
		if err != nil {
			s.logger.Error("acknowledged lines may be lost if this node's data directory is discarded", "error", err)
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopRecordTimeout)
	defer cancel()
	if err := ring.WriteStop(ctx, s.bucket, s.getStart(), stop); err != nil {
		s.logger.Warn("cannot record the stop, so the cluster treats it as a crash", "error", err)
		return
	}
	s.logger.Info("recorded the stop", "flushed_replicas", len(stop.Markers))
}
