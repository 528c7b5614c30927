package peer

import "ringlog/internal/model"

// probeUnlistedOutliers keeps the reports of outliers current whose claims this node lacks, because no node sends
// claims before cluster version 3. An outlier gets no other call from most nodes.
func (m *Monitor) probeUnlistedOutliers(outliers []model.Peer) {
	for _, outlier := range outliers {
		if !m.config.Table.isListedOutlier(outlier) {
			m.config.Table.startProbe(outlier, loadLifetime)
		}
	}
}

// hasRoomWithoutClaims bounds the outliers before cluster version 3. Of nodes that became slow together, those with the
// least IDs stay so.
func (m *Monitor) hasRoomWithoutClaims(peers peerSummary) bool {
	precedingCount := 0
	for _, outlier := range peers.outliers {
		if !m.load.IsOutlier || outlier.ID < m.config.Self.ID {
			precedingCount++
		}
	}
	return precedingCount < getOutlierLimit(1+peers.normalCount+len(peers.outliers))
}
