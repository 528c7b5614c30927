package node

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/model"
)

func (s *services) registerQuorumMetric(registerer prometheus.Registerer) {
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ringlog_partitions_without_quorum", Help: "Partitions of this node in which it reaches neither of the other replicas.",
	}, func() (partitionCount float64) {
		current := s.rings.Current()
		if current == nil {
			return 0
		}
		for _, partition := range current.GetNodePartitions(s.identity.ID) {
			if !slices.ContainsFunc(partition.Replicas[:], func(id model.NodeID) bool { return id != s.identity.ID && s.IsReachable(id) }) {
				partitionCount++
			}
		}
		return partitionCount
	})
}
