package peerclock

import (
	"fmt"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

func TestNoZoneHasMostVoters(t *testing.T) {
	for nodeCount := 3; nodeCount <= 60; nodeCount += 3 {
		nodes, zones := make([]ring.Node, nodeCount), map[model.NodeID]string{}
		for index := range nodes {
			nodes[index] = ring.Node{ID: model.NodeID(fmt.Sprintf("n%02d", index)), Zone: fmt.Sprint(index % 3)}
			zones[nodes[index].ID] = nodes[index].Zone
		}
		for _, node := range nodes {
			peers, voterCounts := selectPeers(nodes, node.ID), map[string]int{node.Zone: 1}
			for _, peer := range peers {
				if voterCounts[zones[peer.ID]]++; 2*voterCounts[zones[peer.ID]] > len(peers)+1 {
					t.Fatalf("%d nodes: %s has the peers %v", nodeCount, node.ID, peers)
				}
			}
		}
	}
}
