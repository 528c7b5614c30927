package node

import (
	"context"
	"testing"
	"time"

	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/wait/waittest"
)

func startProbedNode(t *testing.T, member ring.Node, startToken string) *services {
	s := &services{identity: member, startToken: startToken}
	s.server, s.client = transporttest.Start(t, member.ID)
	s.identity.RPCAddress = s.server.GetAddress()
	transport.HandleTyped(s.server, probeBackMethod, s.serveProbeBack)
	transport.HandleTyped(s.server, probeMethod, func(context.Context, struct{}) (probeResponse, error) {
		return probeResponse{StartToken: startToken}, nil
	})
	return s
}

func TestPeersMustReachThisProcessAtItsAdvertisedAddress(t *testing.T) {
	members := ringtest.NewNodes(3)
	self, duplicate := startProbedNode(t, members[0], "self"), startProbedNode(t, members[0], "duplicate")
	live, dead := startProbedNode(t, members[1], "live"), startProbedNode(t, members[2], "dead")
	dead.server.Close()
	bothPeers := []ring.Node{live.identity, dead.identity}
	for name, test := range map[string]struct {
		addressOwner *services
		peers        []ring.Node
		isReached    bool
	}{
		"one peer is dead":             {self, bothPeers, true},
		"no peer answers":              {self, bothPeers[1:], false},
		"nothing listens":              {dead, bothPeers, false},
		"another process with this ID": {duplicate, bothPeers, false},
	} {
		self.identity.RPCAddress = test.addressOwner.server.GetAddress()
		if err := self.checkAdvertisedAddress(t.Context(), test.peers); (err == nil) != test.isReached {
			t.Errorf("%s: expected isReached %t, actual error %v", name, test.isReached, err)
		}
	}
}

func TestPeerNoticesANodeThatCallsItAndAcceptsNoConnection(t *testing.T) {
	members := ringtest.NewNodes(2)
	blocked, witness := startProbedNode(t, members[0], "blocked"), startProbedNode(t, members[1], "witness")
	blocked.server.Close()
	waittest.WaitUntil(t, time.Minute, "the witness reports the block", func() bool {
		blocked.requestProbes(t.Context(), []ring.Node{witness.identity})
		return witness.readiness.probeFailures.IsBlocked(blocked.identity.ID)
	})
}
