package distributor

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/transport"
)

func TestTenantKeepsItsPartitionInAZoneOutage(t *testing.T) {
	c := startCluster(t, 30)
	preferred := c.getShard()[0]
	node, failed := c.nodes[preferred.Replicas[0]], c.nodes[preferred.Replicas[1]].server
	failed.Close()
	node.config.Client.Connect(failed.GetPeer(), transport.MethodAppend)
	monitor := peer.NewMonitor(peer.MonitorConfig{
		Self: node.server.GetPeer(), Table: node.config.Peers, GetRing: c.rings.Current, Logger: slog.New(slog.DiscardHandler),
		ListNeighbors: func() []model.Peer { return []model.Peer{failed.GetPeer()} },
		ReadUsage:     func() (_, _, _ time.Duration) { return 0, 0, 0 },
		ReadCPUTimes:  func() peer.CPUTimes { return peer.CPUTimes{} },
		GetSyncTime:   func() time.Duration { return 0 },
		IsReady:       func() bool { return true },
		SendProbe:     func(_ model.Peer, done func(error)) { done(nil) },
		PublishReport: func(uint32) {},
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = monitor.Run(t.Context()) })
	waitUntil(t, "the zone is suspected", func() bool { return node.config.Peers.IsInSuspectedZone(failed.GetPeer()) })
	node.mustPush(t, encodeBody([]string{"line"}, "app"))
	checkEqual(t, preferred.ID, c.getStored()[0].partition)
}

func TestTenantLeavesAPartitionWhoseQuorumNeedsAnOutlier(t *testing.T) {
	const outlierReport = 1 << 25
	for _, outlierCount := range []int{1, 2} {
		c := startCluster(t, 30)
		preferred := c.getShard()[0]
		node := c.nodes[preferred.Replicas[0]]
		for _, id := range preferred.Replicas[1 : 1+outlierCount] {
			node.config.Peers.RecordLoad(c.nodes[id].server.GetPeer(), outlierReport)
		}
		node.mustPush(t, encodeBody([]string{"line"}, "app"))
		checkEqual(t, outlierCount == 1, preferred.ID == c.getStored()[0].partition)
	}
}
