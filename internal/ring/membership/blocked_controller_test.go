package membership

import (
	"errors"
	"testing"

	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

// One peer has crashed. The other is the controller, which accepts no connection and still polls. The node reaches no second replica,
// so it cannot take pushes, while the controller can.
func TestNodeThatReachesNoPeerBesideABlockedControllerIsUnready(t *testing.T) {
	members := ringtest.NewNodes(3)
	self, crashed, blocked := startProbedNode(t, members[0], "self"), startProbedNode(t, members[1], "crashed"), startProbedNode(t, members[2], "blocked")
	current := ringtest.NewRing(t, []ring.Node{self.self, crashed.self, blocked.self})
	_, err := ring.Write(t.Context(), self.rings.config.Bucket, ring.Stored{}, current)
	if err = errors.Join(err, self.rings.Refresh(t.Context())); err != nil {
		t.Fatal(err)
	}
	crashed.server.Close()
	blocked.server.Close()
	var detector connectivityDetector
	for range blockedCheckCount + 1 {
		if _, err := self.rings.handlePoll(t.Context(), pollRequest{current.Version, blocked.self}); err != nil {
			t.Fatal(err)
		}
		self.checkConnectivity(t.Context(), &detector)
	}
	if self.GetFault() == nil {
		t.Error("the node has no connectivity fault, although it reaches no peer")
	}
}
