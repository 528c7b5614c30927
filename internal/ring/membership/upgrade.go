package membership

import (
	"context"
	"errors"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/version"
	"ringlog/internal/wait"
)

const (
	fencingTimeout       = 10 * time.Second
	versionCheckInterval = 200 * time.Millisecond
)

// UpgradeResult holds the cluster version before and after FinalizeUpgrade.
type UpgradeResult struct {
	PreviousVersion version.Cluster `json:"previous_cluster_version"`
	Version         version.Cluster `json:"cluster_version"`
}

// FinalizeUpgrade raises the cluster version to the newest one that any serving node supports; see ring.Updater. Once it
// has succeeded, a process of an earlier release gets no write quorum.
func (s *Service) FinalizeUpgrade(ctx context.Context) (UpgradeResult, error) {
	if err := s.Refresh(ctx); err != nil {
		return UpgradeResult{}, &status.Error{Code: status.Unavailable, Cause: err}
	}
	previous := s.Current()
	if previous == nil {
		return UpgradeResult{}, ring.ErrNoRing
	}
	target := s.config.Node.Versions.GetMax()
	for _, node := range previous.GetServingNodes() {
		target = max(target, node.Versions.GetMax())
	}
	stored, err := ring.Updater{Bucket: s.config.Bucket}.FinalizeUpgrade(ctx, target, func(node ring.Node) bool {
		return s.isRunning(ctx, node, []ring.Node{node})
	})
	if err == nil {
		err = s.Refresh(ctx)
	}
	if err != nil {
		return UpgradeResult{}, err
	}
	return UpgradeResult{previous.GetClusterVersion(), stored.Ring.GetClusterVersion()}, s.waitUntilFenced(ctx, stored.Ring)
}

// waitUntilFenced announces r, and returns once the replicas that lack it are a quorum of no partition.
func (s *Service) waitUntilFenced(ctx context.Context, r *ring.Ring) error {
	ctx, cancel := context.WithTimeout(ctx, fencingTimeout)
	defer cancel()
	hasRing := map[model.NodeID]bool{}
	for {
		nodes, _ := s.pollCluster(ctx, r)
		for _, node := range nodes {
			hasRing[node.ID] = hasRing[node.ID] || node.RingVersion >= r.Version
		}
		index := slices.IndexFunc(r.Partitions, func(partition ring.Partition) bool {
			outdated := slices.DeleteFunc(partition.Replicas[:], func(id model.NodeID) bool { return hasRing[id] })
			return !partition.IsLost() && len(outdated) >= model.QuorumSize
		})
		if index < 0 {
			return nil
		}
		if !wait.Sleep(ctx, versionCheckInterval) {
			return status.Errorf(status.Unavailable, "cluster version %d is stored, but no quorum of partition %d has confirmed it; repeat the command",
				r.GetClusterVersion(), r.Partitions[index].ID)
		}
	}
}

// WatchClusterVersion returns version.ErrUnsupportedCluster once the ring has a cluster version that this release does not
// support, or nil when ctx ends. The node must then stop, since its background jobs could rewrite objects without their new fields.
func (s *Service) WatchClusterVersion(ctx context.Context) error {
	for wait.Sleep(ctx, versionCheckInterval) {
		if err := s.ringFormatFault.getError(); errors.Is(err, version.ErrUnsupportedCluster) {
			return err
		}
	}
	return nil
}
