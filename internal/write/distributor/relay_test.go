package distributor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/transport"
)

func TestLargeZoneIsReachedInTwoHopsOverFewStableConnections(t *testing.T) {
	nodes := ringtest.NewNodes(990)
	current, self := ringtest.NewRing(t, nodes), nodes[0]
	var failed model.Peer
	peers := peer.NewNodes(func(target model.Peer) bool { return target != failed })
	groups := newRelayGroups(current, self.ID)
	nextHops := groups.listNextHops(peers)
	if len(nextHops) > 50 {
		t.Errorf("expected at most 50 next hops in a zone of 330, actual %d", len(nextHops))
	}
	secondHops := map[model.Peer][]model.Peer{}
	for _, nextHop := range nextHops {
		secondHops[nextHop] = append(newRelayGroups(current, nextHop.ID).listNextHops(peers), nextHop)
	}
	for _, node := range nodes[1:] {
		nextHop := groups.selectNextHop(peers, node.GetPeer())
		if node.Zone != self.Zone {
			checkEqual(t, node.GetPeer(), nextHop)
		} else if !slices.Contains(secondHops[nextHop], node.GetPeer()) {
			t.Errorf("the path to %s through %s needs a new connection", node.ID, nextHop.ID)
		}
	}

	failed = nextHops[0]
	remaining := slices.DeleteFunc(slices.Clone(nodes), func(node ring.Node) bool { return node.ID == failed.ID })
	for _, changed := range []*relayGroups{groups, newRelayGroups(ringtest.NewRing(t, remaining), self.ID)} {
		if added := slices.DeleteFunc(changed.listNextHops(peers), func(hop model.Peer) bool { return slices.Contains(nextHops, hop) }); len(added) != 1 {
			t.Errorf("expected one replacement of relay %s, actual %v", failed.ID, added)
		}
	}
	checkEqual(t, 0, len(newRelayGroups(ringtest.NewRing(t, nodes[:3*(minRelayZoneSize-1)]), self.ID).listNextHops(peers)))
}

// startRelayCluster returns a node that needs a relay for testTenant, and does not hedge.
func startRelayCluster(t *testing.T) (c *testCluster, sender, relay *testNode) {
	c = startCluster(t, 3*minRelayZoneSize)
	for _, sender = range c.listNonMembers() {
		relay = c.nodes[sender.selectNextHop(c.listTargets(sender)[0].server.GetPeer(), &pushJob{}).ID]
		if !slices.Contains(c.getMembers(), relay) {
			break
		}
	}
	sender.forwardHedgeDelay = time.Hour
	return c, sender, relay
}

func TestPushesOfManyTenantsUseOnlyTheNextHops(t *testing.T) {
	c, sender, _ := startRelayCluster(t)
	current := c.rings.Current()
	for index := range 100 {
		request := newRequest(encodeBody([]string{"line"}, "app"))
		request.Tenant = fmt.Sprint("tenant-", index)
		if targets := sender.getDistributors(current, sender.getTenant(request.Tenant)).targets; len(targets) > 0 {
			_, err := sender.Push(t.Context(), request)
			checkNoError(t, err)
			stored := c.getStored()
			checkEqual(t, targets[0].ID, stored[len(stored)-1].node)
		}
	}
	nextHops := sender.getRelayGroups(current).listNextHops(sender.config.Peers)
	for step := range connectionStepCount {
		sender.connectNextHops(step)
	}
	waitUntil(t, "the sender is connected to exactly its next hops", func() bool {
		return !slices.ContainsFunc(current.Nodes, func(node ring.Node) bool {
			return sender.config.Client.IsConnected(node.GetPeer(), transport.ClassWrite) != slices.Contains(nextHops, node.GetPeer())
		})
	})
}

func TestRelayedPushSurvivesItsTargetAndItsRelay(t *testing.T) {
	c, sender, relay := startRelayCluster(t)
	targets := c.listTargets(sender)
	targets[0].server.Close()
	relay.config.Client.Connect(targets[0].server.GetPeer(), transport.MethodForwardPush)
	waitUntil(t, "the relay has found the target unreachable", func() bool { return !relay.config.Client.IsHealthy(targets[0].server.GetPeer()) })
	sender.mustPush(t, encodeBody([]string{"first"}, "app"))
	checkEqual(t, targets[1].config.NodeID, c.getStored()[0].node)

	relay.server.Close()
	sender.mustPush(t, encodeBody([]string{"second"}, "app"))
	checkEqual(t, []string{"first", "second"}, slices.Sorted(slices.Values(c.readLines())))
}
