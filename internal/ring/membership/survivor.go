package membership

import (
	"context"
	"fmt"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
)

// CheckLatestStart implements ring.Provider.
func (s *Service) CheckLatestStart(ctx context.Context, node ring.Node) error {
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	return ring.CheckLatestStart(ctx, s.config.Bucket, node)
}

// confirmSurvivors sets IsLatestStart in those of statuses that need it. r was read before the call, so a later start reads
// r or a newer ring (T5).
func (s *Service) confirmSurvivors(ctx context.Context, r *ring.Ring, statuses []controller.NodeStatus) {
	survivors := controller.SelectSurvivors(r, statuses)
	callEach(ctx, len(survivors), bucketTimeout, func(ctx context.Context, index int) {
		survivors[index].IsLatestStart = s.CheckLatestStart(ctx, survivors[index].Node) == nil
	})
}

// FenceBySurvivors returns nil once each partition in ids is retired, or has a survivor that isAccepted and that has a ring from
// after the call. Any later write quorum of the partition includes that survivor, or a replica that has needed such a ring
// to release it.
func (s *Service) FenceBySurvivors(ctx context.Context, ids []model.PartitionID, isAccepted func(model.NodeID) bool) error {
	// The first check only avoids a useless ring version.
	if err := s.checkSurvivors(ctx, ids, isAccepted, 0); err != nil {
		return err
	}
	if err := s.AdvanceRingVersion(ctx); err != nil {
		return err
	}
	return s.checkSurvivors(ctx, ids, isAccepted, s.Current().Version)
}

func (s *Service) checkSurvivors(ctx context.Context, ids []model.PartitionID, isAccepted func(model.NodeID) bool, minVersion uint64) error {
	r := s.Current()
	var targets []ring.Node
	for _, node := range r.Nodes {
		if isAccepted(node.ID) {
			targets = append(targets, node)
		}
	}
	statuses := s.pollNodes(ctx, targets, r.Version)
	s.confirmSurvivors(ctx, r, statuses)
	for _, id := range ids {
		if partition, isListed := r.GetPartition(id); isListed && controller.FindSurvivor(r, statuses, partition, minVersion) == "" {
			return fmt.Errorf("no replica of partition %d is in sync", id)
		}
	}
	return nil
}
