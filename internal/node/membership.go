package node

import (
	"context"
	"time"

	"ringlog/internal/api"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/ring/membership"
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

// checkIDConflicts checks the directory and the registered holder of the ID, and changes nothing.
func (n *node) checkIDConflicts(ctx context.Context, s *services) error {
	if err := n.checkDirectoryOwner(ctx, s); err != nil {
		return err
	}
	holder, err := ring.ReadHolder(ctx, s.bucket, s.identity.ID)
	if err != nil || holder.StartToken == "" || holder.Stop != nil {
		return err
	}
	return n.waitForHolderExit(ctx, s, holder)
}

// waitForHolderExit implements ring.Start.CheckHolder.
func (n *node) waitForHolderExit(ctx context.Context, s *services, holder ring.Holder) error {
	if holder.StartToken == n.exitedHolderToken {
		return nil
	}
	cluster, err := identity.Read(ctx, s.bucket)
	if err != nil {
		return err
	}
	client := newAnonymousClient(cluster.GetRPCName(), holder.Node)
	defer client.Close()
	err = membership.WaitForHolderExit(ctx, client, s.identity, holder, func(probeErr error) {
		s.logger.Info("waiting for the previous holder of the node ID to exit or stay silent", "node", holder.Node.ID,
			"holder", holder.Node.RPCAddress, "rpc", s.identity.RPCAddress, "timeout", ring.HolderTimeout, "probe_error", probeErr)
		n.setHandler(api.NewUnavailableHandler("the node is waiting for the previous holder of its ID"))
	})
	if err == nil {
		n.exitedHolderToken = holder.StartToken
	}
	return err
}

// stopWhenSuperseded begins the shutdown once a later start has taken the node's ID over.
func (s *services) stopWhenSuperseded(ctx context.Context) error {
	if cause := s.rings.WatchRegistration(ctx, s.startToken); cause != nil {
		s.readiness.supersession.Store(&cause)
		s.logger.Error("stopping", "error", cause)
		s.stopNode(cause)
	}
	return nil
}

// publishForController implements membership.Config.Publish.
func (s *services) publishForController(ctx context.Context, publication controller.Publication) (latestTimestamp int64, err error) {
	if err := s.publishLevel0Objects(ctx, publication); err != nil || !publication.NeedsLatestTimestamp {
		return 0, err
	}
	return s.catalog.FindLatestTimestamp(ctx, nil)
}

func (s *services) publishLevel0Objects(ctx context.Context, publication controller.Publication) error {
	if publication.OnlyReplacesMarkers {
		_, err := s.compactor.ReplaceCorruptMarkers(ctx, s.confirmDamage)
		return err
	}
	if publication.OnlyUnblocksDrain {
		// An error would repeat the reads at once. The controller requests them again after a backoff.
		if err := s.compactor.UnblockDrain(ctx, publication.Partition, s.confirmDamage); err != nil && ctx.Err() == nil {
			s.logger.Warn("cannot check a partition that has not drained for damage", "partition", publication.Partition, "error", err)
		}
		return nil
	}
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

func (s *services) getRequiredReplicas(id model.PartitionID, ringVersion uint64) replica.RankSet {
	return s.ingester.GetRequired(id, ringVersion)
}

func (s *services) hasRetiredData() bool { return s.ingester != nil && s.ingester.HasRetiredData() }

// getTimeOfDay returns the corrected time, or an error while it cannot be trusted (I11).
func (s *services) getTimeOfDay() (time.Time, error) { return s.clock.GetLatestTime(), s.clock.Check() }
