package membership

import (
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/ring/ringtest"
)

func TestNodeThatIsCutOffAsksFewPeers(t *testing.T) {
	members := ringtest.NewNodes(300)
	current := ringtest.NewRing(t, members)
	var detector connectivityDetector
	isAsked := map[model.NodeID]bool{}
	for range 2 * maxPeerReuseCount {
		for _, peer := range detector.selectPeers(current, members[0], nil) {
			isAsked[peer.ID] = true
		}
		detector.observeCheck(0, nil, 0)
	}
	if len(isAsked) <= connectivityPeerCount || len(isAsked) > 2*connectivityPeerCount {
		t.Errorf("expected two samples of %d peers, actual %d peers", connectivityPeerCount, len(isAsked))
	}
	if peers := detector.selectPeers(current, members[0], &members[3]); peers[len(peers)-1].ID != members[3].ID {
		t.Errorf("expected the new poller %s, actual %v", members[3].ID, peers)
	}
}
