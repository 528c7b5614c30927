package membership

import (
	"context"
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/version"
	"ringlog/internal/wait"
)

const (
	replacementPollInterval = 200 * time.Millisecond
	// maxSampledIngesters bounds the nodes besides its peers among which a stopping node looks for replacements.
	maxSampledIngesters = 16
)

var stoppingFeature = version.Feature{Name: "the replacement of a stopping node", Version: 3}

func (s *Service) isStopping() bool {
	return s.config.IsStopping != nil && s.config.IsStopping() && s.config.Versions.IsActive(stoppingFeature)
}

// IsNeededUntilReplaced reports whether the exit of this stopping node would leave a partition without a quorum, although enough nodes
// stay to replace it. Each node reports that it stops before it asks, so of two that stop together at least one finds that out.
func (s *Service) IsNeededUntilReplaced(ctx context.Context) bool {
	r, self := s.Current(), s.config.Node.ID
	if r == nil || !s.isStopping() {
		return false
	}
	partitions, sampledCount := r.GetNodePartitions(self), 0
	ownIndex, _ := r.FindNode(self)
	var targets []ring.Node
	for offset := range r.Nodes {
		node := r.Nodes[(ownIndex+offset)%len(r.Nodes)]
		if slices.ContainsFunc(partitions, func(partition ring.Partition) bool { return partition.GetRank(node.ID) >= 0 }) {
			targets = append(targets, node)
		} else if node.IsActiveIngester() && sampledCount < maxSampledIngesters {
			targets, sampledCount = append(targets, node), sampledCount+1
		}
	}
	// A cluster of this size has no replacements, and needs no poll, which waits for paused nodes.
	if len(partitions) == 0 || len(targets) <= model.ReplicaCount {
		return false
	}
	return controller.IsNeededUntilReplaced(r, s.pollNodes(ctx, targets, 0), self)
}

// WaitForReplacement returns once IsNeededUntilReplaced is false, or ctx has ended.
func (s *Service) WaitForReplacement(ctx context.Context) {
	for wait.Sleep(ctx, replacementPollInterval) && s.IsNeededUntilReplaced(ctx) {
		s.reportSignal.Notify()
	}
}
