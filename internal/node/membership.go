package node

import (
	"context"
	"time"

	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
)

func (s *services) getStart() ring.Start { return ring.Start{Node: s.identity, Token: s.startToken} }

// register waits until the node's ID is free and the objects of the ring are intact.
func (n *node) register(ctx context.Context, s *services) (registration ring.Registration, err error) {
	start := s.getStart()
	start.CheckHolder = func(ctx context.Context, holder ring.Holder) error { return n.waitForHolderExit(ctx, s, holder) }
	if s.disk != nil {
		start.PrepareDisk = s.disk.PrepareRegistration
		if start.Disk, err = s.disk.ReadLowerBounds(); err != nil {
			return registration, err
		}
	}
	err = n.retryStartStep(ctx, "register", func(ctx context.Context) (err error) {
		registration, err = ring.Register(ctx, s.bucket, start)
		return err
	})
	return registration, err
}

// publishForController implements membership.Config.Publish.
func (s *services) publishForController(ctx context.Context, publication controller.Publication) (latestTimestamp int64, err error) {
	if err := s.publishLevel0Objects(ctx, publication); err != nil || !publication.NeedsLatestTimestamp {
		return 0, err
	}
	return s.catalog.FindLatestTimestamp(ctx, nil)
}

func (s *services) publishLevel0Objects(ctx context.Context, publication controller.Publication) error {
	if publication.Partition == controller.AllPartitions {
		return s.compactor.RecoverLevel0(ctx)
	}
	current := s.rings.Current()
	if current == nil {
		return ring.ErrNoRing
	}
	// The controller reads no registration of a node that is declared lost.
	notices, err := current.ReadStoppedNotices(ctx, s.bucket, publication.Partition)
	if err != nil {
		return err
	}
	return s.compactor.RecoverPartition(ctx, publication.Partition, publication.Notices.Union(notices))
}

func (s *services) writePosition(ctx context.Context, position replica.GenerationPosition) error {
	return ring.WritePosition(ctx, s.bucket, s.identity.ID, position)
}

func (s *services) hasRetiredData() bool { return s.ingester != nil && s.ingester.HasRetiredData() }

// getTimeOfDay returns the corrected time, or an error while it cannot be trusted (I11).
func (s *services) getTimeOfDay() (time.Time, error) { return s.clock.GetLatestTime(), s.clock.Check() }
