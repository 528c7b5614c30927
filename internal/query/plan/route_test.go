package plan

import (
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/ring/ringtest"
)

// The listing of a superseded process has the records of its successor, which the ring lists under the same node ID.
func TestSupersededProcessReadsRecordsFromItsSuccessor(t *testing.T) {
	nodes := ringtest.NewNodes(3)
	self := model.Peer{ID: nodes[0].ID, Address: "superseded"}
	r := &router{config: &Config{Self: self, Peers: peer.NewNodes(func(model.Peer) bool { return true })}, ring: ringtest.NewRing(t, nodes)}
	if actual, _ := r.getPeer(self.ID); actual != nodes[0].GetPeer() {
		t.Errorf("tasks for %s go to %v, expected %v", self.ID, actual, nodes[0].GetPeer())
	}
	r.config.Peers = peer.NewNodes(func(model.Peer) bool { return false })
	if actual, _ := r.getPeer(self.ID); actual != self {
		t.Errorf("while the listed address is unreachable, tasks for %s go to %v, expected %v", self.ID, actual, self)
	}
}
