package peer

import (
	"testing"
	"testing/synctest"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

func TestZoneOutageIsInferredFromASample(t *testing.T) {
	nodes := ringtest.NewNodes(90)
	current := ringtest.NewRing(t, nodes)
	members := listZoneMembers(current, nodes[1].Zone, nodes[0].ID)
	neighbors, unknown, answering := []model.Peer{members[10], members[11], nodes[2].GetPeer()}, members[20], members[21]
	synctest.Test(t, func(t *testing.T) {
		isFailed, isProbed := map[model.Peer]bool{}, map[model.Peer]bool{}
		table := NewNodes(func(target model.Peer) bool { return !isFailed[target] })
		monitor := NewMonitor(MonitorConfig{
			Self: nodes[0].GetPeer(), Table: table, GetRing: func() *ring.Ring { return current }, ListNeighbors: func() []model.Peer { return neighbors },
			SendProbe: func(target model.Peer, done func(error)) {
				isProbed[target] = true
				done(nil)
			},
		})
		checkCondition := func(target model.Peer, expected Condition, expectedProbeCount int) {
			t.Helper()
			monitor.updateZoneOutages(current, neighbors)
			if actual := table.GetCondition(target); actual != expected || len(isProbed) != expectedProbeCount {
				t.Errorf("expected condition %d and %d probed nodes, actual %d and %d", expected, expectedProbeCount, actual, len(isProbed))
			}
		}
		isFailed[neighbors[0]] = true
		checkCondition(unknown, Healthy, 0)
		isFailed[neighbors[1]], isFailed[members[0]] = true, true
		checkCondition(unknown, Healthy, 2)
		if !table.IsInSuspectedZone(unknown) || table.IsInSuspectedZone(nodes[5].GetPeer()) {
			t.Error("expected only the zone of the failed neighbors to be suspected")
		}

		isFailed[members[1]] = true
		checkCondition(unknown, Unreachable, 2)
		checkCondition(nodes[5].GetPeer(), Healthy, 2)
		table.RecordLoad(answering, Load{}.encodeReport(0))
		checkCondition(answering, Healthy, 2)

		isFailed[neighbors[0]] = false
		checkCondition(unknown, Healthy, 2)
	})
}
