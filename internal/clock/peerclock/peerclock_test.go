package peerclock

import (
	"fmt"
	"testing"

	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
)

func TestResponseFormat(t *testing.T) {
	encoded, err := transport.Marshal(readResponse{UnixMicroseconds: 1_700_000_000_000_000})
	if err != nil {
		t.Fatal(err)
	}
	goldentest.RequireBytes(t, "v1.read-response", encoded)
	goldentest.RequireMessage[readResponse](t, "read-response")
}

func TestEveryNodeServesEquallyManyPeers(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 5, 6, 1000} {
		nodes := make([]ring.Node, nodeCount)
		for index := range nodes {
			nodes[index].ID = model.NodeID(fmt.Sprintf("node-%04d", index))
		}
		callerCounts := map[model.NodeID]int{}
		for _, node := range nodes {
			for _, peer := range selectPeers(nodes, node.ID) {
				callerCounts[peer.ID]++
			}
		}
		for _, node := range nodes {
			if expected := min(nodeCount-1, maxPeerCount); callerCounts[node.ID] != expected {
				t.Fatalf("%s of %d nodes has %d callers, expected %d", node.ID, nodeCount, callerCounts[node.ID], expected)
			}
		}
	}
}
