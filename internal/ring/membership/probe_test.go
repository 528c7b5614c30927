package membership

import (
	"testing"
	"time"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/wait/waittest"
)

type probedNode struct {
	*Connectivity
	server     *transport.Server
	localFault error
}

func startProbedNode(t *testing.T, member ring.Node, startToken string) *probedNode {
	server, client := transporttest.Start(t, member.ID)
	member.RPCAddress = server.GetAddress()
	node := &probedNode{server: server}
	rings := New(Config{Bucket: buckettest.NewMemory(), Node: member, Client: client})
	node.Connectivity = NewConnectivity(rings, startToken, func() error { return node.localFault })
	node.RegisterMethods(server)
	ServeProbes(server, startToken, func() bool { return false })
	return node
}

func TestPeersMustReachThisProcessAtItsAdvertisedAddress(t *testing.T) {
	members := ringtest.NewNodes(3)
	self, duplicate := startProbedNode(t, members[0], "self"), startProbedNode(t, members[0], "duplicate")
	live, dead := startProbedNode(t, members[1], "live"), startProbedNode(t, members[2], "dead")
	dead.server.Close()
	bothPeers := []ring.Node{live.self, dead.self}
	for name, test := range map[string]struct {
		addressOwner *probedNode
		peers        []ring.Node
		isReached    bool
	}{
		"one peer is dead":             {self, bothPeers, true},
		"no peer answers":              {self, bothPeers[1:], false},
		"nothing listens":              {dead, bothPeers, false},
		"another process with this ID": {duplicate, bothPeers, false},
	} {
		self.self.RPCAddress = test.addressOwner.server.GetAddress()
		if err := self.checkReachedByPeers(t.Context(), test.peers); (err == nil) != test.isReached {
			t.Errorf("%s: expected isReached %t, actual error %v", name, test.isReached, err)
		}
	}
}

func TestPeerNoticesANodeThatCallsItAndAcceptsNoConnection(t *testing.T) {
	members := ringtest.NewNodes(2)
	blocked, observer := startProbedNode(t, members[0], "blocked"), startProbedNode(t, members[1], "observer")
	blocked.server.Close()
	waittest.WaitUntil(t, time.Minute, "the observer reports the block", func() bool {
		blocked.requestProbes(t.Context(), []ring.Node{observer.self})
		return observer.probeFailures.IsBlocked(blocked.self.ID)
	})
}
