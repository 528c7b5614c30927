package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"ringlog/internal/ring"
	"ringlog/internal/write/ingester"
)

// An orchestrator scales down with SIGTERM, and the disk may never return. A node that is told to stop therefore:
//
//  1. closes its HTTP listener, which makes it unready, and finishes the requests that it has accepted;
//  2. waits until stopReplacementTimeout after the signal for its replacement, if a partition would otherwise lose its quorum;
//     then refuses further records, and flushes those that it holds, until stopFlushTimeout after the signal;
//  3. records its stop in the bucket, within stopRecordTimeout;
//  4. finishes the queries that other nodes have forwarded to it, until stopQueryTimeout after the signal;
//  5. stops its services. The WAL stays on the disk.
//
// A start that ends before the node serves has cast no vote, so it records the stop that it has withdrawn again. Every exit
// that may leave unflushed records logs a warning.
//
// All steps together stay below the 30 s after which Kubernetes sends SIGKILL.
const (
	stopReplacementTimeout = 14 * time.Second
	stopFlushTimeout       = 21 * time.Second
	stopRecordTimeout      = 4 * time.Second
	stopQueryTimeout       = 10 * time.Second
)

// withGracePeriod returns a context that ends gracePeriod after parent.
func withGracePeriod(parent context.Context, gracePeriod time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	context.AfterFunc(parent, func() { time.AfterFunc(gracePeriod, cancel) })
	return ctx, cancel
}

// waitForReplacement flushes meanwhile, so that the wait takes no time from the final flush.
func (s *services) waitForReplacement(ctx context.Context) {
	if s.ingester == nil || s.readiness.supersession.Load() != nil || !s.rings.IsNeededUntilReplaced(ctx) {
		return
	}
	s.logger.Info("waiting for a replacement, since a partition needs this node for its quorum")
	ctx, cancel := context.WithCancel(ctx)
	var flush sync.WaitGroup
	flush.Go(func() { _ = s.ingester.Flush(ctx) }) // The final flush repeats it, and reports an error.
	s.rings.WaitForReplacement(ctx)
	cancel()
	flush.Wait()
}

// flushAndRecordStop performs the rest of step 2 and step 3, while all services run. ctx limits the flush. It reports whether the
// ingester is known to have nothing left.
func (s *services) flushAndRecordStop(ctx context.Context, dataDirectory string) (hasFlushed bool) {
	stop := ring.NewStop(s.rings.Current(), nil)
	if s.ingester != nil {
		var err error
		// The peers ignore the notices of a superseded process, and it cannot record them either.
		isSuperseded := s.readiness.supersession.Load() != nil
		stop, err = s.ingester.FlushAndSeal(ctx, isSuperseded)
		if err != nil {
			s.logger.Error("cannot finish the flush", "error", err)
		}
		hasFlushed = err == nil && stop.RingVersion > 0
		if slices.ContainsFunc(s.ingester.GetStatuses(), func(status ring.ReplicaStatus) bool { return !stop.HasMarker(status.Partition) }) {
			s.logger.Warn("a replica has not caught up or flushed, so it counts as crashed: keep this node's data directory")
		}
	} else {
		stop.IsFlushed = !ingester.MayHoldUnflushedRecords(dataDirectory)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopRecordTimeout)
	defer cancel()
	if err := ring.WriteStop(ctx, s.bucket, s.getStart(), stop); err != nil {
		s.logger.Warn("cannot record the stop, so the cluster treats it as a crash", "error", err)
	} else {
		s.logger.Info("recorded the stop", "flushed_replicas", len(stop.Markers))
	}
	return hasFlushed
}

// restoreStop ends a start that has served no request.
func (s *services) restoreStop(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopRecordTimeout)
	defer cancel()
	if stop, err := ring.RestoreStop(ctx, s.bucket, s.getStart()); err != nil {
		s.logger.Warn("cannot record the stop, so the cluster treats it as a crash", "error", err)
	} else if stop != nil {
		s.logger.Info("recorded the previous stop again", "flushed_replicas", len(stop.Markers))
	}
}

// WarnAboutUnflushedRecords logs an error unless the data directory is known to hold no unflushed record.
func WarnAboutUnflushedRecords(config Config) {
	const diskTimeout = 500 * time.Millisecond
	result := make(chan bool, 1)
	go func() { result <- config.DataDirectory != "" && ingester.MayHoldUnflushedRecords(config.DataDirectory) }()
	mayHoldRecords := true
	select {
	case mayHoldRecords = <-result:
	case <-time.After(diskTimeout):
	}
	if mayHoldRecords {
		config.Logger.Error("acknowledged lines may be lost if this node's data directory is discarded", "directory", config.DataDirectory)
	}
}
